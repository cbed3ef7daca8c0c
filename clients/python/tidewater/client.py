"""Talks to a chain through nodes that it does not trust."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterable, Callable, Iterable
from dataclasses import dataclass
from os import PathLike

from . import batches, calls
from ._native import (
    Chain,
    Connection,
    Payment,
    PaymentRequest,
    Progress,
    Receipt,
    Transfer,
)
from .errors import Error
from .keys import Key, Signer
from .watch import Watch

# For so long `sign_many` goes on with one answer of `expiry`, or for an eighth of a transfer's life.
_EXPIRY_REUSE_SECONDS = 1.0
_PROGRESS_SECONDS = 0.25


@dataclass(frozen=True)
class Order:
    """What to pay. `reference` is text of up to 16 bytes, a UUID or 32 hex digits, and is random by default.

    `receiver` may have a tag, which takes the place of the reference.
    """

    receiver: str
    amount: int
    reference: str | None = None


@dataclass(frozen=True)
class Balance:
    """What an account held after the block at `height`."""

    amount: int
    height: int


@dataclass(frozen=True)
class ProvenBalance(Balance):
    """The same, with the JSON that `Chain.verify_balance` takes."""

    proof: str


class Client:
    """Asks `urls`, the nearest first. A node that is dead, slow or lying costs time, and the client turns to the next.

    With `till`, a transfer lives for about five seconds, and `submit` sees a refusal through to a receipt or `Expired`.
    """

    def __init__(self, chain: Chain, urls: str | Iterable[str], *, till: bool = False) -> None:
        self.chain = chain
        self._connection = Connection(chain, _listed(urls), till)

    async def expiry(self) -> int:
        """The last height that `sign` would now give a transfer: about a minute ahead."""
        return await calls.start(self._connection.expiry())

    async def fee(self) -> int:
        """The most that a transfer which is signed now costs its sender, besides the amount.

        It follows from the proven epochs. If the nodes that answer hide a change, it can be higher, but never above `max_fee`.
        """
        return await calls.start(self._connection.fee())

    async def sign(
        self, signer: Key | Signer, order: Order, *, expires: int | None = None, nonce: int | None = None
    ) -> Transfer:
        """Signs, and sends nothing. To sign an order twice can pay it twice, whatever its reference.

        If you choose `expires`, it is up to you to keep equal payments apart, for they are one transfer. To make an earlier
        payment again, give its reference, its `expires` and its `nonce`, which is `None` for an order that a `Key` signed.
        """
        if expires is not None:
            return await self._sign_plainly(signer, _payment(signer, order, expires, nonce))
        if nonce is not None:
            raise TypeError("a nonce needs its payment's expires too")
        return await self._sign_new(signer, order, await self.expiry())

    async def _sign_new(self, signer: Key | Signer, order: Order, expiry: int) -> Transfer:
        """Makes a transfer that differs from every other: by a random reference, a key's mark, or else a nonce."""
        payment = _payment(signer, order, expiry)
        if order.reference is not None:
            payment = self._connection.distinct(payment)
        if isinstance(signer, Key):
            return self._connection.sign_prepared(signer._secret, payment)
        if order.reference is not None:
            payment = self._connection.with_nonce(payment)
        return await self._sign_plainly(signer, payment)

    async def sign_freeze(self, guardian: Key | Signer, account: str) -> Transfer:
        """The order that stops `account` from paying and from being paid. Submit it like any transfer."""
        order = await calls.start(self._connection.prepare_order(guardian.address, account, False))
        return await self._sign_plainly(guardian, order)

    async def sign_thaw(self, guardian: Key | Signer, account: str) -> Transfer:
        """The order that ends the freezes up to the present height. It is refused after a later one."""
        order = await calls.start(self._connection.prepare_order(guardian.address, account, True))
        return await self._sign_plainly(guardian, order)

    async def is_frozen(self, address: str) -> bool:
        """On one node's word, and as up to date as `balance`."""
        return await calls.start(self._connection.is_frozen(address))

    async def _sign_plainly(self, signer: Key | Signer, payment: Payment) -> Transfer:
        if isinstance(signer, Key):
            return signer.sign_payment(self.chain, payment)
        return self.chain.attach(payment, await signer.sign(self.chain.message(payment)))

    async def sign_many(
        self, signer: Key | Signer, orders: Iterable[Order] | AsyncIterable[Order]
    ) -> AsyncGenerator[Transfer, None]:
        """Signs each order when it is asked for, so that none expires while it waits for `submit_many`."""
        expires, asked = None, 0.0
        reuse_seconds = min(_EXPIRY_REUSE_SECONDS, self._connection.validity_seconds() / 8)
        async for order in batches.each(orders):
            if expires is None or time.monotonic() - asked > reuse_seconds:
                expires, asked = await self.expiry(), time.monotonic()
            yield await self._sign_new(signer, order, expires)

    async def submit(self, transfer: Transfer) -> Receipt:
        """Waits for a verified receipt, or raises `Expired`, `Duplicate`, `Undecided` or `Invalid`. It is always safe to repeat.

        If you cancel it, the transfer may still take effect.
        """
        return await calls.start(self._connection.submit(transfer, False))

    async def request(self, order: Order) -> PaymentRequest:
        """Asks for a payment, which can be made for about 77 s. Each call makes another. A chosen reference needs protocol 3."""
        return await calls.start(self._connection.request(order.receiver, order.amount, order.reference))

    async def pay_request(self, signer: Key | Signer, request: PaymentRequest) -> Receipt:
        """Pays unless this account has, and gives the receipt either way. Another chain's request raises `Invalid`.

        It is safe to repeat at any time, from any process, with nothing saved. After `Expired` this account never pays it.
        """
        payment = await calls.start(self._connection.prepare_request(signer.address, request))
        return await calls.start(self._connection.submit(await self._sign_plainly(signer, payment), True))

    def submit_many(
        self, transfers: Iterable[Transfer] | AsyncIterable[Transfer]
    ) -> AsyncGenerator[tuple[Transfer, Receipt | Error], None]:
        """Yields each transfer with what `submit` would return or raise, in no fixed order.

        It reads `transfers` only as there is room. Copies of one transfer get the same outcome.
        """
        return batches.submit_many(self._connection, transfers)

    async def receipt(self, transfer_id: str, expires: int | None = None) -> Receipt | None:
        """Looks a transfer up. An old one is found only with its `expires`. `None` proves nothing."""
        return await calls.start(self._connection.receipt(transfer_id, expires))

    async def renew(self, receipt: str) -> Receipt:
        """Takes the JSON of a receipt for which `Chain.verify` raises `Untied`, and gives one that passes.

        It raises `NotProven` with the code "forged" if the chain has no such receipt, and `Untied` until a boundary has passed.
        """
        return await calls.start(self._connection.renew(receipt))

    async def height(self) -> int:
        """A height that the chain is proven to have reached."""
        return await calls.start(self._connection.height())

    async def sync_epochs(self) -> int:
        """Gives `chain` every change of committee, and returns the latest epoch. Only `Chain.verify` needs this."""
        return await calls.start(self._connection.sync_epochs())

    async def balance(self, address: str) -> Balance:
        """On one node's word. Unless that lies, it reflects every transfer that was final before the call."""
        return Balance(*await calls.start(self._connection.balance(address)))

    async def proven_balance(self, address: str) -> ProvenBalance:
        """From the next certified snapshot, which can take a minute. So it reflects every earlier receipt."""
        return ProvenBalance(*await calls.start(self._connection.proven_balance(address)))

    async def save_snapshot(
        self,
        path: str | PathLike[str],
        *,
        min_height: int | None = None,
        on_progress: Callable[[int, int], object] | None = None,
    ) -> int:
        """Saves all balances in a new file for `Chain.verify_snapshot`, and returns their height. A failure leaves no file.

        It waits for the next certified snapshot, which can take a minute, or takes the latest if that has reached `min_height`.
        `on_progress` is told how many of how many parts are there.
        """
        progress = Progress()
        saving = asyncio.ensure_future(calls.start(self._connection.save_snapshot(path, min_height, progress)))
        try:
            while on_progress and not saving.done():
                await asyncio.wait([saving], timeout=_PROGRESS_SECONDS)
                done, count = progress.get()
                if count:
                    on_progress(done, count)
            return await saving
        finally:
            saving.cancel()

    def watch(self, addresses: str | Iterable[str], start: int | str) -> Watch:
        """The payments to or from up to a million addresses, from a height or a page's `next` on. Only followers answer.

        Each is verified. That none is left out is the follower's word, so ask your own.
        """
        return Watch(self._connection.watch(_listed(addresses), str(start)))


def _payment(signer: Key | Signer, order: Order, expires: int, nonce: int | None = None) -> Payment:
    return Payment(
        sender=signer.address,
        receiver=order.receiver,
        amount=order.amount,
        reference=order.reference,
        expires=expires,
        nonce=nonce,
    )


def _listed(texts: str | Iterable[str]) -> list[str]:
    return [texts] if isinstance(texts, str) else list(texts)
