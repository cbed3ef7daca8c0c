"""The recipes of examples/, against a running chain."""

import asyncio
import os
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from tidewater import Chain, Client, Key, Order

from scratch_devnet import devnet, wait_until_healthy

sys.path.append(str(Path(__file__).parents[1] / "examples"))
from holds import authorise, capture
from refunds import Books

STARTED = {}


def setUpModule():
    STARTED.update(unittest.enterModuleContext(devnet()))
    for api in STARTED["apis"]:
        wait_until_healthy(api)


class Recipes(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        folder = Path(STARTED["dir"])
        self.genesis, self.path = (folder / "genesis.json").read_text(), tempfile.mkdtemp(dir=folder) + "/books"
        self.guest, self.shop, self.hotel = (Key(os.urandom(32)) for _ in range(3))
        self.client, alice = self.books().client, Key.from_file(folder / "alice.key")
        await asyncio.gather(*(self.pay(alice, it, 1000) for it in [self.guest, self.shop]))

    def books(self):
        """As a new process has them."""
        return Books(Client(Chain(self.genesis), STARTED["apis"]), self.shop, self.path)

    async def pay(self, sender, receiver, amount):
        return await self.client.submit(await self.client.sign(sender, Order(receiver.address, amount)))

    async def balances(self):
        return [(await self.client.balance(it.address)).amount for it in [self.guest, self.shop, self.hotel]]

    async def test_a_refund_is_paid_once_after_a_crash_and_by_rivals(self):
        sale, crashing = await self.pay(self.guest, self.shop, 600), self.books()

        async def pay_and_crash(*arguments):
            await self.client.pay_request(*arguments)
            raise OSError

        with mock.patch.object(crashing.client, "pay_request", pay_and_crash), self.assertRaises(OSError):
            await crashing.refund(sale, 200)
        receipts = await asyncio.gather(*(self.books().refund(sale, 200) for _ in range(3)))
        with self.assertRaises(ValueError):
            await self.books().refund(sale, 300)
        self.assertEqual((len({it.id for it in receipts}), await self.balances()), (1, [600, 1400, 0]))

    async def test_a_refund_whose_request_has_expired_is_paid_once_by_rivals(self):
        sale = await self.pay(self.guest, self.shop, 600)
        fresh = await self.client.request(Order(self.guest.address, 200))
        stale = str(fresh).replace(f"expires={fresh.expires}", f"expires={sale.height}")
        self.books().first(f"request of refund of {sale.id}", stale)
        await asyncio.gather(*(self.books().refund(sale, 200) for _ in range(3)))
        await self.books().refund(sale, 200)
        self.assertEqual(await self.balances(), [600, 1400, 0])

    async def test_a_hold_is_captured_once_and_the_rest_released(self):
        request = await authorise(self.books(), 800)
        hold = await self.client.pay_request(self.guest, request)
        self.assertEqual((request.is_paid_by(hold), await self.balances()), (True, [200, 1800, 0]))
        await asyncio.gather(*(capture(self.books(), hold, self.hotel.address, 500) for _ in range(2)))
        for amount in [0, 800, 801]:
            with self.assertRaises(ValueError):
                await capture(self.books(), hold, self.hotel.address, amount)
        self.assertEqual(await self.balances(), [500, 1000, 500])
