"""Makes asyncio futures of Rust's. `src/calls.rs` is the other half."""

import asyncio
import itertools
from typing import Any, TypeVar

from ._native import Call, Mailbox

T = TypeVar("T")


class _Calls:
    """Those of one event loop."""

    def __init__(self) -> None:
        self.mailbox, self.tickets = Mailbox(), itertools.count()
        self.running: dict[int, asyncio.Future[Any]] = {}

    def deliver(self) -> None:
        for ticket, answer in self.mailbox.take():
            future = self.running.pop(ticket)
            if future.cancelled():
                continue
            if isinstance(answer, BaseException):
                future.set_exception(answer)
            else:
                future.set_result(answer)


_LOOPS: dict[asyncio.AbstractEventLoop, _Calls] = {}


def start(call: "Call[T]") -> asyncio.Future[T]:
    """To cancel the future stops the call."""
    loop = asyncio.get_running_loop()
    if (calls := _LOOPS.get(loop)) is None:
        for other in list(_LOOPS):
            if other.is_closed():
                _LOOPS.pop(other, None)
        calls = _LOOPS[loop] = _Calls()
        loop.add_reader(calls.mailbox.fileno(), calls.deliver)
    ticket = next(calls.tickets)
    calls.mailbox.start(ticket, call)
    future = calls.running[ticket] = loop.create_future()
    future.add_done_callback(lambda _: call.cancel())
    return future
