"""Pays on a Tidewater chain, and checks every answer against its genesis."""

from ._native import (
    Books,
    Chain,
    Payment,
    PaymentRequest,
    Receipt,
    Transfer,
    split_tag,
    with_tag,
)
from .client import Balance, Client, Order, ProvenBalance
from .errors import (
    Duplicate,
    Error,
    Expired,
    Invalid,
    NotProven,
    Unanswered,
    Undecided,
    Untied,
)
from .keys import Key, Signer, address_of
from .watch import Page, Watch

__all__ = [
    "Balance",
    "Books",
    "Chain",
    "Client",
    "Duplicate",
    "Error",
    "Expired",
    "Invalid",
    "Key",
    "NotProven",
    "Order",
    "Page",
    "Payment",
    "PaymentRequest",
    "ProvenBalance",
    "Receipt",
    "Signer",
    "Transfer",
    "Unanswered",
    "Undecided",
    "Untied",
    "Watch",
    "address_of",
    "split_tag",
    "with_tag",
]
