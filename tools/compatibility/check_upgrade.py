#!/usr/bin/env python3
"""A chain that the last release has started is upgraded in turn under load, and then changes its committee: `check_upgrade.py OLD_PROGRAM`.

One validator, a follower and a payer keep the old program across the change. They must go on.
Today's program is the one named by $TIDEWATER, or else the debug build. Nothing here is timed.
"""

import itertools
import json
import re
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError

from anchor_steps import check_anchor_steps
from check_fixtures import PROGRAM
from folders import check_receipt, essence
from sandbox import (
    Sandbox,
    eventually,
    fetch,
    get,
    isolated,
    sandbox,
    wait_for_height,
    wait_until_healthy,
)

STAKES = (30, 30, 30, 10)
REPLACED, LAGGARD, NEWCOMER, NEW_KEY, FOLLOWER = 2, 3, 4, 5, 6
OLD, NEW = "./old-tidewater", "tidewater"
APIS = "127.0.0.1:8700,127.0.0.1:8701"


def withholding(box: Sandbox, node: int) -> str:
    """A copy of its config under which the chain changes its protocol only by hand. The old program would refuse it."""
    box.run(f"(echo withhold_upgrade = true; cat {node}.toml) > {node}-withholding.toml")
    return f"{node}-withholding.toml"


def start(box: Sandbox, program: str, node: int) -> None:
    config = withholding(box, node) if program == NEW and node != FOLLOWER else f"{node}.toml"
    command = f"follow --data-dir data-{node} --sources {APIS}" if node == FOLLOWER else f"run --config {config}"
    joining = f"{program} init --config {node}.toml; " * (node in (NEWCOMER, NEW_KEY))
    box.start(str(node), f"{joining}exec {program} {command} --api 127.0.0.1:{8700 + node}")


def wait_until_voting(node: int) -> None:
    eventually(f"node {node} to take part", lambda: get(node, "/v1/status")["phase"] in ("voting", "following"))
    wait_until_healthy(node)


def upgrade(box: Sandbox, node: int) -> None:
    box.stop(str(node))
    start(box, NEW, node)
    wait_until_voting(node)
    assert not fetch(node, "/v1/status")["lacks_log"], f"node {node} did not take its folder"


def prepare(box: Sandbox, program: str, node: int) -> None:
    box.run(f"{program} keygen validator {node}.key")
    box.run(f"{program} entry --key {node}.key --name test-{node} --address 127.0.0.1:{8600 + node} > {node}.json")
    settings = {"key": f"{node}.key", "data_dir": f"data-{node}", "sources": [f"http://{api}" for api in APIS.split(",")]}
    config = box.run(f"{program} config")
    for key, value in settings.items():
        config = re.sub(rf"(?m)^(# )?{key} = .*", f"{key} = {json.dumps(value)}", config)
    (box.folder / f"{node}.toml").write_text(config)


def launch(box: Sandbox) -> None:
    box.run(f"{OLD} keygen account shop.key; {OLD} keygen account payee.key; echo $({OLD} address shop.key),1000000000 > balances.csv")
    for node in range(len(STAKES)):
        prepare(box, OLD, node)
    entries = " ".join(f"{node}.json={stake}" for node, stake in enumerate(STAKES))
    box.run(f"{OLD} genesis --name test-keys-only --balances balances.csv --replay-window 16 {entries}")
    for node in range(len(STAKES)):
        box.run(f"{OLD} init --config {node}.toml")
        start(box, OLD, node)
    start(box, OLD, FOLLOWER)
    wait_until_healthy(*range(len(STAKES)), FOLLOWER)


def pay_until(box: Sandbox, program: str, first: int, over: threading.Event) -> dict[int, int]:
    """Pays one amount after another, and returns the exit status for each."""
    statuses = {}
    for amount in itertools.takewhile(lambda _: not over.wait(0.1), itertools.count(first)):
        statuses[amount] = pay(box, program, amount)
    return statuses


def pay(box: Sandbox, program: str, amount: int) -> int:
    order = f"--key shop.key --to $({NEW} address payee.key) --amount {amount} --receipt receipt-{amount}.json"
    return box.attempt(f"{program} transfer {order} --api {APIS} --timeout 8").returncode


def change_committee(box: Sandbox) -> int:
    """Returns the boundary's height, once the new committee is past it."""
    for node in (NEWCOMER, NEW_KEY):
        prepare(box, NEW, node)
        start(box, NEW, node)
    box.run(f"{NEW} propose --admit {NEWCOMER}.json=40 --replace test-{REPLACED}={NEW_KEY}.json --api {APIS} > proposal.json; mkdir approvals")
    for node in (0, 1, REPLACED, NEWCOMER, NEW_KEY):
        box.run(f"{NEW} approve proposal.json --key {node}.key --out approvals/{node}.json --yes --api {APIS}")
    boundary: int = json.loads(box.run(f"{NEW} enact proposal.json approvals --json --api {APIS}"))["boundary_height"]
    for node in (0, 1, NEWCOMER, NEW_KEY):
        wait_for_height(node, boundary + 1)
        wait_until_voting(node)
    return boundary


def is_unwell(node: int, boundary: int) -> bool:
    """Also checks the last block that this old node names."""
    status = get(node, "/v1/status")
    assert status["height"] <= boundary, f"old node {node} has gone past the boundary, to height {status['height']}"
    header = fetch(0, f"/v1/blocks/{status['height']}")["proof"]["header"]
    ends_on = (status["slot"], status["unix_ms"])
    assert ends_on == (header["slot"], header["time"]["unix_ms"]), f"old node {node} ends on a block that is not the chain's"
    return not status["healthy"]


def status_of_block(node: int, height: int) -> int | None:
    """`None` while the node is busy."""
    try:
        get(node, f"/v1/blocks/{height}")
    except HTTPError as error:
        return None if error.code == 429 else error.code
    return 200


def check_old_blocks(node: int, proven: int) -> None:
    """Its last blocks may be final only through the one with the change, which it cannot read. Only for those may it say 503."""
    last = fetch(node, "/v1/status")["height"]
    assert last >= proven, f"old node {node} has gone back from height {proven} to {last}"
    while last > proven and (status := eventually(f"old node {node} to answer", lambda: status_of_block(node, last))) != 200:  # noqa: B023
        assert status == 503, f"old node {node} answers {status} for its block at height {last}"
        last -= 1
    # A validator that fell far behind has leapt to a snapshot. Alone, it cannot rebuild the blocks before that.
    whole = re.search(r"(?m)^tidewater_first_whole_height (\d+)", fetch(node, "/metrics"))
    for height in range(min(last, max(1, int(whole[1]))) if whole else 1, last + 1):
        path = f"/v1/blocks/{height}"
        assert essence(fetch(node, path)) == essence(fetch(0, path)), f"old node {node} has another block at height {height}"


def check_old_nodes_go_on(boundary: int) -> None:
    for node in (LAGGARD, FOLLOWER):
        wait_for_height(node, boundary + 1)
        wait_until_voting(node)
        check_old_blocks(node, fetch(node, "/v1/status")["height"])


def check_payments(box: Sandbox, statuses: dict[int, int]) -> None:
    # Whatever is still under way has expired a replay window later.
    wait_for_height(0, tip := fetch(0, "/v1/status")["height"] + 16)
    blocks = {height: fetch(NEWCOMER, f"/v1/blocks/{height}")["transfers"] for height in range(1, tip + 1)}
    for amount, status in statuses.items():
        heights = [height for height, transfers in blocks.items() for it in transfers if int(it["payment"]["amount"]) == amount]
        assert len(heights) in {0: [1], 1: [0], 3: [0, 1]}[status], f"paying {amount} gave {status}, and it is at the heights {heights}"
        if status == 0:
            check_receipt(box, f"receipt-{amount}.json")
            box.run(f"{OLD} verify receipt-{amount}.json")


def check(box: Sandbox) -> None:
    launch(box)
    chain_id, over = fetch(0, "/v1/status")["chain_id"], threading.Event()
    amounts, statuses = itertools.count(1), dict[int, int]()

    def pay_once(program: str) -> int:
        return statuses.setdefault(amount := next(amounts), pay(box, program, amount))

    eventually("a payment before the upgrade", lambda: pay_once(OLD) == 0)
    with ThreadPoolExecutor() as pool:
        payers = [pool.submit(pay_until, box, program, first, over) for program, first in [(OLD, 10_000), (NEW, 20_000)]]
        try:
            for node in (0, 1, REPLACED):
                upgrade(box, node)
            answer = box.attempt(f"{OLD} confirm --config 0.toml")
            assert "no answer" not in answer.stderr and "vot" in answer.stdout + answer.stderr, f"the old `confirm` is not answered: {answer}"
            boundary = change_committee(box)
        finally:
            over.set()
        eventually("a payment in the new epoch", lambda: pay_once(NEW) == 0)
        # On a busy machine a transfer with so short a life may truly expire. `check_payments` judges every try.
        eventually("an old payer's payment in the new epoch", lambda: pay_once(OLD) == 0)
    check_old_nodes_go_on(boundary)
    box.run(f"{NEW} epochs --api {APIS}")
    check_payments(box, statuses | payers[0].result() | payers[1].result())

    for node in (LAGGARD, FOLLOWER):
        upgrade(box, node)
    for node in (0, 1, LAGGARD, NEWCOMER, NEW_KEY, FOLLOWER):
        wait_for_height(node, boundary + 1)
        assert fetch(node, "/v1/status")["chain_id"] == chain_id, f"node {node} has another chain id"


def main() -> None:
    if sys.argv[1:2] == ["--inside"]:
        with sandbox(PROGRAM, Path(sys.argv[2])) as box:
            check(box)
        with sandbox(PROGRAM, Path(sys.argv[2], "anchor")) as box:
            check_anchor_steps(box)
        return
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
        Path(folder, OLD).symlink_to(Path(sys.argv[1]).resolve(strict=True))
        sys.exit(isolated(__file__, "--inside", folder).wait())


if __name__ == "__main__":
    main()
