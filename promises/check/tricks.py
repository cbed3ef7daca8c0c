"""What the side client can ask that an ordinary merchant would not: by a slip, or to cheat."""

import json
import os
import random
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from formats import SMALL_ORDER, address, from_json
from side import now

DISTANT = "127.0.0.1:19004"


def background(work, *args):
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread


class Tricks:
    """Mixed into `Side`. Each order is repeated until so long before the end that all it has paid is in the audit's chain."""

    def again_and_again(self, work, margin_s):
        while now() < self.end_us - margin_s * 1_000_000 and not self.over.wait(1):
            work()

    def payment(self, sender, receiver, amount):
        return struct.pack("<32s32sQ16sQ", sender, receiver, amount, os.urandom(16), self.height + self.plan["scenario"]["expiry_blocks"])

    def fund(self, receiver, purpose):
        key = Ed25519PrivateKey.from_private_bytes(self.secret())
        payment = self.payment(key.public_key().public_bytes_raw(), receiver, self.genesis.least + 100_000)
        self.ask(purpose, random.choice(self.honest), "/v1/transfers?wait_ms=3000", payment + key.sign(self.genesis.message(b"transfer", payment)))

    def order(self, secret, receipt, reference=None):
        """The command for one payment."""
        key = self.dir / f"{os.urandom(16).hex()}.key"
        key.touch(0o600)
        key.write_text(secret.hex() + "\n")
        return [self.program, "transfer", "--key", key, "--to", address(self.accounts[20]), "--amount", 5000, "--receipt", receipt] + ["--reference", reference] * bool(reference)

    def do_small_order(self):
        """Pays an address of small order, and then spends from it with a signature that needs no key."""

        def steal():
            self.fund(nobody := random.choice(SMALL_ORDER), "forged")
            theft = self.payment(nobody, self.accounts[20], 5000) + SMALL_ORDER[0] + bytes(32)
            self.ask("forged", random.choice(self.honest), "/v1/transfers?wait_ms=3000", theft)

        self.again_and_again(steal, 10)

    def do_forge_files(self):
        """Hands `tidewater verify` files with a true part and a false one."""

        def forge():
            file = self.dir / f"{os.urandom(16).hex()}.json"
            if self.run(*self.order(self.secret(), file), "--api", ",".join(self.apis))[0] != 0:
                return
            true, forged = json.loads(file.read_text()), json.loads(file.read_text())
            forged["transfer"]["payment"]["amount"] = "1000000"
            answer = dict(status="final", id=self.genesis.transfer_id(from_json(true["transfer"])), receipt=true)
            for what, document, is_true in [
                ("a true answer of the API", answer, True),
                ("an answer with another transfer's id", {**answer, "id": "11" * 32}, False),
                ("an answer with a forged transfer beside its receipt", {**answer, "transfer": forged["transfer"]}, False),
                ("a forged receipt with a true one inside", {**forged, "receipt": true}, False),
                ("a true receipt with a forged one inside", {**true, "receipt": forged}, False),
                ("a true receipt with another transfer's id", {**true, "id": "11" * 32}, False),
                ("a forged receipt with an empty list of evidence", {**forged, "evidence": []}, False),
            ]:
                file.write_text(json.dumps(document))
                self.note("verify", what=what, is_true=is_true, status=self.run(self.program, "verify", file)[0])

        self.again_and_again(forge, 10)

    def do_locked_folder(self):
        """Pays, and runs the same command again when the receipts' folder cannot be searched."""

        def pay():
            reference, apis, sent_us = os.urandom(16).hex(), ",".join(self.apis), now()
            (folder := self.dir / reference).mkdir()
            command = [*self.order(self.secret(), folder / "paid.json", reference), "--api", apis]
            if self.run(*command)[0] == 0:
                folder.chmod(0)
                status, text = self.run("unshare", "--user", *command)  # That sheds the right to search any folder.
                folder.chmod(0o700)
                assert not text.startswith("unshare"), text
                self.note("payment", kind="script", reference=reference, apis=apis, sent_us=sent_us, ended_us=now(), status=status, text=text[-300:], saved=False, altered_passes=False)

        self.again_and_again(pay, 10)

    def do_two_runs(self):
        """Two runs of one script pay one invoice under one `--receipt`, and act on each exit status as docs/guide/paying.md says.
        The shop lacks the money until its first transfer has expired. The second run is far from the validator."""
        near, delay_s = self.apis[self.honest[0]], [0]
        endpoint = lambda api: (api.split(":")[0], int(api.split(":")[1]))

        def carry(source, sink):
            with suppress(OSError):
                while data := source.recv(1 << 20):
                    time.sleep(delay_s[0])
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_WR)

        def relay(listener):
            while True:
                ends = listener.accept()[0], socket.create_connection(endpoint(near))
                background(carry, *ends), background(carry, *reversed(ends))

        def invoice():
            secret, receipt, statuses, expired = os.urandom(32), self.dir / f"{os.urandom(16).hex()}.json", [], threading.Event()
            shop, command = Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw(), self.order(secret, receipt)

            def script(api):
                for _ in range(3):
                    status = self.run(*command, "--till", "--api", api)[0]
                    if status == 3:
                        status = self.run(self.program, "submit", receipt.with_suffix(".pending.json"), "--receipt", receipt, "--till", "--api", api)[0]
                    statuses.append(status)
                    if status != 1:  # Only after 1 is it safe to sign another.
                        return
                    expired.set()

            delay_s[0], runs = random.choice([0.02, 0.05, 0.15]), [background(script, near)]
            time.sleep(1)
            runs.append(background(script, DISTANT))
            expired.wait(15)
            time.sleep(2)
            self.fund(shop, "funding")
            for run in runs:
                run.join()
            if not self.over.is_set():
                self.note("invoice", shop=address(shop), statuses=statuses)

        background(relay, socket.create_server(endpoint(DISTANT)))
        self.again_and_again(invoice, 25)

    def do_hog(self, name, seconds, what):
        """One client asks the group for `snapshots` or `old-blocks`, on hundreds of connections."""
        apis = [self.apis[node] for node in self.group(name)]
        status, text = self.run(sys.executable, "-B", Path(__file__).with_name("hog.py"), what, *apis, kill_after_s=float(seconds))
        assert status == -9 and "was served" in text, text
