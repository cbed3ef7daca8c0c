"""A service has 1,024 files by default, and needs some of them for itself."""

import asyncio
import json
import unittest

from tidewater import Chain, Client, Key, Payment

from scratch_devnet import PROJECT

CALLS = 450
MOST_CONNECTIONS = 400


class Connections(unittest.IsolatedAsyncioTestCase):
    @unittest.expectedFailure
    async def test_payments_that_wait_in_a_stall_hold_a_bounded_number_of_connections(self):
        held, too_many = [], asyncio.Event()

        def hold(_, writer):
            held.append(writer)
            self.addCleanup(writer.close)
            if len(held) > MOST_CONNECTIONS:
                too_many.set()

        node = await asyncio.start_server(hold, "127.0.0.1", 0, backlog=CALLS)
        self.addCleanup(node.close)
        chain = Chain(json.dumps(json.loads((PROJECT / "docs/vectors.json").read_text())["genesis"]))
        client, key = Client(chain, f"http://127.0.0.1:{node.sockets[0].getsockname()[1]}"), Key(bytes(32))
        for amount in range(1, CALLS + 1):
            payment = Payment(sender=key.address, receiver=key.address, amount=amount, reference="x", expires=100)
            self.addCleanup(asyncio.ensure_future(client.submit(key.sign_payment(chain, payment))).cancel)
        with self.assertRaises(TimeoutError, msg=f"over {MOST_CONNECTIONS} connections are open"):
            await asyncio.wait_for(too_many.wait(), 10)
