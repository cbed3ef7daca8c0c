"""Who signs: a key in memory, or one that is elsewhere."""

import os
import re
import stat
from collections.abc import Awaitable
from typing import Protocol, Self

from ._native import Chain, Payment, SecretKey, Transfer
from .errors import Invalid

_MAX_FILE_BYTES = 4096


class Signer(Protocol):
    """Whoever holds an account's key, such as a hardware module or a key service."""

    @property
    def address(self) -> str:
        """The account. See `address_of`."""

    def sign(self, message: bytes, /) -> Awaitable[bytes]:
        """The 64 bytes of a plain Ed25519 signature of `message`, which is not to be hashed beforehand."""


def address_of(public_key: bytes) -> str:
    """The address whose Ed25519 public key is these 32 bytes."""
    return SecretKey.address_of(public_key)


class Key:
    """An account's secret key, from the 32 bytes of its seed."""

    def __init__(self, seed: bytes) -> None:
        self._secret = SecretKey(seed)
        self.address = self._secret.address

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file of `tidewater keygen account`. Like that program, it refuses one that other users can read."""
        try:
            with open(path, "rb") as file:
                access, content = os.fstat(file.fileno()), file.read(_MAX_FILE_BYTES)
        except OSError as error:
            if re.search("[0-9a-fA-F]{24}", str(path)):
                error.filename = "[hidden as a possible secret]"
            raise
        # No error may quote the content.
        digits = SecretKey.text_of(content).strip()
        if not re.fullmatch("[0-9a-fA-F]{64}", digits):
            raise Invalid(f"{path} is not a key file, which holds 64 hex digits and nothing else")
        if not _is_private(access):
            raise Invalid(f"other users can read or change the key file {path}; run `chmod 600 {path}`")
        return cls(bytes.fromhex(digits))

    def sign_payment(self, chain: Chain, payment: Payment) -> Transfer:
        """Signs without asking any node."""
        return self._secret.sign(chain, payment)

    def __repr__(self) -> str:
        return f"<Key of {self.address}>"


def _is_private(access: os.stat_result) -> bool:
    """A mounted secret is root's and cannot be changed, so root hands it to the process through a group."""
    mode = stat.S_IMODE(access.st_mode)
    is_mounted = mode == 0o440 and access.st_uid == 0 and access.st_gid in [*os.getgroups(), os.getegid()]
    return mode & 0o077 == 0 or is_mounted
