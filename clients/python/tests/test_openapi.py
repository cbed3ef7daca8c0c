"""The client that `openapi-python-client` makes from a node's /openapi.json reads what a node sends."""

import asyncio
import importlib
import json
import pkgutil
import subprocess
import sys
import unittest
from pathlib import Path

from tidewater import Chain, Client, Key, Order

from scratch_devnet import PROJECT, devnet, eventually, get, wait_until_healthy

VECTORS = json.loads((PROJECT / "docs/vectors.json").read_text())


class Generated(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.started = cls.enterClassContext(devnet())
        cls.folder, cls.api = Path(cls.started["dir"]), cls.started["follower"]["api"]
        for api in [cls.api, *cls.started["apis"]]:
            wait_until_healthy(api)
        (cls.folder / "openapi.json").write_bytes(get(f"{cls.api}/openapi.json"))
        command = [
            "openapi-python-client",
            "generate",
            "--path",
            "openapi.json",
            "--meta",
            "none",
            "--output-path",
            "made",
        ]
        cls.said = subprocess.check_output(command, cwd=cls.folder, stderr=subprocess.STDOUT, text=True)
        sys.path.append(str(cls.folder))
        cls.made, cls.models = importlib.import_module("made"), importlib.import_module("made.models")

    def call(self, operation, *arguments, api=None, **options):
        """Checks that the answer was read whole."""
        [name] = [
            it.name
            for it in pkgutil.walk_packages(self.made.__path__, "made.")
            if it.name.endswith(f".{operation}") and ".api." in it.name
        ]
        with self.made.Client(api or self.api) as client:
            answer = importlib.import_module(name).sync_detailed(*arguments, client=client, **options)
        self.assertEqual(answer.status_code, 200, answer.content)
        self.assertEqual(answer.parsed.to_dict(), json.loads(answer.content))
        return answer.parsed

    def test_no_schema_is_left_out(self):
        self.assertNotRegex(self.said, "Unable to (parse|process)")

    def test_every_kind_of_receipt_and_evidence_is_read(self):
        for case in VECTORS["receipts"]:
            if case["valid"]:
                self.assertEqual(self.models.Receipt.from_dict(case["input"]).to_dict(), case["input"])
        evidence = self.call("evidence", api=self.started["apis"][0])
        kept = evidence.to_dict() | {"evidence": [case["input"] for case in VECTORS["evidence"]]}
        self.assertEqual(type(evidence).from_dict(kept).to_dict(), kept)

    def test_it_submits_and_reads_back(self):
        chain, validator = Chain((self.folder / "genesis.json").read_text()), self.started["apis"][0]
        alice, bob = (Key.from_file(self.folder / name) for name in ["alice.key", "bob.key"])
        transfer = asyncio.run(Client(chain, validator).sign(alice, Order(bob.address, 250)))
        answer = self.call("submit", api=validator, body=self.models.Transfer.from_dict(json.loads(transfer.to_json())))
        self.assertEqual(chain.verify(json.dumps(answer.receipt.to_dict())).transfer, transfer)
        header = answer.receipt.block.header
        eventually("the follower", lambda: json.loads(get(f"{self.api}/v1/status"))["height"] >= header.height)
        self.assertEqual(self.call("look_up", answer.id, min_height=header.height).status, "final")
        self.assertEqual(self.call("slot", header.slot).status, "final")
        self.assertEqual(self.call("block", header.height).proof.header, header)
        self.assertEqual(self.call("statement", bob.address).transfers[-1].transfer, answer.receipt.transfer)
        self.call("status", api=validator)
