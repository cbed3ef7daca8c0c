#!/usr/bin/env python3
"""Every operator of a chain of the last release upgrades at the same moment, under load, and the chain takes the latest protocol by itself.

Each runs one command: `tidewater await-restart`, and then the restart. Nobody proposes, approves or enacts. A shop pays all the while, and the
wait for each receipt is timed, from the start of `tidewater transfer` to its end. Today's program is the one named by $TIDEWATER. Use release builds.
"""

import argparse
import itertools
import json
import math
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from check_fixtures import PROGRAM
from sandbox import (
    Sandbox,
    eventually,
    fetch,
    isolated,
    sandbox,
    wait_for_height,
    wait_until_healthy,
)

PROTOCOL = 3
OLD, NEW = "./old-tidewater", "tidewater"
# The upgrade then waits 128 blocks, and takes effect as many later.
REPLAY_WINDOW = 32
PAYOUT_S = 4
BALANCE = 10**9


class Payment(NamedTuple):
    began: float
    wait_ms: float
    is_paid: bool


def apis(nodes: list[int]) -> str:
    return ",".join(f"127.0.0.1:{8700 + node}" for node in nodes)


def start(box: Sandbox, program: str, node: int) -> None:
    box.start(str(node), f"exec {program} run --config {node}.toml")


def launch(box: Sandbox, count: int) -> None:
    for name in ("shop", "employer", "payee", "worker"):
        box.run(f"{OLD} keygen account {name}.key; echo $({OLD} address {name}.key),{BALANCE} >> balances.csv")
    for node in range(count):
        box.run(f"{OLD} keygen validator {node}.key; {OLD} entry --key {node}.key --name test-{node} --address 127.0.0.1:{8600 + node} > {node}.json")
        (box.folder / f"{node}.toml").write_text(f"key = '{node}.key'\ndata_dir = 'data-{node}'\napi = '{apis([node])}'\nworkers = 1\n")
    entries = " ".join(f"{node}.json=1" for node in range(count))
    box.run(f"{OLD} genesis --name test-keys-only --balances balances.csv --replay-window {REPLAY_WINDOW} {entries}")
    for node in range(count):
        box.run(f"{OLD} init --config {node}.toml")
    for node in range(count):
        start(box, OLD, node)
    wait_until_healthy(*range(count))


def upgrade(box: Sandbox, node: int) -> None:
    command = [NEW, "await-restart", "--api", apis([node])]
    subprocess.run(command, cwd=box.folder, env=box.env, capture_output=True, check=True)
    box.stop(str(node))
    start(box, NEW, node)


def pay_until(box: Sandbox, count: int, per_s: float, over: threading.Event) -> list[Payment]:
    """No payment waits for an earlier one. Each has its own amount, and asks three validators in turn."""
    payee = box.run(f"{NEW} address payee.key").strip()

    def pay(amount: int) -> Payment:
        nodes, began = random.Random(amount).sample(range(count), 3), time.monotonic()
        done = box.attempt(f"exec {NEW} transfer --key shop.key --to {payee} --amount {amount} --receipt receipt-{amount}.json --api {apis(nodes)}")
        return Payment(began, (time.monotonic() - began) * 1000, done.returncode == 0)

    with ThreadPoolExecutor(256) as pool:
        payments = [pool.submit(pay, amount) for amount in itertools.takewhile(lambda _: not over.wait(1 / per_s), itertools.count(1))]
    return [it.result() for it in payments]


def pay_out_until(box: Sandbox, count: int, per_s: int, over: threading.Event) -> int:
    """Makes payouts of one unit a line, and returns how many lines they had."""
    worker, lines = box.run(f"{NEW} address worker.key").strip(), 0
    for number in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
        due = time.monotonic() + PAYOUT_S
        (box.folder / "wages.csv").write_text("".join(f"{worker},1,{number}-{line}\n" for line in range(per_s * PAYOUT_S)))
        command = f"{NEW} pay wages.csv --key employer.key --journal {number}.journal --api {apis(random.Random(number).sample(range(count), 3))}"
        eventually("a payout's id", lambda: box.attempt(f"set -o pipefail; {command} --dry-run --json | jq -r .id > payout.id").returncode == 0)  # noqa: B023
        eventually("a payout to end", lambda: box.attempt(f"{command} --id $(cat payout.id)").returncode == 0)  # noqa: B023
        box.run(f"rm -rf {number}.journal* wages*")
        lines += per_s * PAYOUT_S
        over.wait(due - time.monotonic())
    return lines


def roll(box: Sandbox, count: int) -> dict[str, tuple[float, int]]:
    """Returns when each phase ended, and at which height."""
    ends = {}

    def end(phase: str) -> None:
        ends[phase] = (time.monotonic(), fetch(0, "/v1/status")["height"])

    wait_for_height(0, fetch(0, "/v1/status")["height"] + 50)
    end("before")
    with ThreadPoolExecutor(count) as operators:
        list(operators.map(lambda node: upgrade(box, node), range(count)))
    wait_until_healthy(*range(count))
    end("restarts")
    boundary = eventually("the upgrade to be enacted", lambda: fetch(0, "/v1/status")["boundary_height"])
    for node in range(count):
        wait_for_height(node, boundary + 50)
    end("switch")
    return ends


def report(payments: list[Payment], ends: dict[str, tuple[float, int]]) -> float:
    """Returns the worst phase's p99."""
    since, last, worst = 0.0, {"height": 0, "slot": 0}, 0.0
    for phase, (until, height) in ends.items():
        waits = sorted(it.wait_ms if it.is_paid else math.inf for it in payments if since <= it.began < until)
        p50, p99 = (waits[math.ceil(len(waits) * share) - 1] for share in (0.5, 0.99))
        header = fetch(0, f"/v1/blocks/{height}?transfers=false")["proof"]["header"]
        # Slots begin anew with an epoch.
        skipped = header["slot"] - last["slot"] - (height - last["height"]) if phase == "restarts" else None
        figures = {"phase": phase, "blocks": height - last["height"], "skipped_slots": skipped, "payments": len(waits)}
        print(json.dumps(figures | {"p50_ms": round(p50, 0), "p99_ms": round(p99, 0), "max_ms": round(waits[-1], 0)}))
        since, last, worst = until, header, max(worst, p99)
    return worst


def check(box: Sandbox, options: argparse.Namespace) -> None:
    count, over = options.validators, threading.Event()
    launch(box, count)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        paying: Future[list[Payment]] = pool.submit(pay_until, box, count, options.payments, over)
        payouts = pool.submit(pay_out_until, box, count, options.load, over)
        try:
            ends = roll(box, count)
        finally:
            over.set()
    payments, wages = paying.result(), payouts.result()
    print(f"{count} validators, and {(wages + len(payments)) / (time.monotonic() - began):.0f} transfers a second")
    worst = report(payments, ends)
    epochs = json.loads(box.run(f"{NEW} epochs --json"))["epochs"]
    assert [it["protocol"] for it in epochs] == [PROTOCOL - 1, PROTOCOL], f"the chain has these epochs: {epochs}"
    assert all(it.is_paid for it in payments), f"some payments have failed: {Counter(it.is_paid for it in payments)}"
    for name, due in [("payee", sum(range(len(payments) + 1))), ("worker", wages)]:
        address = box.run(f"{NEW} address {name}.key").strip()
        assert {int(fetch(node, f"/v1/accounts/{address}")["balance"]) for node in range(count)} == {BALANCE + due}, f"the {name} was not paid exactly once"
    assert worst <= options.p99_ms, f"a phase had a p99 of {worst:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("--validators", type=int, choices=range(10, 101), metavar="10..100", default=100)
    parser.add_argument("--load", type=int, default=1000, help="transfers a second in payouts")
    parser.add_argument("--payments", type=float, default=5, help="timed payments a second")
    parser.add_argument("--p99-ms", type=float, default=1400, help="the limit for each phase")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.load < 1 or options.payments <= 0:
        parser.error("--load and --payments must be above 0")
    old = options.old_program.resolve(strict=True)
    if not options.inside:
        sys.exit(isolated(__file__, *sys.argv[1:], "--inside").wait())
    # In memory, for a hundred validators' syncs would share one disk.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, sandbox(PROGRAM, Path(folder)) as box:
        (box.folder / OLD).symlink_to(old)
        check(box, options)


if __name__ == "__main__":
    main()
