"""The client against a running chain."""

import asyncio
import itertools
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import unittest
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tidewater import (
    Chain,
    Client,
    Duplicate,
    Expired,
    Invalid,
    Key,
    NotProven,
    Order,
    PaymentRequest,
    Receipt,
    Unanswered,
    Undecided,
    address_of,
    calls,
    with_tag,
)

from scratch_devnet import PROGRAM, PROJECT, devnet, wait_until_healthy

STARTED = {}


def setUpModule():
    STARTED.update(unittest.enterModuleContext(devnet()))
    for api in [*STARTED["apis"], STARTED["follower"]["api"]]:
        wait_until_healthy(api)


def new_key():
    return Key(os.urandom(32))


class Remote:
    def __init__(self, key):
        self.key, self.address = key, address_of(key.public_key().public_bytes_raw())

    async def sign(self, message):
        await asyncio.sleep(0.01)
        return self.key.sign(message)


class Devnet(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.folder = Path(STARTED["dir"])
        self.chain = Chain((self.folder / "genesis.json").read_text())
        self.client = Client(self.chain, STARTED["apis"])
        self.alice, self.shop = Key.from_file(self.folder / "alice.key"), new_key()

    async def test_renewal_keeps_a_receipt_that_passes_and_calls_an_altered_one_forged(self):
        receipt = await self.client.submit(await self.client.sign(self.alice, Order(self.shop.address, 7777)))
        self.assertEqual((await self.client.renew(receipt.to_json())).to_json(), receipt.to_json())
        with self.assertRaises(NotProven) as refusal:
            await self.client.renew(receipt.to_json().replace('"7777"', '"7778"'))
        self.assertEqual(refusal.exception.codes, {"forged"})

    async def test_a_saved_snapshot_has_an_earlier_payment_and_replaces_no_file(self) -> None:
        receipt, path, told = await self.pay(self.shop.address, 7777), self.folder / "books.bin", []
        follower = Client(self.chain, STARTED["follower"]["api"])
        height = await follower.save_snapshot(path, on_progress=lambda *parts: told.append(parts))
        books = self.chain.verify_snapshot(path, [self.shop.address], not_before=receipt.height)
        self.assertEqual((books.height, books.balances, told[-1]), (height, {self.shop.address: 7777}, (1, 1)))
        with self.assertRaises(FileExistsError):
            await self.client.save_snapshot(path)
        with self.assertRaises(Unanswered):
            await self.client.save_snapshot(self.folder / "late.bin", min_height=2**40)

    async def pay(self, receiver, amount, reference=None):
        return await self.client.submit(await self.client.sign(self.alice, Order(receiver, amount, reference)))

    async def test_a_request_is_paid_once_whoever_scans_it(self):
        remote = Remote(Ed25519PrivateKey.generate())
        await self.pay(remote.address, 10_000)
        request = await self.client.request(Order(with_tag(self.shop.address, 7), 250))

        def scan():
            return Client(self.chain, STARTED["apis"]).pay_request(remote, PaymentRequest(str(request)))

        for receipt in [*await asyncio.gather(scan(), scan()), await scan()]:
            self.assertEqual((request.is_paid_by(receipt), receipt.payment.tag), (True, 7))
        self.assertEqual((await self.client.balance(self.shop.address)).amount, 250)

    async def test_a_request_that_another_signature_has_paid_gets_that_receipt(self):
        request = await self.client.request(Order(self.shop.address, 250))
        payment = await calls.start(self.client._connection.prepare_request(self.alice.address, request))
        marked = await self.client.submit(self.client._connection.sign_prepared(self.alice._secret, payment))
        self.assertEqual((await self.client.pay_request(self.alice, request)).transfer, marked.transfer)

    async def test_equal_orders_of_one_client_are_each_paid(self):
        remote = Remote(Ed25519PrivateKey.generate())
        await self.pay(remote.address, 10_000)
        order = Order(self.shop.address, 250, "tag")
        for signer in self.alice, remote:
            transfers = [it async for it in self.client.sign_many(signer, [order] * 3)]
            transfers += await asyncio.gather(*(self.client.sign(signer, order) for _ in range(3)))
            self.assertEqual(len({outcome.id async for _, outcome in self.client.submit_many(transfers)}), 6)
        self.assertEqual((await self.client.balance(self.shop.address)).amount, 12 * 250)

    async def test_equal_requests_of_two_clients_are_never_one_payment(self):
        order, clients = Order(self.shop.address, 250, "customer 7"), [Client(self.chain, STARTED["apis"]) for _ in range(4)]
        requests = await asyncio.gather(*(it.request(order) for it in clients))
        receipts = await asyncio.gather(*(self.client.pay_request(self.alice, PaymentRequest(str(it))) for it in requests))
        for request, own in zip(requests, receipts):
            self.assertEqual([it.id for it in receipts if request.is_paid_by(it)], [own.id])
        self.assertEqual((await self.client.balance(self.shop.address)).amount, 4 * 250)

    async def test_the_receipt_of_another_clients_equal_payment_is_not_taken_for_ours(self):
        order = Order(self.shop.address, 250, "tag")
        ours = await self.client.sign(self.alice, order)
        theirs = await Client(self.chain, STARTED["apis"]).sign(self.alice, order, expires=ours.payment.expires)
        await self.client.submit(theirs)
        with self.assertRaises(Duplicate):
            await self.client.submit(ours)
        self.assertEqual([type(it) async for _, it in self.client.submit_many([ours])], [Duplicate])
        again = await self.client.sign(self.alice, order, expires=ours.payment.expires)
        self.assertEqual(bytes((await self.client.submit(again)).transfer), bytes(theirs))

    async def test_a_transfer_that_is_submitted_twice_pays_once(self):
        receipt = await self.pay(self.shop.address, 250, "INV-7")
        self.assertEqual((await self.client.submit(receipt.transfer)).id, receipt.id)
        self.assertEqual((await self.client.receipt(receipt.id)).payment.reference, "INV-7")
        self.assertIsNone(await self.client.receipt("0" * 64))
        balance = await self.client.balance(self.shop.address)
        self.assertEqual(balance.amount, 250)
        self.assertGreaterEqual(balance.height, receipt.height)
        (self.folder / "paid.json").write_text(receipt.to_json())
        await asyncio.to_thread(subprocess.check_output, [PROGRAM, "verify", "paid.json"], cwd=self.folder)

    async def test_an_async_signer_pays_and_a_wrong_one_is_caught(self):
        remote = Remote(Ed25519PrivateKey.generate())
        await self.pay(remote.address, 500)
        receipt = await self.client.submit(await self.client.sign(remote, Order(self.shop.address, 500)))
        self.assertEqual(receipt.payment.sender, remote.address)
        remote.key = Ed25519PrivateKey.generate()
        with self.assertRaisesRegex(Invalid, "not the sender's signature"):
            await self.client.sign(remote, Order(self.shop.address, 500))

    async def test_a_refusal_is_undecided_until_its_expiry_is_proven(self):
        unfunded = Order(self.alice.address, 500)
        with self.assertRaises(Undecided) as caught:
            await self.client.submit(await self.client.sign(self.shop, unfunded))
        self.assertIn("insufficient_funds", caught.exception.codes)
        till = Client(self.chain, STARTED["apis"], till=True)
        with self.assertRaises(Expired) as caught:
            await till.submit(await till.sign(self.shop, unfunded))
        self.assertEqual(caught.exception.codes, {"insufficient_funds"})

    async def test_each_of_a_stream_has_its_outcome_before_the_source_fails(self):
        def orders():
            yield from (Order(self.shop.address, 100, str(line)) for line in range(5000))
            yield Order(self.shop.address, 0, "zero")
            raise LookupError

        outcomes = []
        with self.assertRaises(LookupError):
            async for transfer, outcome in self.client.submit_many(self.client.sign_many(self.alice, orders())):
                outcomes.append((transfer.payment.reference, type(outcome)))
                self.assertTrue(isinstance(outcome, Invalid) or outcome.transfer.stands_for(transfer))
        self.assertEqual(len(outcomes), 5001)
        self.assertEqual(set(outcomes), {(str(line), Receipt) for line in range(5000)} | {("zero", Invalid)})
        self.assertEqual((await self.client.balance(self.shop.address)).amount, 500_000)

    async def test_an_endless_stream_is_read_only_as_there_is_room(self):
        invalid, read = await self.client.sign(self.alice, Order(self.shop.address, 0)), itertools.count()
        outcomes = self.client.submit_many(invalid for _ in read)
        await anext(outcomes)
        await asyncio.sleep(0.5)
        await outcomes.aclose()
        self.assertLess(next(read), 50_000)

    async def test_a_watch_loses_nothing_to_timeouts_and_resumes_from_its_cursor(self):
        shops, follower = [new_key().address for _ in range(1000)], Client(self.chain, STARTED["follower"]["api"])
        watch, seen = follower.watch(shops, await self.client.height()), []
        paid = await asyncio.gather(*(self.pay(shop, 100) for shop in shops[:20]))
        async with asyncio.timeout(60):
            while len(seen) < len(paid):
                # Cancels the wait at about the time that a page takes to come.
                reading = asyncio.ensure_future(anext(watch))
                await asyncio.sleep(0.0002)
                if not reading.cancel():
                    seen += reading.result().receipts
                    cursor = reading.result().next
                await asyncio.wait([reading])
            self.assertCountEqual([it.id for it in seen], [it.id for it in paid])
            later = await self.pay(shops[-1], 100)
            async for page in follower.watch(shops, cursor):
                if page.receipts:
                    break
        self.assertEqual([it.id for it in page.receipts], [later.id])

    async def test_a_watch_at_a_validator_says_why_and_can_be_asked_again(self):
        watch = self.client.watch(self.shop.address, 1)
        for _ in range(2):
            with self.assertRaisesRegex(Unanswered, "follow"):
                await anext(watch)

    async def test_a_silent_validator_costs_only_time(self):
        os.kill(STARTED["pids"][0], signal.SIGSTOP)
        try:
            await self.pay(self.shop.address, 100)
            self.assertEqual((await self.client.balance(self.shop.address)).amount, 100)
        finally:
            os.kill(STARTED["pids"][0], signal.SIGCONT)
        await asyncio.to_thread(wait_until_healthy, STARTED["apis"][0])

    def run_script(self, script):
        """Beside a folder `devnet`, with this chain's ports in place of the guide's."""
        work = Path(tempfile.mkdtemp(dir=self.folder))
        (work / "devnet").symlink_to(self.folder)
        apis = [*STARTED["apis"], STARTED["follower"]["api"]]
        script = re.sub(r"http://127\.0\.0\.1:870(\d)", lambda it: apis[int(it[1])], script)
        done = subprocess.run(
            [sys.executable, "-c", script], cwd=work, capture_output=True, text=True, timeout=90, check=False
        )
        self.assertEqual((done.returncode, done.stderr), (0, ""))
        return done.stdout

    def test_the_guides_program_runs(self):
        blocks = re.findall(r"```python\n(.*?)```", (PROJECT / "docs/guide/python.md").read_text(), re.DOTALL)
        self.assertRegex(
            self.run_script("\n".join(blocks)), r"(?s)final at height.*paid 100 of 100.*received 250 for INV-6"
        )

    def test_the_commands_of_the_guide_to_requests_run(self):
        blocks = re.findall(r"```sh\n(.*?)```", (PROJECT / "docs/guide/requests.md").read_text(), re.DOTALL)
        shell = {
            "PATH": f"{Path(PROGRAM).parent}:{os.environ['PATH']}",
            "TIDEWATER_GENESIS": "devnet/genesis.json",
            "TIDEWATER_API": ",".join(STARTED["apis"]),
        }
        commands = "".join(blocks).replace("127.0.0.1:8704", STARTED["follower"]["api"])
        script = f"import subprocess; subprocess.run(['sh', '-ec', {commands!r}], env={shell!r}, check=True, stderr=1)"
        self.assertRegex(self.run_script(script), r"(?s)Valid: .*\+500 from")

    def test_the_guides_program_of_release_0_2_0_runs(self):
        with tarfile.open(PROJECT / "tools/compatibility/0.2.0.tar.xz") as fixture:
            script = fixture.extractfile("examples/pay.py").read().decode()
        self.assertRegex(self.run_script(script), r"(?s)final at height.*paid 100 of 100.*received 250 for INV-6")

    def test_a_forked_child_gets_an_error_and_does_not_hang(self):
        script = """
import asyncio, os, tidewater
client = tidewater.Client(tidewater.Chain(open("devnet/genesis.json").read()), "http://127.0.0.1:8701")
asyncio.run(client.height())
if os.fork():
    os.wait()
else:
    try:
        asyncio.run(client.height())
    except RuntimeError as error:
        print(error, flush=True)
    os._exit(0)
"""
        self.assertIn("forked", self.run_script("import warnings; warnings.simplefilter('ignore')" + script))

    def test_a_program_ends_cleanly_with_calls_in_flight(self):
        script = """
import asyncio, tidewater
client = tidewater.Client(tidewater.Chain(open("devnet/genesis.json").read()), "http://127.0.0.1:8701")
async def main():
    await asyncio.wait([asyncio.create_task(client.height()) for _ in range(30)], return_when="FIRST_COMPLETED")
asyncio.run(main())
"""
        for _ in range(10):
            self.run_script(script)
