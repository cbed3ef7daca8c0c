"""Why there is no answer. Only `Expired` always makes it safe to sign a payment again."""

from collections.abc import Iterable


class Error(Exception):
    """`codes` are the API's names for what is wrong, such as "insufficient_funds". A node may have lied about them."""

    def __init__(self, message: str, codes: Iterable[str] = ()) -> None:
        super().__init__(message)
        self.codes = frozenset(codes)


class Invalid(Error, ValueError):
    """An argument is wrong, or this chain would never take the transfer. This call sent nothing."""


class NotProven(Error):
    """A receipt or another proof fails its check. Do not rely on it."""


class Untied(NotProven):
    """The committee that signed it has retired, so it may be true or forged. `Client.renew` tells which."""


class Unanswered(Error):
    """No node gave an answer that can be used. Ask again."""


class Undecided(Error):
    """The transfer may have taken effect, or may yet. Submit the same transfer again, and do not sign a new one."""


class Expired(Error):
    """It is proven that the transfer never took effect and never will."""


class Duplicate(Error):
    """An equal payment with another signature took effect, so this transfer never will. `Client.receipt` finds that one.

    If it was another order, sign this one again. If you have signed one order twice, it is paid.
    """
