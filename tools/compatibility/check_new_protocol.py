#!/usr/bin/env python3
"""A chain of the last release is upgraded in turn under load, moves to the latest protocol, and loses nothing: `check_new_protocol.py OLD_PROGRAM`.

One validator, a follower and a payer keep the old program across the change. They must stop, say nothing false, and go on once upgraded.
Today's program is the one named by $TIDEWATER, or else the debug build. Nothing here is timed.
"""

import itertools
import json
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_fixtures import PROGRAM
from check_upgrade import (
    APIS,
    FOLLOWER,
    LAGGARD,
    NEW,
    OLD,
    STAKES,
    is_unwell,
    launch,
    pay,
    pay_until,
    upgrade,
)
from folders import check_receipt, essence
from sandbox import Sandbox, eventually, fetch, isolated, sandbox, wait_for_height

PROTOCOL = 3
NODES = (*range(len(STAKES)), FOLLOWER)
# A payout has so many lines, each of an amount that no single transfer has.
LINES, WAGE = 500, 999
ENACT = f"{NEW} enact proposal.json approvals --json --api {APIS}"


def pay_out_until(box: Sandbox, over: threading.Event) -> list[str]:
    """Makes one payout after another, each to its end, and returns the references of all their lines."""
    payee, paid = box.run(f"{NEW} address payee.key").strip(), list[str]()
    for number in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
        references = [f"wage {number}-{line}" for line in range(LINES)]
        (box.folder / f"{number}.csv").write_text("".join(f"{payee},{WAGE},{it}\n" for it in references))
        command = f"{NEW} pay {number}.csv --key shop.key --journal {number}.journal --api {APIS}"
        eventually("a payout's id", lambda: box.attempt(f"set -o pipefail; {command} --dry-run --json | jq -r .id > payout.id").returncode == 0)  # noqa: B023
        eventually("a payout to end", lambda: box.attempt(f"{command} --id $(cat payout.id)").returncode == 0)  # noqa: B023
        paid += references
    return paid


def propose(box: Sandbox, change: str) -> None:
    box.run(f"{NEW} propose {change} --api {APIS} > proposal.json; rm -rf approvals; mkdir approvals")
    for node in range(len(STAKES)):
        box.run(f"{NEW} approve proposal.json --key {node}.key --out approvals/{node}.json --yes --api {APIS}")


def enact(box: Sandbox, nodes: tuple[int, ...]) -> int:
    """Returns the boundary's height, once these nodes are past it."""
    boundary: int = json.loads(box.run(ENACT))["boundary_height"]
    for node in nodes:
        wait_for_height(node, boundary + 1)
    return boundary


def move_to_new_protocol(box: Sandbox) -> None:
    for node in (0, 1):
        upgrade(box, node)
    propose(box, f"--protocol {PROTOCOL}")
    early = box.attempt(ENACT)
    assert early.returncode == 1 and f"lacks protocol {PROTOCOL}" in early.stdout + early.stderr, f"40% would have stopped: {early}"
    upgrade(box, 2)
    eventually("a validator to have the history", lambda: not fetch(0, "/v1/status")["lacks_history"])
    boundary = enact(box, (0, 1, 2))

    eventually("the old validator to stop", box.running[str(LAGGARD)].poll)
    assert "later protocol" in box.log(str(LAGGARD)), "the old validator has stopped for another reason"
    follower = box.running[str(FOLLOWER)]
    eventually("the old follower to stop, or to say that it is unwell", lambda: follower.poll() or is_unwell(FOLLOWER, boundary))
    for node in (FOLLOWER, LAGGARD):
        upgrade(box, node)
        wait_for_height(node, boundary + 1)


def check_payments(box: Sandbox, statuses: dict[int, int], wages: list[str]) -> None:
    # Whatever is still under way has expired a replay window later.
    tip = fetch(0, "/v1/status")["height"] + 16
    for node in NODES:
        wait_for_height(node, tip)
    payments = []
    for height in range(1, tip + 1):
        first, *others = (essence(fetch(node, f"/v1/blocks/{height}")) for node in NODES)
        assert others == [first] * len(others), f"the nodes differ at height {height}"
        payments += [it["payment"] for it in first["transfers"]]
    found = [bytes.fromhex(it["reference"]).rstrip(b"\0").decode() for it in payments if int(it["amount"]) == WAGE]
    assert wages and sorted(found) == sorted(wages), "a payout's line was lost, or paid twice"
    counts = Counter(int(it["amount"]) for it in payments)
    for amount, status in statuses.items():
        assert counts[amount] in {0: [1], 1: [0], 3: [0, 1]}[status], f"paying {amount} gave {status}, and it was paid {counts[amount]} times"
        if status == 0:
            check_receipt(box, f"receipt-{amount}.json")
    payee = box.run(f"{NEW} address payee.key").strip()
    for node in NODES:
        balance = int(fetch(node, f"/v1/accounts/{payee}")["balance"])
        assert balance == sum(amount * count for amount, count in counts.items()), f"node {node} has another balance"
    print(f"{len(payments)} transfers in {tip} blocks, across the move to protocol {PROTOCOL}: none lost, and none repeated")


def check(box: Sandbox) -> None:
    launch(box)
    chain_id, over = fetch(0, "/v1/status")["chain_id"], threading.Event()
    amounts, statuses = itertools.count(1), dict[int, int]()

    def pay_once(program: str) -> int:
        return statuses.setdefault(amount := next(amounts), pay(box, program, amount))

    eventually("a payment before the upgrade", lambda: pay_once(OLD) == 0)
    with ThreadPoolExecutor() as pool:
        payers = [pool.submit(pay_until, box, program, first, over) for program, first in [(OLD, 10_000), (NEW, 20_000)]]
        payouts = pool.submit(pay_out_until, box, over)
        try:
            move_to_new_protocol(box)
            # This change is the first that the new protocol announces, over blocks that the old release has stored.
            propose(box, "--stake test-0=31")
            enact(box, NODES)
        finally:
            over.set()
    eventually("a payment under the new protocol", lambda: pay_once(NEW) == 0)
    assert pay_once(OLD) != 0, "the old payer took a receipt that it cannot verify"
    assert json.loads(box.run(f"{NEW} epochs --json --api {APIS}"))["epochs"][-1]["protocol"] == PROTOCOL, "the chain has another protocol"
    check_payments(box, statuses | payers[0].result() | payers[1].result(), payouts.result())
    assert all(fetch(node, "/v1/status")["chain_id"] == chain_id for node in NODES), "the chain's id has changed"


def main() -> None:
    if sys.argv[1:2] == ["--inside"]:
        with sandbox(PROGRAM, Path(sys.argv[2])) as box:
            return check(box)
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
        Path(folder, OLD).symlink_to(Path(sys.argv[1]).resolve(strict=True))
        sys.exit(isolated(__file__, "--inside", folder).wait())


if __name__ == "__main__":
    main()
