#!/usr/bin/env python3
"""Runs a real HAProxy with ops/haproxy.cfg before a devnet. Only its addresses and its certificate are changed.

Most tests use a copy whose periods of ten seconds last an hour, for a busy machine takes longer to reach a limit.
Each test's clients come from addresses of their own, in 127.0.0.0/8.
"""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import time
import unittest
import warnings
from pathlib import Path

from scratch_devnet import PROGRAM, PROJECT, devnet, eventually, free_ports, get, running, wait_until_healthy

# As docs/guide/proxy.md gives them. The rates are for ten seconds.
CONNECTIONS, NEW_CONNECTIONS, REQUESTS, BLOCK_READERS, EXCERPT_READERS = 128, 500, 2000, 16, 8
ADDRESSES = (f"127.0.1.{host}" for host in range(1, 255))
# The proxy's own address, by which its connections to the validator are told from the devnet's.
BEHIND = "127.0.2.1"
# Unlike /health, which fails for a moment after a pause.
ALWAYS_SERVED = "/v1/genesis"


def has_ipv6():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


def setUpModule():
    global chain, folder, validator, port, trust
    stack = contextlib.ExitStack()
    unittest.addModuleCleanup(stack.close)
    chain = stack.enter_context(devnet())
    folder, validator = Path(chain["dir"]), chain["apis"][0]
    wait_until_healthy(validator)

    certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out trusted.pem"
    names = "-subj /CN=proxy -addext subjectAltName=IP:127.0.0.1,IP:::1 -addext basicConstraints=CA:FALSE"
    subprocess.run(f"{certify} {names}".split(), cwd=folder, check=True, capture_output=True)
    (folder / "tidewater.pem").write_text((folder / "trusted.pem").read_text() + (folder / "key.pem").read_text())
    trust = ssl.create_default_context(cafile=folder / "trusted.pem")

    hourly = {
        "conn_rate(10s),http_req_rate(10s)": "conn_rate(1h),http_req_rate(1h)",
        "expire 30s store conn_cur,": "expire 1h store conn_cur,",
        "timeout http-request 10s": "timeout http-request 1h",
    }
    port = stack.enter_context(haproxy("hourly", hourly))


@contextlib.contextmanager
def haproxy(name, changes):
    """Gives its port. It takes commands at `NAME.sock`."""
    config, its_port = (PROJECT / "ops/haproxy.cfg").read_text(), free_ports()
    for ours, here in {
        "bind 0.0.0.0:443": f"bind 127.0.0.1:{its_port}",
        "bind [::]:443": f"bind [::1]:{its_port}" if has_ipv6() else "#",
        "/etc/haproxy/tidewater.pem": str(folder / "tidewater.pem"),
        "127.0.0.1:8700": f"{validator.removeprefix('http://')} source {BEHIND}",
        **changes,
    }.items():
        assert ours in config, ours
        config = config.replace(ours, here)
    settings = ["global", "log /dev/null local0", "maxconn 1000", "nbthread 2", f"stats socket {folder / name}.sock"]
    (folder / f"{name}.cfg").write_text("\n    ".join(settings) + f"\n{config}")
    with running(["haproxy", "-q", "-db", "-f", folder / f"{name}.cfg"]):
        eventually("the proxy", lambda: socket.create_connection(("127.0.0.1", its_port)).close() is None)
        yield its_port


def table_of(name):
    """What that proxy counts for each address."""
    with socket.socket(socket.AF_UNIX) as commands:
        commands.connect(f"{folder / name}.sock")
        commands.sendall(b"show table tidewater\n")
        return commands.makefile().read()


def count_of(address: str, counter: str, name: str = "hourly") -> int:
    """An address that has expired from the table counts nothing."""
    found = re.search(rf"{re.escape(address)} .*\b{counter}\S*=(\d+)", table_of(name))
    return int(found[1]) if found else 0


def ask(connection, path=ALWAYS_SERVED):
    connection.request("GET", path)
    answer = connection.getresponse()
    answer.body = answer.read()
    return answer


def connections_behind():
    """The source ports of the connections that the proxy has open to the validator."""
    source = f"{int.from_bytes(socket.inet_aton(BEHIND), sys.byteorder):08X}:"
    target, established = f":{int(validator.rsplit(':')[-1]):04X}", "01"
    sockets = [line.split()[1:4] for line in Path("/proc/net/tcp").read_text().splitlines()]
    return {ours for ours, theirs, state in sockets if ours.startswith(source) and theirs.endswith(target) and state == established}


def has_stopped(pid):
    """Until every thread has, it may still answer."""
    return all(stat.read_text().rpartition(") ")[2].startswith("T") for stat in Path(f"/proc/{pid}/task").glob("*/stat"))


class Proxy(unittest.TestCase):
    def setUp(self):
        self.address = next(ADDRESSES)

    def connect(self, address=None, host="127.0.0.1", context=None):
        source = (address or self.address, 0)
        connection = http.client.HTTPSConnection(host, port, context=context or trust, source_address=source, timeout=30)
        self.addCleanup(connection.close)
        connection.connect()
        return connection

    def assert_others_are_served(self, path=ALWAYS_SERVED):
        self.assertEqual(ask(self.connect(next(ADDRESSES)), path).status, 200)

    def assert_busy(self, answer):
        self.assertEqual((answer.status, json.loads(answer.body)["code"]), (429, "busy"))
        self.assertIn("proxy", json.loads(answer.body)["detail"])
        self.assertEqual((answer.headers["retry-after"], answer.headers["access-control-allow-origin"]), ("1", "*"))

    def tidewater(self, *arguments):
        trusting = os.environ | {"SSL_CERT_FILE": "trusted.pem"}
        return {"args": [PROGRAM, *arguments], "cwd": folder, "env": trusting, "text": True}

    def test_the_program_pays_over_tls_and_a_follower_follows(self):
        proxy, follower = f"https://127.0.0.1:{port}", f"127.0.0.1:{free_ports()}"
        follow = self.tidewater("follow", "--sources", proxy, "--data-dir", "second", "--api", follower, "--log", "error")
        with running(follow.pop("args"), **follow):
            bob = subprocess.check_output(**self.tidewater("address", "bob.key")).strip()
            pay = ["transfer", "--json", "--key", "alice.key", "--to", bob, "--amount", "7", "--api", proxy]
            paid = json.loads(subprocess.check_output(**self.tidewater(*pay)))
            eventually("the follower", lambda: b'"final"' in get(f"http://{follower}/v1/transfers/{paid['id']}"))

    def test_health_is_passed_on(self):
        def health():
            with contextlib.closing(self.connect()) as connection:
                answer = ask(connection, "/health")
            # After a pause the validator itself refuses for a moment. The proxy's own refusals are not JSON, or name it.
            self.assertIn(answer.status, (200, 429, 503))
            self.assertNotIn("proxy", json.loads(answer.body).get("detail", ""))
            return answer.status == 200 and json.loads(answer.body)

        self.assertEqual(eventually("a healthy validator", health)["phase"], "voting")

    def test_rates_count_over_ten_seconds_and_a_request_has_as_long_to_arrive(self):
        """A slow machine can only make the refusal later. No other timeout is left that could bring it."""
        with haproxy("exact", {"timeout client 75s": "timeout client 1h"}) as exact:
            began = time.monotonic()
            plain = socket.create_connection(("127.0.0.1", exact), timeout=300, source_address=(self.address, 0))
            with trust.wrap_socket(plain, server_hostname="127.0.0.1") as wire:
                wire.sendall(b"GET /health HTTP/1.1\r\n")
                self.assertRegex(table_of("exact"), rf"{self.address} .* conn_rate\(10000\)=.* http_req_rate\(10000\)=")
                self.assertEqual(wire.recv(12), b"HTTP/1.1 408")
            # The proxy reads its clock only as it wakes.
            self.assertGreater(time.monotonic() - began, 9)
            self.assertLess(time.monotonic() - began, 30)

    def test_a_stream_answers_each_line_before_the_next_is_sent(self):
        connection = self.connect()
        connection.putrequest("POST", "/v1/transfers/stream")
        connection.putheader("Transfer-Encoding", "chunked")
        connection.endheaders()
        wire, answers = connection.sock, map(json.loads, connection.getresponse())
        transfer = json.dumps(chain["receipt"]["transfer"])
        for line, kind in [("nonsense", "rejected"), (transfer, "final")] * 2:
            wire.sendall(f"{len(line) + 1:x}\r\n{line}\n\r\n".encode())
            news = (answer for _, answer in zip(range(100), answers) if answer["type"] not in ("heartbeat", "block"))
            self.assertEqual(next(news, {}).get("type"), kind)

    def test_old_tls_plain_http_and_http_2_are_not_spoken(self):
        old = ssl.create_default_context(cafile=folder / "trusted.pem")
        old.set_ciphers("ALL:@SECLEVEL=0")
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            old.minimum_version, old.maximum_version = ssl.TLSVersion.TLSv1, ssl.TLSVersion.TLSv1_1
        self.assertRaisesRegex(ssl.SSLError, "PROTOCOL_VERSION", self.connect, context=old)
        self.assertRaises((OSError, http.client.HTTPException), get, f"http://127.0.0.1:{port}/health")
        eager = ssl.create_default_context(cafile=folder / "trusted.pem")
        eager.set_alpn_protocols(["h2", "http/1.1"])
        self.assertEqual(self.connect(context=eager).sock.selected_alpn_protocol(), "http/1.1")

    def test_nor_is_http_2_when_a_client_begins_it_unasked(self):
        wire = self.connect().sock
        wire.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
        self.assertEqual(wire.recv(12), b"HTTP/1.1 400")

    @unittest.skipUnless(has_ipv6(), "this machine has no IPv6")
    def test_ipv6_is_served(self):
        self.assertEqual(ask(self.connect("::1", host="::1")).status, 200)

    def test_metrics_are_private_however_they_are_asked_for(self):
        for path in ["/metrics", "/metrics?", "//metrics", "/%6detrics", "/./metrics", "https://127.0.0.1/metrics"]:
            self.assertIn(ask(self.connect(), path).status, (403, 404), path)

    def test_an_event_source_outlasts_a_restart_of_the_node(self):
        """It asks again only after a 200 with its own type. A blank line would clear its place."""
        stopped = self.enterContext(socket.socket())
        stopped.bind(("127.0.0.1", 0))
        down = {validator.removeprefix("http://"): f"127.0.0.1:{stopped.getsockname()[1]}"}
        for changes, refusal in [(down, 503), ({"sc0_http_req_rate gt 2000": "sc0_http_req_rate gt 0"}, 429)]:
            with haproxy("orphan", changes) as orphan:
                for kind, status in [("text/event-stream", 200), ("application/x-ndjson", refusal)]:
                    connection = http.client.HTTPSConnection("127.0.0.1", orphan, context=trust, timeout=300)
                    self.addCleanup(connection.close)
                    connection.request("GET", f"/v1/watchlists/{'00' * 32}/transfers/stream?from=1", headers={"accept": kind})
                    answer = connection.getresponse()
                    self.assertEqual(answer.status, status)
                    if status == 200:
                        self.assertEqual([answer.getheader(it) for it in ("content-type", "access-control-allow-origin")], [kind, "*"])
                        self.assertNotRegex(answer.read().decode(), r"(?m)^(data|id|\r?\n)")

    def test_an_address_has_only_so_many_connections(self):
        held = [self.connect() for _ in range(CONNECTIONS)]
        self.assertRaises(OSError, self.connect)
        self.assert_others_are_served()
        held[0].close()
        self.assertEqual(ask(eventually("a place", self.connect)).status, 200)

    def test_an_address_connects_only_so_often(self):
        def is_taken():
            with contextlib.suppress(OSError), contextlib.closing(self.connect()):
                return True
            return False

        taken = next((count for count in range(10 * NEW_CONNECTIONS) if not is_taken()), None)
        self.assertEqual(taken, NEW_CONNECTIONS)
        self.assert_others_are_served()
        self.assertFalse(any(is_taken() for _ in range(10)))
        self.assertEqual(count_of(self.address, "conn_rate"), NEW_CONNECTIONS, "its retries keep it shut out")

    def test_a_wait_that_its_client_has_given_up_does_not_count_against_the_address(self):
        """The node opens a stream and stays silent, as in a stall. No timeout is left that could end it."""
        node = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        node.settimeout(300)
        changes = {validator.removeprefix("http://"): f"127.0.0.1:{node.getsockname()[1]}"}
        changes |= {f"timeout {it}": f"timeout {it.split()[0]} 1h" for it in ("client 75s", "server 75s", "http-request 10s")}
        with haproxy("patient", changes) as patient:
            plain = socket.create_connection(("127.0.0.1", patient), timeout=300, source_address=(self.address, 0))
            with trust.wrap_socket(plain, server_hostname="127.0.0.1") as wire:
                wire.sendall(b"GET /v1/blocks?from=9&transfers=false HTTP/1.1\r\nhost: node\r\n\r\n")
                behind = self.enterContext(node.accept()[0])
                behind.recv(4096)
                behind.sendall(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n")
                self.assertEqual((wire.recv(4096)[:12], count_of(self.address, "conn_cur", "patient")), (b"HTTP/1.1 200", 1))
            eventually("its place to be free", lambda: count_of(self.address, "conn_cur", "patient") == 0)

    def test_an_address_asks_only_so_often_over_all_its_connections(self):
        connections = [self.connect() for _ in range(16)]
        for served in range(0, 10 * REQUESTS, len(connections)):
            for connection in connections:
                connection.request("GET", "/v1/none")
            answers = [connection.getresponse() for connection in connections]
            for answer in answers:
                answer.body = answer.read()
            if refusals := [answer for answer in answers if answer.status != 404]:
                break
        self.assertTrue(refusals)
        self.assert_busy(refusals[0])
        self.assertEqual(served, REQUESTS)
        self.assert_others_are_served()

    def test_an_address_reads_only_so_many_blocks_at_once(self):
        readers = [self.connect() for _ in range(BLOCK_READERS)]
        for reader in readers:
            reader.request("GET", "/v1/blocks?from=1")
        streams = [reader.getresponse() for reader in readers]
        self.assertEqual({stream.status for stream in streams}, {200})
        self.assert_busy(ask(self.connect(), "/v1/blocks/1"))
        self.assert_busy(ask(self.connect(), "/v1/snapshots/1/0"))
        self.assertEqual(ask(self.connect(), "/v1/blocks/1?transfers=false").status, 200)
        for disguise in ["?transfers=false&transfers=true", "?x=;transfers=false", "?transfers=false;", "#?transfers=false"]:
            self.assertIn(ask(self.connect(), f"/v1/blocks/1{disguise}").status, (400, 429), disguise)
        self.assert_others_are_served("/v1/blocks/1")

    def test_an_address_reads_only_so_many_proofs_of_expiry_at_once(self):
        path = f"/v1/transfers/{'00' * 32}/excerpts?expires=1"
        eventually("earlier clients to be gone", lambda: not connections_behind())
        readers, late = [self.connect() for _ in range(EXCERPT_READERS)], self.connect()
        os.kill(chain["pids"][0], signal.SIGSTOP)
        try:
            eventually("the validator to stop", lambda: has_stopped(chain["pids"][0]))
            for reader in readers:
                reader.request("GET", path)
            eventually("them to be passed on", lambda: len(connections_behind()) == len(readers))
            self.assert_busy(ask(late, path))
            readers += [self.connect(next(ADDRESSES))]
            readers[-1].request("GET", path)
        finally:
            os.kill(chain["pids"][0], signal.SIGCONT)
        self.assertEqual({reader.getresponse().status for reader in readers}, {200})

    def test_each_client_has_one_connection_to_the_validator_and_shares_it_with_nobody(self):
        """The validator's turns, seats and credit are by connection, so they are then still by client."""
        eventually("earlier clients to be gone", lambda: not connections_behind())
        clients, seen = [self.connect(next(ADDRESSES)) for _ in range(40)], set()
        for _ in range(3):
            self.assertEqual({ask(client).status for client in clients}, {200})
            seen |= connections_behind()
        self.assertEqual(len(seen), len(clients))
        for client in clients:
            client.close()
        eventually("them to close with their clients", lambda: not connections_behind())


if __name__ == "__main__":
    unittest.main()
