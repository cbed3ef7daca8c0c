"""No signed transfer waits in `submit_many`. The node here notes what it is sent, and refuses it."""

import asyncio
import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from tidewater import Chain, Client, Key, Order, Payment

from scratch_devnet import PROJECT


class Node(BaseHTTPRequestHandler):
    def do_POST(self):
        lines = self.rfile.read(int(self.headers["content-length"])).splitlines()
        with self.server.changed:
            self.server.sent.update(lines)
            self.server.changed.notify_all()
        self.send_response(200)
        self.end_headers()
        refusal = b'{"type":"rejected","line":%d,"code":"insufficient_funds"}\n'
        self.wfile.write(b"".join(refusal % (place + 1) for place in range(len(lines))))

    def do_GET(self):
        """A refusal is confirmed after a read barrier. The default answer, 501, would be waited out for two minutes."""
        self.send_error(404)

    def log_message(self, *_):
        pass


class Batches(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.node = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Node))
        self.node.sent, self.node.changed = set(), threading.Condition()
        threading.Thread(target=self.node.serve_forever).start()
        self.addCleanup(self.node.shutdown)
        self.genesis = json.loads((PROJECT / "docs/vectors.json").read_text())["genesis"]
        self.client = Client(Chain(json.dumps(self.genesis)), f"http://127.0.0.1:{self.node.server_port}")
        self.key, self.signed = Key(bytes(32)), 0

    def sign(self):
        self.signed += 1
        me = self.key.address
        payment = Payment(sender=me, receiver=me, amount=self.signed, reference="x", expires=100)
        return self.key.sign_payment(self.client.chain, payment)

    def block_until_all_is_sent(self):
        with self.node.changed:
            is_sent = self.node.changed.wait_for(lambda: len(self.node.sent) == self.signed, 30)
        self.assertTrue(is_sent, "signed transfers wait unsent")

    async def test_a_transfer_is_sent_though_its_source_never_awaits(self):
        def source():
            for _ in range(3):
                yield from (self.sign() for _ in range(20))
                self.block_until_all_is_sent()

        self.assertEqual(len([it async for it in self.client.submit_many(source())]), 60)

    async def test_no_signed_transfer_waits_for_the_caller_to_read_outcomes(self):
        outcomes = self.client.submit_many(iter(self.sign, None))
        await anext(outcomes)
        for _ in range(100):
            await asyncio.sleep(0)
        self.block_until_all_is_sent()
        self.assertLessEqual(self.signed, 9 * 4096 + 1)
        await outcomes.aclose()

    async def test_an_expiry_is_not_reused_for_most_of_a_short_life(self):
        self.genesis["parameters"] |= {"slot_ms": 100, "replay_window": 8}
        client = Client(Chain(json.dumps(self.genesis)), "127.0.0.1:1")
        with mock.patch.object(client, "expiry", side_effect=[6, 9]):
            transfers = client.sign_many(self.key, [Order(self.key.address, 1)] * 2)
            self.assertEqual([await asyncio.sleep(0.3, it.payment.expires) async for it in transfers], [6, 9])
