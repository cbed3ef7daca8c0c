"""A refund that is safe to retry, from any process and however much later.

An account pays a request only once. So store one request for each refund, and replace it only when it is proven to have expired.
"""

import sqlite3

from tidewater import Client, Expired, Key, Order, PaymentRequest, Receipt


class Books:
    def __init__(self, client: Client, key: Key, path: str) -> None:
        self.client, self.key = client, key
        self._database = sqlite3.connect(path, isolation_level=None)
        self._database.execute("pragma synchronous = extra")
        self._database.execute("create table if not exists facts (name text primary key, value text not null)")

    def first(self, name: str, value: str) -> str:
        """Stores `value` unless `name` has one, and gives the one that it has."""
        query = "insert into facts values (?, ?) on conflict (name) do update set value = value returning value"
        return str(self._database.execute(query, (name, value)).fetchall()[0][0])

    async def pay_once(self, name: str, receiver: str, amount: int) -> Receipt:
        """After any error but `ValueError`, call it again."""
        terms = f"{amount} from {self.key.address} to {receiver}"
        if self.first(f"terms of {name}", terms) != terms:
            raise ValueError(f"{name} has other terms")
        attempt = f"request of {name}"
        while True:
            stored = self.first(attempt, str(await self.client.request(Order(receiver, amount))))
            try:
                return await self.client.pay_request(self.key, PaymentRequest(stored))
            except Expired:
                attempt = f"request after {stored}"

    async def refund(self, sale: Receipt, amount: int) -> Receipt:
        """One refund for each sale, to the account that paid. If that may be an exchange's, ask for an address instead."""
        if sale.payment.receiver != self.key.address or not 0 < amount <= sale.payment.amount:
            raise ValueError("this account was not paid so much in that sale")
        return await self.pay_once(f"refund of {sale.id}", sale.payment.sender, amount)
