"""What the side client does at the limits of money: it has members set them, and then pays against them from all sides."""

import os
import random
import re
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from epochs import epoch_of
from formats import address
from side import Side

PAYERS = 24
GAUGES = re.compile(rb"(?m)^tidewater_(height|accounts|max_accounts) (\d+)")


def public(secret: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


class Money(Side):
    def do_money_limits(self) -> None:
        """Each change names another issuer and fee account. The second also lowers both limits below what there is."""
        issuers, collectors, customers = ([os.urandom(32) for _ in range(count)] for count in (2, 2, 40))
        opening, least = self.ask("poll", self.honest[0], "/v1/status")[1]["money"], self.genesis.least
        for node in self.honest:
            self.repeat(4, self.ask, "epochs", node, "/v1/epochs")
            self.repeat(2, self.ask_gauges, node)
        for epoch, (fee, room, more) in enumerate([(3, 16, ["--max-fee", 7]), (7, 10, [])]):
            limits = ["--max-supply", int(opening["supply"]) + room * least, "--max-accounts", opening["accounts"] + room]
            self.enact(self.dir / f"change-{epoch}", issuers[epoch], "--fee", fee, "--fee-account", address(public(collectors[epoch])), *limits, *more)
            while epoch_of(self.slot) <= epoch:
                if self.over.wait(0.2):
                    return
            for _ in range(0 if epoch else PAYERS):
                self.repeat(0.2, self.pay_at_limits, issuers, collectors, customers, until_us=self.end_us - 5_000_000)
            self.over.wait(8)

    def do_freezes(self) -> None:
        """Names an issuer and a guardian, who freezes and thaws it and some customers while they pay."""
        guardian, issuer, *customers = (os.urandom(32) for _ in range(8))
        self.enact(self.dir / "change-0", issuer, "--guardian", address(public(guardian)), "--max-supply", 2**64 - 1, "--max-accounts", 10**6)
        while epoch_of(self.slot) == 0:
            if self.over.wait(0.2):
                return
        for _ in range(PAYERS // 2):
            self.repeat(0.2, self.pay_or_order, guardian, [issuer, *customers], until_us=self.end_us - 5_000_000)

    def pay_or_order(self, guardian: bytes, suspects: list[bytes]) -> None:
        """Some thaws are as of long ago, and some orders are a stranger's."""
        node, suspect, least = random.choice(self.honest), random.choice(suspects), self.genesis.least
        nonce = random.choice([None, random.randrange(2**27)])
        if random.random() < 0.3:
            thaw = b"thaw" + os.urandom(4) + max(0, self.height - random.choice([0, 0, 30])).to_bytes(8, "little")
            reference = random.choice([b"freeze" + os.urandom(10), thaw, thaw])
            transfer = self.signed(random.choice([guardian] * 5 + [suspect]), public(suspect), 0, reference=reference, nonce=nonce)
        else:
            sender, receiver, amount = random.choice([(self.secret(), suspect, 3 * least), (suspect, self.secret(), least)])
            transfer = self.signed(sender, public(receiver), amount, nonce=nonce)
        self.ask("limits", node, "/v1/transfers?wait_ms=3000", transfer)
        self.ask("balance", random.choice(self.honest), f"/v1/accounts/{address(public(suspect))}")

    def enact(self, folder: Path, issuer: bytes, *changes: object) -> None:
        (folder / "approvals").mkdir(parents=True)
        (key := folder / "issuer.key").touch(0o600)
        key.write_text(issuer.hex())

        def step(*words: object) -> None:
            status, text = self.run("sh", "-c", 'exec "$@" > "$0"', folder / f"{words[0]}.out", self.program, *words, "--api", ",".join(self.apis[: len(self.roles)]))
            assert status == 0, text

        step("consent", "--key", key, "--force")
        step("propose", "--issuer", folder / "consent.out", *changes)
        for node in self.group("all"):
            step("approve", folder / "propose.out", "--key", self.config(node).with_suffix(".key"), "--out", folder / f"approvals/{node}.json", "--yes")
        step("enact", folder / "propose.out", folder / "approvals", "--force")

    def ask_gauges(self, node: int) -> None:
        self.ask("gauges", node, "/metrics", digest=lambda text: {name.decode(): int(value) for name, value in GAUGES.findall(text)})

    def pay_at_limits(self, issuers: list[bytes], collectors: list[bytes], customers: list[bytes]) -> None:
        """Mints, burns, opens an account or empties one, whoever is the issuer now."""
        node, least = random.choice(self.honest), self.genesis.least
        issuer, collector, customer, rich = random.choice(issuers), random.choice(collectors), random.choice(customers), self.secret()
        sender, receiver = random.choice([
            (issuer, customer), (issuer, rich), (issuer, rich), (issuer, random.choice(issuers)), (rich, customer), (rich, customer), (rich, collector),
            (customer, issuer), (customer, rich), (customer, random.choice(customers)), (collector, rich),
        ])
        amount = least
        if sender != rich:
            status, state = self.ask("poll", node, "/v1/status")
            answered, account = self.ask("balance", node, f"/v1/accounts/{address(public(sender))}")
            if status != 200 or answered != 200:
                return
            money = state["money"]
            most = int(money["max_supply"] or 0) - int(money["supply"]) if sender == issuer else int(account["balance"]) - int(money["fee"])
            amount = max(1, random.choice([most, most, most, most + 1, most - 1, least, least // 2, 2**64 - 1]))
        self.ask("limits", node, "/v1/transfers?wait_ms=3000", self.signed(sender, public(receiver), amount))
