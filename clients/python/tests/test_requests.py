"""Holds the client to docs/request-vectors.json."""

import asyncio
import json
import pickle
import subprocess
import sys
import unittest
from pathlib import Path

from test_vectors import ADDRESS, GENESIS, SEED, payment
from tidewater import Chain, Client, Invalid, Key, PaymentRequest, split_tag, with_tag

VECTORS = json.loads((Path(__file__).parents[3] / "docs/request-vectors.json").read_text())


class Requests(unittest.TestCase):
    def judge(self, cases, read):
        for case in cases:
            with self.subTest(case["name"]):
                if case["valid"]:
                    self.assertEqual(read(case["text"], case["result"]), case["result"])
                else:
                    with self.assertRaises(Invalid) as refusal:
                        read(case["text"], {})
                    self.assertEqual(str(refusal.exception), case["words"])

    def test_forked_children_draw_references_of_their_own(self):
        script = f"""
import os, tidewater
draw = lambda: tidewater.Payment(sender={ADDRESS!r}, receiver={ADDRESS!r}, amount=5, reference=None, expires=9).reference_hex
draw()
for _ in range(4):
    if not os.fork():
        print(draw(), flush=True)
        os._exit(0)
    os.wait()
"""
        self.assertEqual(len(set(subprocess.check_output([sys.executable, "-c", script]).split())), 4)

    def test_tagged_addresses(self):
        def read(text, result):
            address, tag = split_tag(text)
            paid = payment(receiver=text, reference=result["reference"])
            if tag:
                self.assertEqual((with_tag(address, tag), paid.tag), (text.lower(), tag))
            return {"address": paid.receiver, "tag": tag and str(tag), "reference": paid.reference_hex}

        self.judge(VECTORS["tagged_addresses"], read)

    def test_a_tag_is_never_dropped_and_equal_payments_to_it_differ(self):
        tagged = with_tag(ADDRESS, 7)
        one, other = (payment(receiver=tagged, reference=None) for _ in range(2))
        self.assertEqual((one.tag, other.tag, one == other), (7, 7, False))
        self.assertRaises(Invalid, payment, receiver=tagged, reference="INV-7")
        for tag in [0, -1, 2**64]:
            self.assertRaises(Invalid, with_tag, ADDRESS, tag)

    def test_requests(self):
        def read(text, _):
            it = pickle.loads(pickle.dumps(PaymentRequest(text)))
            fields = {"receiver": it.receiver, "amount": str(it.amount), "expires": it.expires}
            fields |= {} if it.nonce is None else {"nonce": it.nonce}
            return fields | {"reference": it.reference_hex, "chain": it.chain_id}

        self.judge(VECTORS["requests"], read)

    def test_a_receipt_pays_only_its_own_request(self):
        receipt = Chain(GENESIS).verify(json.dumps(VECTORS["receipt"]))
        for case in VECTORS["paid"]:
            self.assertEqual(PaymentRequest(case["uri"]).is_paid_by(receipt), case["paid"], case["name"])

    def test_the_request_of_another_chain_is_not_paid(self):
        client, foreign = Client(Chain(GENESIS), "http://127.0.0.1:1"), PaymentRequest(VECTORS["paid"][1]["uri"])
        with self.assertRaisesRegex(Invalid, "another chain"):
            asyncio.run(client.pay_request(Key(bytes.fromhex(SEED)), foreign))
