"""Being told of the payments of many accounts."""

import asyncio
from dataclasses import dataclass
from typing import Self

from . import calls
from ._native import Pages, Receipt


@dataclass(frozen=True)
class Page:
    """Verified payments from one block, perhaps none. Save `next` together with what you make of them."""

    receipts: list[Receipt]
    next: str
    more: bool
    """Whether the follower already has later blocks."""


class Watch:
    """Pages without end, for one task to read. Neither `Unanswered` nor a timeout loses one: iterate again."""

    def __init__(self, pages: Pages) -> None:
        self._pages = pages
        self._coming: asyncio.Future[tuple[list[Receipt], str, bool]] | None = None

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Page:
        coming = self._coming = self._coming or calls.start(self._pages.next())
        if coming.get_loop() is not asyncio.get_running_loop():
            raise RuntimeError("this watch is waiting in another event loop; make a new one from the last `next`")
        # Unlike a bare `await`, this leaves the future running if the caller is cancelled.
        await asyncio.wait([coming])
        self._coming = None
        return Page(*coming.result())
