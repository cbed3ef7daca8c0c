"""Bugs that are open. Each test asserts what should hold, and expects just that to fail. docs/known-issues.md describes them."""

import asyncio
import unittest
from unittest import mock

from tidewater import batches


class Batches(unittest.IsolatedAsyncioTestCase):
    """Numbers stand for transfers, and the connection answers at once."""

    def setUp(self):
        self.sent = []
        self.enterContext(mock.patch.object(batches, "Transfer", int))
        self.enterContext(mock.patch.object(batches.calls, "start", asyncio.ensure_future))

    def submit_batch(self, batch):
        self.sent += batch
        return asyncio.sleep(0, batch)

    async def test_a_transfer_is_sent_though_its_source_never_awaits(self):
        sent_before_each = [it async for it, _ in batches.submit_many(self, (len(self.sent) for _ in range(50)))]
        self.assertEqual(len(sent_before_each), 50)
        with self.assertRaisesRegex(AssertionError, "none is sent before the last is signed"):
            self.assertGreater(max(sent_before_each), 0, "none is sent before the last is signed")

    async def test_no_signed_transfer_waits_for_the_caller_to_read_outcomes(self):
        source = iter(range(100 * batches.BATCH_TRANSFERS))
        outcomes = batches.submit_many(self, source)
        await anext(outcomes)
        await asyncio.sleep(0)
        await outcomes.aclose()
        with self.assertRaisesRegex(AssertionError, "signed transfers wait unsent"):
            self.assertEqual(next(source), len(self.sent), "signed transfers wait unsent")
