"""Cuts a stream of transfers into batches, in bounded memory."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterable, Iterable
from typing import TypeVar

from . import calls
from ._native import BATCH_TRANSFERS, BATCHES_IN_FLIGHT, Connection, Receipt, Transfer
from .errors import Error

T = TypeVar("T")
Outcome = tuple[Transfer, Receipt | Error]


async def each(items: Iterable[T] | AsyncIterable[T]) -> AsyncGenerator[T, None]:
    if isinstance(items, AsyncIterable):
        async for item in items:
            yield item
    else:
        for item in items:
            yield item


async def submit_many(
    connection: Connection, transfers: Iterable[Transfer] | AsyncIterable[Transfer]
) -> AsyncGenerator[Outcome, None]:
    waiting: asyncio.Queue[Transfer] = asyncio.Queue(BATCH_TRANSFERS)
    sent: dict[asyncio.Future[list[Receipt | Error]], list[Transfer]] = {}
    changed = asyncio.Event()

    async def read() -> None:
        async for transfer in each(transfers):
            if not isinstance(transfer, Transfer):
                raise TypeError(f"expected a Transfer, not {type(transfer).__name__}")
            await waiting.put(transfer)
            changed.set()

    reader = asyncio.create_task(read())
    reader.add_done_callback(lambda _: changed.set())
    try:
        while sent or not waiting.empty() or not reader.done():
            if not waiting.empty() and len(sent) < BATCHES_IN_FLIGHT:
                batch = [waiting.get_nowait() for _ in range(waiting.qsize())]
                answer = calls.start(connection.submit_batch(batch))
                answer.add_done_callback(lambda _: changed.set())
                sent[answer] = batch
            elif done := next((answer for answer in sent if answer.done()), None):
                for outcome in zip(sent.pop(done), done.result(), strict=True):
                    yield outcome
            else:
                changed.clear()
                await changed.wait()
        # The source's error comes last, so that the caller learns the outcome of all that was sent.
        reader.result()
    finally:
        reader.cancel()
        for answer in sent:
            answer.cancel()
