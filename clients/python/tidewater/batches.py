"""Cuts a stream of transfers into batches, in bounded memory."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterable, Iterable
from typing import TypeVar

from . import calls
from ._native import Batch, Connection, Receipt, Transfer
from .errors import Error

T = TypeVar("T")
Outcome = tuple[Transfer, Receipt | Error]

# A caller that never awaits keeps the source from finishing a transfer for only so long.
_TURN_SECONDS = 0.01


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
    sent: dict[asyncio.Future[list[Receipt | Error]], list[Transfer]] = {}
    changed, room = asyncio.Event(), asyncio.Event()

    async def read() -> None:
        """A signed transfer is running out of time, so it is sent even if its room has gone meanwhile."""
        batch: Batch | None = None
        held: list[Transfer] = []
        async for transfer in each(transfers):
            if not isinstance(transfer, Transfer):
                raise TypeError(f"expected a Transfer, not {type(transfer).__name__}")
            if batch and batch.add(transfer):
                held.append(transfer)
            else:
                batch, held = connection.batch(len(sent)), [transfer]
                batch.add(transfer)
                answer = calls.start(batch.submit())
                answer.add_done_callback(lambda _: changed.set())
                sent[answer] = held
                await asyncio.sleep(0)
            while not connection.room(len(sent) - batch.is_open(), sum(map(len, sent.values()))):
                batch.close()
                room.clear()
                await room.wait()
        if batch:
            batch.close()

    reader = asyncio.create_task(read())
    reader.add_done_callback(lambda _: changed.set())
    turn_began = time.monotonic()
    try:
        while sent or not reader.done():
            if done := next((answer for answer in sent if answer.done()), None):
                room.set()
                for outcome in zip(sent.pop(done), done.result(), strict=True):
                    yield outcome
                    if time.monotonic() - turn_began > _TURN_SECONDS:
                        await asyncio.sleep(0)
                        turn_began = time.monotonic()
            else:
                changed.clear()
                await changed.wait()
        # The source's error comes last, so that the caller learns the outcome of all that was sent.
        reader.result()
    finally:
        reader.cancel()
        for answer in sent:
            answer.cancel()
