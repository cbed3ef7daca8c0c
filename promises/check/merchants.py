"""What the side client does as a business: payouts that are killed, watchers with webhooks, and a load balancer."""

import base64
import csv
import hmac
import http.server
import json
import os
import random
import shutil
import socket
import socketserver
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from formats import address, climb, from_json, transfer_leaf
from reads import Reads
from side import BROKEN_OFF, DEAD, now

WEBHOOK, BALANCER, HOARDER = (("127.0.0.1", port) for port in (19006, 19007, 19008))
# No payout begins later than this before the load ends, so that each has calm in which to finish.
PAYOUT_MARGIN_US = 30_000_000


class QuietHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, format: str, *_: object) -> None:
        pass


class Merchants(Reads):
    is_balanced = False

    def do_hoard(self) -> None:
        """Serves a node that answers reads, and calls transfers expired. It passes some on much later, and the rest never."""
        side = self

        class Hoarder(QuietHandler):
            def do_GET(self) -> None:
                with suppress(*BROKEN_OFF):
                    response = side.open(random.choice(side.honest), self.path, accept=self.headers.get("accept", "*/*"))
                    self.answer(response.status, response.getheader("content-type"), response.read())

            def do_POST(self) -> None:
                lines = self.rfile.read(int(self.headers["content-length"])).splitlines(keepends=True)
                side.note("hoarded", transfers=len(lines))
                with suppress(*BROKEN_OFF):
                    self.answer(422, "application/problem+json", b'{"type":"","title":"","status":422,"detail":"","code":"expired"}')
                    time.sleep(random.uniform(0, 12))
                    side.open(random.choice(side.honest), "/v1/transfers/stream", b"".join(lines[::2])).read()

            def answer(self, status: int, media: str, body: bytes) -> None:
                self.send_response(status)
                self.send_header("content-type", media)
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        threading.Thread(target=http.server.ThreadingHTTPServer(HOARDER, Hoarder).serve_forever, daemon=True).start()

    def do_payouts(self, longest_pause_s: str) -> None:
        """Pays one file after another. A long pause between two runs lets what was signed expire."""
        while now() < self.end_us - PAYOUT_MARGIN_US:
            receiver = self.open_account()
            (folder := self.dir / receiver).mkdir()
            self.pay_out(folder, receiver, float(longest_pause_s))
            shutil.rmtree(folder)

    def open_account(self) -> str:
        """A new account, with the least balance."""
        receiver = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
        while True:
            key, expires = Ed25519PrivateKey.from_private_bytes(self.secret()), self.height + min(20, self.genesis.window - 4)
            payment = struct.pack("<32s32sQ16sQ", key.public_key().public_bytes_raw(), receiver, self.genesis.least, os.urandom(16), expires)
            transfer = payment + key.sign(self.genesis.message(b"transfer", payment))
            if self.ask("own", random.choice(self.honest), "/v1/transfers?wait_ms=3000", transfer)[0] == 200:
                return str(address(receiver))
            time.sleep(0.5)

    def pay_out(self, folder: Path, receiver: str, longest_pause_s: float) -> None:
        """The amount tells the lines apart, except that those without a reference come in equal pairs."""
        count = random.choice([10, 150, 1200])
        lines = [(1 + k, f"pay-{k}") for k in range(count)] + [(1 + count + k // 2, "") for k in range(count)]
        # Without one large line, the program would look the receiver up for each small one, and most kills would come before it signs.
        lines.append((self.genesis.least + 1, "large"))
        table = "address,amount,reference\n" + "".join(f"{receiver},{amount},{reference}\n" for amount, reference in lines)
        (folder / "lines.csv").write_text(table)
        (folder / "longer.csv").write_text(f"{table}{receiver},{3 * count},extra\n")
        (folder / "key").touch(0o600)
        (folder / "key").write_text(self.secret().hex() + "\n")
        self.note("payout", receiver=receiver, amounts=[amount for amount, _ in lines])

        named: list[str] = []

        def pay(file: str, *more: object, api: str = "", kill_after_s: float | None = None) -> tuple[int, str]:
            words = [folder / file, "--key", folder / "key", "--journal", folder / "journal", "--api", api or self.some_apis()]
            outcome: tuple[int, str] = self.run(self.program, "pay", *words, *named, *more, kill_after_s=kill_after_s)
            return outcome

        def record(status: int, text: str, is_last: bool, has_table: bool = True, is_dry: bool = False) -> None:
            results = folder / "journal/results.csv"
            rows = csv.DictReader(results.read_text().splitlines()) if has_table and status in (0, 3) and results.exists() else None
            table = [[int(row["amount"]), row["outcome"], row["id"], int(row["height"] or 0)] for row in rows or []]
            if not self.over.is_set():
                self.note("payout-run", receiver=receiver, status=status, text=text[-200:], is_last=is_last, is_dry=is_dry, height=self.height, rows=table if has_table else None)

        while (dry_run := pay("lines.csv", "--dry-run", "--json"))[0] != 0:
            record(*dry_run, is_last=False, is_dry=True)
            if self.over.wait(0.5):
                return
        status, text = dry_run
        named += ["--id", json.loads(text.splitlines()[-1])["id"]]
        if random.random() < 0.5:
            status, text = pay("lines.csv", api=f"{HOARDER[0]}:{HOARDER[1]}", kill_after_s=3)
            record(status, text, is_last=False)
            time.sleep(random.uniform(0, longest_pause_s) * (now() < self.end_us - PAYOUT_MARGIN_US))
        for _ in range(random.randint(1, 4)):
            twin = threading.Thread(target=pay, args=["lines.csv"], kwargs={"kill_after_s": random.uniform(0, 0.3)})
            if has_twin := random.random() < 0.3:
                twin.start()
            is_hasty = random.random() < 0.3
            status, text = pay("lines.csv", "--timeout", 1) if is_hasty else pay("lines.csv", kill_after_s=random.uniform(0, 1) ** 2)
            if has_twin:
                twin.join()
            # The table may be a twin's, so only the status is this run's word.
            record(status, text, is_last=False, has_table=not has_twin)
            time.sleep(random.choice([0, 0, 0.5, longest_pause_s]) * (now() < self.end_us - PAYOUT_MARGIN_US))
        while not self.over.is_set():
            status, text = pay("lines.csv")
            record(status, text, is_last=status == 0)
            if status == 0:
                break
            time.sleep(0.5)
        if status == 0:
            record(*pay("lines.csv"), is_last=True)
            status, text = pay("longer.csv")
            self.note("slip", promise="D68", command="pay with other lines", refused=status > 0, text=text[-200:])

    def do_watch(self, way: str) -> None:
        """Keeps `tidewater watch` going by a `webhook` or by its `output`, and kills it every few seconds."""
        watched = [address(key) for key in self.accounts[20:60]]
        file, secret = self.dir / f"{way}.csv", self.dir / f"{way}.secret"
        file.write_text("\n".join(watched + [address(Ed25519PrivateKey.generate().public_key().public_bytes_raw()) for _ in range(2000)]) + "\n")
        secret.write_bytes(base64.b64encode(key := os.urandom(32)))
        self.note("watchlist", way=way, addresses=watched)
        if way == "webhook":
            self.serve_webhook(key)
        run = 0
        while not self.over.is_set():
            followers, run = self.apis[len(self.roles) :], run + 1
            apis = [DEAD] * random.randrange(2) + random.sample(followers, len(followers))
            words = [file, "--from", 1, "--cursor", self.dir / f"{way}.cursor", "--api", ",".join(apis)]
            if way == "webhook":
                words += ["--webhook", f"http://{WEBHOOK[0]}:{WEBHOOK[1]}/{run}", "--secret", secret, "--batch", random.choice([7, 25, 200])]
            life_s = random.choice([random.uniform(0, 0.5), random.uniform(1, 4), 12 if way == "webhook" else 5])
            status, text = self.run(self.program, "--json", "watch", *words, kill_after_s=life_s)
            if way == "output":
                lines = [json.loads(line) for line in text.split("\n")[:-1] if '"position":' in line]
                self.note("delivery", way=way, run=run, is_taken=True, is_signed=True, payments=[self.digest_notice(line) for line in lines])
            if status != -9:
                self.note("watch-ended", way=way, status=status, text=text[-200:])
                time.sleep(0.5)

    def digest_notice(self, notice: dict[str, Any]) -> dict[str, Any]:
        receipt = notice.pop("receipt")
        transfer, header = from_json(receipt["transfer"]), receipt["block"]["header"]
        is_proven = climb(transfer, receipt["index"], receipt["path"], transfer_leaf) == header["root"] and self.genesis.transfer_id(transfer) == notice["id"]
        return notice | {"block": self.genesis.block_hash(header) if is_proven else None}

    def serve_webhook(self, key: bytes) -> None:
        """It refuses or drops about one message in seven."""
        side = self

        class Webhook(QuietHandler):
            def do_POST(self) -> None:
                length = int(self.headers["content-length"])
                if len(body := self.rfile.read(length)) < length:
                    return
                stamp, status = self.headers["webhook-timestamp"], random.choices([200, 204, 302, 500, 0], [12, 6, 1, 1, 1])[0]
                mac = hmac.digest(key, f"{self.headers['webhook-id']}.{stamp}.".encode() + body, "sha256")
                is_signed = self.headers["webhook-signature"] == "v1," + base64.b64encode(mac).decode() and abs(time.time() - int(stamp)) < 60
                payments = [side.digest_notice(notice) for notice in json.loads(body)["payments"]]
                side.note("delivery", way="webhook", run=int(self.path[1:]), is_taken=status in (200, 204), is_signed=is_signed, payments=payments)
                if status:
                    with suppress(OSError):
                        self.send_response(status)
                        self.end_headers()

        class Server(http.server.HTTPServer):
            def handle_error(self, *_: object) -> None:
                """A watcher that is killed breaks off its request."""

        threading.Thread(target=Server(WEBHOOK, Webhook).serve_forever, daemon=True).start()

    def do_balance_load(self) -> None:
        """From now on the clients know one address only, where each connection goes to any node that takes it."""
        side = self

        def pump(source: socket.socket, sink: socket.socket) -> None:
            with suppress(OSError):
                while chunk := source.recv(1 << 16):
                    sink.sendall(chunk)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        class Balancer(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                for port in random.sample(side.plan["ports"], len(side.plan["ports"])):
                    with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as node:
                        threading.Thread(target=pump, args=[self.request, node], daemon=True).start()
                        return pump(node, self.request)

        server = socketserver.ThreadingTCPServer(BALANCER, Balancer)
        server.daemon_threads, self.is_balanced = True, True
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def some_apis(self) -> str:
        return f"{BALANCER[0]}:{BALANCER[1]}" if self.is_balanced else super().some_apis()

    def honest_apis(self) -> list[str]:
        return [self.some_apis()] if self.is_balanced else super().honest_apis()

    def do_current_reads(self) -> None:
        """Asks for proven balances as the program does by default, and for statements from far ahead."""

        def prove() -> None:
            payee, apis, sent_us = self.payee(), ",".join(self.honest_apis()), now()
            status, text = self.run(self.program, "--json", "balance", "--proven", payee, "--api", apis)
            if status == 0:
                answer = json.loads(text.splitlines()[-1])
                self.note("read", by="balance --proven", apis=apis, sent_us=sent_us, address=payee, balance=answer["balance"], height=answer["height"])

        self.repeat(1, prove)
        for node in range(len(self.roles), len(self.apis)):
            self.repeat(1, lambda node: self.ask("ahead", node, f"/v1/accounts/{self.payee()}/transfers?from={self.height + 1000}"), node)
