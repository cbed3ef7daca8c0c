"""What the side client does as an auditor: it saves snapshots, interrupts that, checks the files and spoils them."""

import json
import os
import random
import signal
from pathlib import Path

from formats import address, fields
from side import Side, now


class Auditors(Side):
    def do_close_books(self) -> None:
        for work in [self.close_books] * 3 + [self.save_twice, self.interrupt_saving]:
            self.repeat(1, work, until_us=self.end_us - 5_000_000)

    def new_books(self) -> Path:
        (folder := Path(self.dir, f"books-{os.urandom(8).hex()}")).mkdir()
        return folder / "books.bin"

    def auditors_apis(self) -> str:
        """As a payer's, or one follower alone."""
        followers = self.apis[len(self.roles) :]
        return random.choice([self.some_apis(), *random.sample(followers, min(1, len(followers)))])

    def close_books(self) -> None:
        file, apis, sent_us = self.new_books(), self.auditors_apis(), now()
        status, text = self.run(self.program, "snapshot", file, "--api", apis)
        self.check_books(file, {0: "saved", 1: "failed"}.get(status, "crashed"), apis=apis, sent_us=sent_us, text=text[-300:])

    def save_twice(self) -> None:
        file, apis, sent_us = self.new_books(), self.auditors_apis(), now()
        statuses = [it.wait() for it in [self.start(Path(os.devnull), "snapshot", file, "--api", apis) for _ in range(2)]]
        self.check_books(file, ["failed", "saved", "replaced"][statuses.count(0)] if set(statuses) <= {0, 1} else "crashed", apis=apis, sent_us=sent_us)

    def interrupt_saving(self) -> None:
        file, apis, number = self.new_books(), self.auditors_apis(), random.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
        child = self.start(Path(os.devnull), "snapshot", file, "--api", apis, "--min-height", 0)
        while child.poll() is None and not any(file.parent.iterdir()):
            self.over.wait(0.001)
        self.over.wait(random.uniform(0, 0.3))
        child.send_signal(number)
        child.wait()
        self.check_books(file, number.name, apis=apis, sent_us=0)

    def check_books(self, file: Path, outcome: str, **line: object) -> None:
        line["left"] = sorted(it.name for it in file.parent.iterdir())
        if file.exists():
            keys = [os.urandom(32), *random.sample(self.accounts, 100), *self.accounts[20:40]]
            keys += [key for transfer in self.paid[-100:] for key in fields(transfer)[:2]]
            (listed := file.with_name("ours.csv")).write_text("".join(f"{address(key)}\n" for key in keys))
            verify = [self.program, "--json", "verify", file, "--addresses", listed]
            status, text = self.run(*verify)
            line |= {"status": status, "books": json.loads(text.splitlines()[-1]) if status == 0 else text[-300:]}
            whole = file.read_bytes()
            at = random.randrange(random.choice([400, len(whole)]))
            file.write_bytes(random.choice([whole[:at], whole + b"\0", whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :]]))
            line["spoilt_status"] = self.run(*verify)[0]
        if not self.over.is_set():
            self.note("books", outcome=outcome, **line)
        for it in file.parent.iterdir():
            it.unlink()
        file.parent.rmdir()
