"""What the side client puts between a client and its nodes: proxies that buffer, a name server, and a crowd that asks for barriers."""

import asyncio
import http.server
import json
import random
import re
import socket
import struct
import subprocess
import threading
import time

from side import Side, now

PROXIED_FOLLOWER = "127.0.0.1:19020"
PROXY_PORT = 19030
# In the order in which the system tries them.
REFUSING, SILENT, LIVE = "127.0.0.1", "127.0.0.2", "127.0.0.200"
ASKERS_AT_EACH = 20


class Paths(Side):
    passes_transfers = True

    def proxy(self, node: int, may_refuse: bool = False) -> str:
        """Starts a proxy that passes a request on only when all of it has come."""
        side = self

        class Proxy(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_: object) -> None:
                pass

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                while "transfer-encoding" in self.headers and (chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]):
                    body += chunk
                self.send_error(502) if may_refuse and not side.passes_transfers else self.do_GET(body)

            def do_GET(self, body: bytes | None = None) -> None:
                response = side.open(node, self.path, body, **{name: self.headers[name] for name in ("accept", "content-type") if name in self.headers})
                self.send_response(response.status)
                self.send_header("content-type", response.getheader("content-type"))
                self.end_headers()
                while chunk := response.read1():
                    self.wfile.write(chunk)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_: object) -> None:
                """Clients hang up."""

        threading.Thread(target=Server((LIVE, PROXY_PORT + node), Proxy).serve_forever, daemon=True).start()
        return f"{LIVE}:{PROXY_PORT + node}"

    def do_proxied_follower(self) -> None:
        sources = ",".join(self.proxy(node, may_refuse=True) for node in self.group("all")[1:4])
        self.start(self.dir / "proxied.log", "follow", "--data-dir", self.scratch / "proxied", "--api", PROXIED_FOLLOWER, "--sources", sources)
        time.sleep(5)
        for _ in range(2):
            self.repeat(1, self.pay, "script", PROXIED_FOLLOWER, until_us=self.end_us - 5_000_000)
        self.repeat(1, lambda: self.note("proxied-health", sent_us=now(), status=self.run(self.program, "status", "--api", PROXIED_FOLLOWER)[0]))

    def do_refuse_transfers(self, seconds: str) -> None:
        """For so long the follower's proxies pass on only reads."""
        self.passes_transfers, sent_us = False, now()
        time.sleep(float(seconds))
        self.passes_transfers = True
        self.note("proxies-refused", sent_us=sent_us)

    def do_names(self) -> None:
        """Pays through a name of whose addresses only the last answers, and behind one that the name server never answers for."""
        (settings := self.dir / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"], check=True)  # in this run's own namespace
        self.nft(f"add rule inet t c ip daddr {SILENT} drop")
        (server := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 53))

        def answer() -> None:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            hosts = [REFUSING, SILENT, LIVE] * question.endswith(b"\0\1\0\1")
            records = b"".join(struct.pack(">HHHIH4s", 0xC00C, 1, 1, 0, 4, socket.inet_aton(host)) for host in hosts)
            if b"silent" not in question:
                server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, len(hosts), 0, 0) + question + records, asker)

        self.repeat(0, answer)
        self.proxy(0)
        assert socket.getaddrinfo("some-dead.test", 0, type=socket.SOCK_STREAM)[-1][4][0] == LIVE, "the dead addresses would not be tried"
        for apis in (f"some-dead.test:{PROXY_PORT}", ",".join([f"silent.test:{PROXY_PORT}", *random.sample(self.apis, 2)])):
            self.repeat(2, self.pay, "till", apis, until_us=self.end_us - 5_000_000)

    def do_barrier_crowd(self, seconds: str) -> None:
        """Has the firewall count each validator's datagrams for so long, first without the crowd and then with it."""
        ports, passed = self.plan["ports"][: len(self.roles)], 0

        async def ask(port: int) -> None:
            nonlocal passed
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            while True:
                writer.write(b"GET /v1/barrier HTTP/1.1\r\nhost: node\r\n\r\n")
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(re.findall(rb"content-length: (\d+)", head)[0]))
                passed += head.startswith(b"HTTP/1.1 200")
                await asyncio.sleep(random.uniform(0, 0.05))

        async def crowd(askers: int) -> None:
            tasks = [asyncio.create_task(ask(port)) for port in ports * askers]
            await asyncio.sleep(float(seconds))
            assert not any(task.done() for task in tasks), "one of the crowd has failed"

        def count(askers: int) -> list[float]:
            self.nft("; ".join(f"add rule inet t c udp {way} {port} counter" for port in ports for way in ("sport", "dport")))
            began = time.monotonic()
            asyncio.run(crowd(askers))
            rules = json.loads(subprocess.check_output(["nft", "--json", "list chain inet t c"]))["nftables"]
            return [it["rule"]["expr"][-1]["counter"]["packets"] / (time.monotonic() - began) for it in rules if "rule" in it]

        quiet, crowded = count(0), count(ASKERS_AT_EACH)
        self.note("barrier-crowd", quiet=quiet, crowded=crowded, passed_per_s=passed / float(seconds))
