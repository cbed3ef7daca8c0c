"""The guardian's orders, and nonces."""

import json
import os
import unittest
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tidewater import (
    Chain,
    Client,
    Invalid,
    Key,
    Order,
    Payment,
    Transfer,
    Undecided,
    address_of,
)

from scratch_devnet import devnet, wait_until_healthy

VECTORS = json.loads((Path(__file__).parents[3] / "docs/guardian-vectors.json").read_text())


class Module:
    def __init__(self, seed: bytes) -> None:
        self.key = Ed25519PrivateKey.from_private_bytes(seed)
        self.address = address_of(self.key.public_key().public_bytes_raw())

    async def sign(self, message: bytes) -> bytes:
        return self.key.sign(message)


class Vectors(unittest.TestCase):
    def test_orders_and_nonces_have_the_bytes_of_the_vectors(self) -> None:
        self.assertEqual(Chain(json.dumps(VECTORS["genesis"])).id, VECTORS["chain_id"])
        for step in VECTORS["steps"]:
            transfer, fields = Transfer.from_json(json.dumps(step["transfer"])), step["transfer"]["payment"]
            payment = transfer.payment
            self.assertEqual((bytes(transfer).hex(), payment.guardian_order), (step["bytes"], step["order"]))
            self.assertEqual((payment.expires, payment.nonce), (fields["expires"], fields.get("nonce")))
            self.assertEqual(Payment(**{**fields, "amount": payment.amount}), payment)
        with self.assertRaises(Invalid):
            Payment(**{**fields, "amount": 1, "nonce": 2**27})


class Devnet(unittest.IsolatedAsyncioTestCase):
    guardian = Module(os.urandom(32))
    started: dict

    @classmethod
    def setUpClass(cls) -> None:
        cls.started = cls.enterClassContext(devnet("--guardian", cls.guardian.address))
        for api in cls.started["apis"]:
            wait_until_healthy(api)

    def setUp(self) -> None:
        self.folder, self.shop = Path(self.started["dir"]), Key(os.urandom(32)).address
        self.alice = Module(bytes.fromhex((self.folder / "alice.key").read_text()))

    def client(self) -> Client:
        return Client(Chain((self.folder / "genesis.json").read_text()), self.started["apis"])

    async def test_equal_orders_of_two_clients_with_one_outside_signer_are_each_paid(self) -> None:
        order, client = Order(self.shop, 700, "tag 7"), self.client()
        transfers = [await self.client().sign(self.alice, order) for _ in range(2)]
        self.assertNotIn(None, [it.payment.nonce for it in transfers])
        for transfer in transfers * 2:
            await client.submit(Transfer.from_json(transfer.to_json()))
        self.assertEqual((await client.balance(self.shop)).amount, 1400)
        first = transfers[0].payment
        self.assertEqual(await client.sign(self.alice, order, expires=first.expires, nonce=first.nonce), transfers[0])
        with self.assertRaises(TypeError):
            await client.sign(self.alice, order, nonce=first.nonce)
        chosen = [await client.sign(self.alice, order, expires=500) for _ in range(2)]
        self.assertEqual((chosen[0], chosen[0].payment.nonce), (chosen[1], None))

    async def test_a_frozen_account_is_paid_only_after_a_thaw(self) -> None:
        client = self.client()
        await client.submit(await client.sign_freeze(self.guardian, self.shop))
        self.assertTrue(await client.is_frozen(self.shop))
        payment = await client.sign(self.alice, Order(self.shop, 700))
        with self.assertRaisesRegex(Undecided, "receiver_frozen"):
            await client.submit(payment)
        await client.submit(await client.sign_thaw(self.guardian, self.shop))
        await client.submit(payment)
        self.assertFalse(await client.is_frozen(self.shop))
