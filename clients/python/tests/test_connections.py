"""A service has 1,024 files by default, and needs some of them for itself."""

import asyncio
import json
import os
import resource
import socket
import time
import unittest

from tidewater import Chain, Client, Key, Payment

from scratch_devnet import PROJECT

CALLS = 450
MOST_CONNECTIONS = 400


def open_files():
    return len(os.listdir("/dev/fd"))


class Connections(unittest.IsolatedAsyncioTestCase):
    async def test_payments_that_wait_in_a_stall_hold_a_bounded_number_of_connections(self):
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
        self.addCleanup(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        # It accepts nothing, so every new file is the client's. The kernel completes the connections all the same.
        node = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.addCleanup(node.close)
        chain = Chain(json.dumps(json.loads((PROJECT / "docs/vectors.json").read_text())["genesis"]))
        client, key = Client(chain, f"http://127.0.0.1:{node.getsockname()[1]}"), Key(bytes(32))
        # It ends before the first requests time out, for their sockets close a moment after the next ones open.
        before, end = open_files(), time.monotonic() + 9
        for amount in range(1, CALLS + 1):
            payment = Payment(sender=key.address, receiver=key.address, amount=amount, reference="x", expires=100)
            self.addCleanup(asyncio.ensure_future(client.submit(key.sign_payment(chain, payment))).cancel)
        most = 0
        while time.monotonic() < end:
            most = max(most, open_files() - before)
            await asyncio.sleep(0.05)
        self.assertIn(most, range(MOST_CONNECTIONS // 2, MOST_CONNECTIONS + 1))
