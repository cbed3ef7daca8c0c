"""Holds the client to docs/vectors.json, and to what it says of bad input. None of this needs a chain."""

import asyncio
import json
import os
import pickle
import tempfile
import traceback
import unittest
from pathlib import Path

from tidewater import (
    Chain,
    Client,
    Invalid,
    Key,
    NotProven,
    Order,
    Payment,
    Transfer,
    Untied,
    address_of,
)

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
GENESIS = json.dumps(VECTORS["genesis"])
SEED, ADDRESS = VECTORS["keys"]["account_seed"], VECTORS["keys"]["address"]


def payment(**changes):
    fields = {"sender": ADDRESS, "receiver": ADDRESS, "amount": 1, "reference": "INV-7", "expires": 9}
    return Payment(**fields | changes)


class Vectors(unittest.TestCase):
    chain = Chain(GENESIS)

    def test_the_genesis_gives_the_chain_id(self):
        self.assertEqual(self.chain.id, VECTORS["chain_id"])
        self.assertEqual(Chain("\ufeff" + GENESIS, trusted_id=self.chain.id).id, self.chain.id)

    def test_an_invalid_genesis_is_refused_even_beside_a_trusted_id(self):
        for case in VECTORS["invalid_genesis"]:
            for trusted_id in [None, self.chain.id]:
                with self.subTest(case["name"]), self.assertRaises(Invalid):
                    Chain(json.dumps(case["genesis"]), trusted_id=trusted_id)

    def test_addresses(self):
        for case in VECTORS["addresses"]:
            with self.subTest(case["name"]):
                if case["valid"]:
                    self.assertEqual(payment(receiver=case["text"]).receiver, address_of(bytes.fromhex(case["key"])))
                    self.assertEqual(payment(receiver=case["text"]).receiver, case["text"].lower())
                else:
                    with self.assertRaises(Invalid) as caught:
                        payment(receiver=case["text"])
                    self.assertEqual(str(caught.exception), case["words"])

    def test_halves(self) -> None:
        for case in VECTORS["halves"]:
            with self.subTest(case["name"]):
                held, sent = (Transfer.from_json(json.dumps(case[key])) for key in ("held", "sent"))
                self.assertEqual(held.stands_for(sent), case["same"])

    def test_transfers(self):
        for case in VECTORS["transfers"]:
            with self.subTest(case["name"]):
                transfer = Transfer.from_json(json.dumps(case["transfer"]))
                self.assertEqual(json.loads(transfer.to_json()), case["transfer"])
                self.assertEqual(bytes(transfer).hex(), case["bytes"])
                self.assertEqual(self.chain.id_of(transfer.payment), case["id"])
                self.assertEqual(self.chain.message(transfer.payment).hex(), case["message"])
                signed = transfer.payment, bytes.fromhex(case["transfer"]["signature"])
                if case["valid"]:
                    self.assertEqual(self.chain.attach(*signed), transfer)
                else:
                    self.assertRaises(Invalid, self.chain.attach, *signed)

    def test_a_key_signs_as_the_vectors_do(self):
        case, key = VECTORS["transfers"][0], Key(bytes.fromhex(SEED))
        fields = case["transfer"]["payment"]
        transfer = key.sign_payment(self.chain, Payment(**fields | {"amount": int(fields["amount"])}))
        self.assertEqual(bytes(transfer).hex(), case["bytes"])
        self.assertRaises(Invalid, Key(bytes(32)).sign_payment, self.chain, transfer.payment)

    def test_receipts(self):
        for case in VECTORS["receipts"]:
            with self.subTest(case["name"]):
                given = case["input"]
                if case["valid"]:
                    receipt = self.chain.verify(json.dumps(given))
                    self.assertEqual(json.loads(receipt.to_json()), given)
                    self.assertEqual(receipt.payment.amount, int(given["transfer"]["payment"]["amount"]))
                    self.assertEqual(
                        (receipt.height, receipt.index), (given["block"]["header"]["height"], given["index"])
                    )
                else:
                    self.assertRaises(NotProven, self.chain.verify, json.dumps(given))

    def test_nothing_is_signed_or_sent_to_an_address_that_has_no_key_or_needs_none(self):
        key, client = Key(bytes.fromhex(SEED)), Client(self.chain, "127.0.0.1:1")

        async def outcomes(transfer):
            return [type(outcome) async for _, outcome in client.submit_many([transfer])]

        for case in VECTORS["unsafe_transfers"]:
            transfer = Transfer.from_json(json.dumps(case))
            self.assertRaises(Invalid, key.sign_payment, self.chain, transfer.payment)
            self.assertRaises(Invalid, self.chain.attach, transfer.payment, bytes.fromhex(case["signature"]))
            self.assertRaises(Invalid, asyncio.run, client.sign(key, Order(transfer.payment.receiver, 1), expires=9))
            self.assertRaises(Invalid, asyncio.run, client.submit(transfer))
            self.assertEqual(asyncio.run(outcomes(transfer)), [Invalid])

    def test_references(self):
        for case in VECTORS["references"]:
            with self.subTest(case["text"]):
                if case["reference"]:
                    self.assertEqual(payment(reference=case["text"]), payment(reference=case["reference"]))
                    self.assertEqual(payment(reference=case["text"]).reference_hex, case["reference"])
                else:
                    self.assertRaises(Invalid, payment, reference=case["text"])

    def test_receipts_of_retired_keys_and_none_after_a_rival_change(self):
        chain = Chain(GENESIS, trusted_id=self.chain.id)
        chain.read_epochs(chain.epochs_file() + bytes.fromhex(VECTORS["epochs"][1]["proof_bytes"]))
        true, forged = (json.dumps(case["input"]) for case in VECTORS["epoch_receipts"])
        self.assertRaisesRegex(Untied, "Client.renew", chain.verify, true)
        self.assertRaisesRegex(NotProven, "no block that the chain can have", chain.verify, forged)
        self.assertRaises(NotProven, chain.read_epochs, bytes.fromhex(VECTORS["rival_epochs_file"]))
        self.assertRaisesRegex(NotProven, "both proven", chain.verify, true)

    def test_values_pass_between_processes_and_through_an_editor(self):
        receipt = self.chain.verify(json.dumps(VECTORS["receipts"][0]["input"]))
        copy, *rest = pickle.loads(pickle.dumps([receipt, receipt.transfer, receipt.payment]))
        self.assertEqual((copy.id, copy.to_json()), (receipt.id, receipt.to_json()))
        self.assertEqual(rest, [receipt.transfer, receipt.payment])
        self.assertEqual(Transfer.from_json("\ufeff" + receipt.transfer.to_json()), receipt.transfer)

    def test_balance_proofs(self):
        for case in VECTORS["balances"]:
            with self.subTest(case["name"]):
                given = case["input"]["address"], json.dumps(case["input"]["proof"])
                if case["valid"]:
                    self.assertEqual(self.chain.verify_balance(*given)[0], int(case["result"]))
                else:
                    self.assertRaises(NotProven, self.chain.verify_balance, *given)

    def test_an_epochs_file_is_taken_whole_or_not_at_all(self):
        hashes = [epoch["hash"] for epoch in VECTORS["epochs"]]
        for case in VECTORS["epoch_files"]:
            with self.subTest(case["name"]):
                chain = Chain(GENESIS, trusted_id=self.chain.id, trusted_hash=case["input"].get("trusted"))
                file = bytes.fromhex(case["input"]["file"])
                if case["valid"]:
                    chain.read_epochs(file)
                    self.assertEqual(chain.epochs_file(), file)
                    self.assertEqual(chain.epoch_hashes, hashes[: len(chain.epoch_hashes)])
                else:
                    self.assertRaises(NotProven, chain.read_epochs, file)
                    self.assertEqual(chain.epoch_hashes, hashes[:1])

    def test_a_receipt_is_refused_before_the_payees_height_or_short_of_the_trusted_hash(self):
        receipt = json.dumps(VECTORS["receipts"][0]["input"])
        height = self.chain.verify(receipt).height
        self.chain.verify(receipt, not_before=height)
        self.assertRaises(NotProven, self.chain.verify, receipt, not_before=height + 1)
        self.assertRaises(NotProven, Chain(GENESIS, trusted_hash=VECTORS["epochs"][1]["hash"]).verify, receipt)

    def test_amounts_with_a_currency(self):
        case = VECTORS["genesis_settings"][0]
        chain = Chain(json.dumps(VECTORS["genesis"] | {"protocol": 2, "settings": case["settings"]}))
        self.assertEqual((chain.id, chain.format_amount(5)), (case["chain_id"], "0.05 USD"))
        for case in VECTORS["amounts"]:
            if case["units"]:
                self.assertEqual(chain.parse_amount(case["text"]), int(case["units"]))
            else:
                self.assertRaises(Invalid, chain.parse_amount, case["text"])

    def test_bad_arguments_are_refused(self):
        self.assertEqual(payment(amount=2**64 - 1).amount, 2**64 - 1)
        self.assertRaises(TypeError, payment, amount=12.5)
        for change in [{"amount": -1}, {"amount": 2**64}, {"reference": "seventeen letters"}]:
            self.assertRaises(Invalid, payment, **change)
        self.assertRaises(NotProven, self.chain.verify, "{}")
        self.assertRaises(Invalid, Client, self.chain, [])
        client = Client(self.chain, "127.0.0.1:1")
        for addresses, start in [([], 1), (["tide1"], 1), (ADDRESS, "yesterday")]:
            self.assertRaises(Invalid, client.watch, addresses, start)

    def test_no_error_shows_a_key_that_is_given_as_a_path_or_an_address(self):
        client = Client(Chain(GENESIS), "http://127.0.0.1:1")
        for call, kind in [(lambda: Key.from_file(SEED), FileNotFoundError), (lambda: client.watch([ADDRESS, SEED], 1), Invalid)]:
            with self.assertRaises(kind) as caught:
                call()
            self.assertNotIn(SEED[:24], repr(caught.exception) + "".join(traceback.format_exception(caught.exception)))
        self.assertRaisesRegex(FileNotFoundError, "no.key", Key.from_file, "no.key")

    def test_a_key_file_is_read_as_editors_save_it_and_only_if_private(self):
        with tempfile.NamedTemporaryFile() as file:
            path = Path(file.name)
            for text in [SEED, f"\ufeff{SEED.upper()}\r\n"]:
                path.write_text(text)
                self.assertEqual(Key.from_file(path).address, ADDRESS)
            for encoding in ["utf-16-le", "utf-16-be"]:
                path.write_text(f"\ufeff{SEED}\r\n", encoding)
                self.assertEqual(Key.from_file(path).address, ADDRESS)
            os.chmod(path, 0o644)
            self.assertRaisesRegex(Invalid, "chmod 600", Key.from_file, path)
            path.write_text(SEED[1:])
            self.assertRaisesRegex(Invalid, "not a key file", Key.from_file, path)


class Snapshots(unittest.TestCase):
    def test_every_saved_snapshot(self) -> None:
        vectors = json.loads((Path(__file__).parents[3] / "docs/snapshot-vectors.json").read_text())
        whole, addresses = bytes.fromhex(vectors["file"]), vectors["addresses"]
        codes = {"NotOne": "not_one", "OtherChain": "other_chain", "BadSignature": "forged", "TooLittleStake": "forged"}
        for case in vectors["cases"]:
            with self.subTest(case["name"]), tempfile.TemporaryDirectory() as folder:
                chain, path = Chain(json.dumps(vectors["genesis"])), Path(folder, "books.bin")
                start, end, put = case["input"]["splice"]
                path.write_bytes(whole[:start] + bytes.fromhex(put) + whole[end:])
                if epochs := case["input"]["epochs_file"]:
                    chain.read_epochs(bytes.fromhex(epochs))
                if not case["valid"]:
                    with self.assertRaises(Untied if case["error"] == "Untied" else NotProven) as caught:
                        chain.verify_snapshot(path, addresses)
                    self.assertEqual(caught.exception.codes, {codes.get(case["error"], case["error"].lower())})
                    continue
                books = chain.verify_snapshot(path, addresses, not_before=case["result"]["height"])
                found = {name: getattr(books, name) for name in ["height", "unix_ms", "root", "accounts"]}
                found |= {"supply": str(books.supply), "balances": [str(books.balances[it]) for it in addresses]}
                self.assertEqual(found, case["result"])
                # Its leader's clock said 1970, so the date is in doubt.
                self.assertEqual(books.time_bounds_ms, (0, books.unix_ms))
                with self.assertRaisesRegex(NotProven, "before"):
                    chain.verify_snapshot(path, not_before=books.height + 1)
