"""What the side client does with payment requests and tags: each is paid several times over, at once, and across kills."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from formats import address
from side import Side, now


class Requests(Side):
    def do_requests(self) -> None:
        # A request lasts three quarters of a replay window, and its last scan comes after that.
        scenario = self.plan["scenario"]
        margin_us = 10_000_000 + scenario["replay_window"] * scenario["slot_ms"] * 1000
        for _ in range(3):
            self.repeat(1, self.scan_often, until_us=self.end_us - 8_000_000)
            self.repeat(4, self.scan_often, True, until_us=self.end_us - margin_us)
        self.repeat(1, self.pay_tag_twice, until_us=self.end_us - 8_000_000)

    def key_file(self) -> Path:
        (key := Path(self.dir, f"{os.urandom(16).hex()}.key")).touch(0o600)
        key.write_text(self.secret().hex() + "\n")
        return key

    def scan_often(self, until_expired: bool = False) -> None:
        """One scan is killed, two or three run at once, and another comes later. None has anything that another has saved."""
        reference, sent_us = os.urandom(16).hex(), now()
        status, text = self.insist("request", "--to", address(self.accounts[random.randrange(20, 40)]), "--amount", 11, "--reference", reference)
        if status != 0:
            return
        uri, key = next(word for word in text.split() if word.startswith("tidewater:ti")), self.key_file()
        expires = int(uri.partition("expires=")[2].partition("&")[0])

        def scan(client: str, kill_after_s: float | None = None) -> dict[str, object]:
            receipt = key.with_name(f"{os.urandom(16).hex()}.json")
            order = ["--key", key, "--request", uri, "--receipt", receipt, "--api", self.some_apis()]
            began_us = now()
            status, text = self.run(*(self.typescript() if client == "TypeScript" else [self.program, "transfer"]), *order, kill_after_s=kill_after_s)
            line: dict[str, object] = {"client": client, "status": status, "text": text[-200:], "during_us": [began_us, now()]}
            if status == 0:
                earlier = uri.replace(f"expires={expires}", f"expires={expires - 1}")
                line["verified"] = [self.run(self.program, "verify", receipt, "--request", it)[0] for it in (uri, earlier)]
            for file in receipt.parent.glob(f"{receipt.stem}.*"):
                file.unlink()
            return line

        scans = [scan("killed", random.uniform(0, 0.8))]
        if not until_expired or random.random() < 0.5:
            with ThreadPoolExecutor() as pool:
                scans += pool.map(scan, ["program", "program"] + ["TypeScript"] * ("TS_CLIENT" in os.environ and random.random() < 0.3))
        while until_expired and self.height <= expires and not self.over.wait(0.2):
            pass
        scans.append(scan("program"))
        if not self.over.is_set():
            self.note("scans", reference=reference, sent_us=sent_us, scans=scans)
        key.unlink()

    def pay_tag_twice(self) -> None:
        """Two runs make equal payments to one tagged address at once."""
        tag, receiver, key = random.randrange(1, 2**64), self.accounts[random.randrange(20, 40)], self.key_file()
        command = [self.program, "transfer", "--key", key, "--to", address(receiver + tag.to_bytes(8, "big")), "--amount", 13]
        with ThreadPoolExecutor() as pool:
            statuses = list(pool.map(lambda apis: self.run(*command, "--api", apis)[0], [self.some_apis() for _ in range(2)]))
        if not self.over.is_set():
            self.note("tagged", receiver=address(receiver), tag=tag, statuses=statuses)
        key.unlink()
