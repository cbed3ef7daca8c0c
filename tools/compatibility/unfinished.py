"""A merchant's work that a release left unfinished: a watch with its cursor, and a payout with its journal."""

import csv
import json
import re

from sandbox import Sandbox, eventually, fetch

# A block takes 250 of them, so the payout can be cut off in its middle.
AMOUNTS = range(1, 3001)
PAY = "tidewater pay wages.csv --key test-payer.key --journal wages.journal"
WATCH = "exec tidewater watch watched.csv --from 1 --cursor watch.cursor --api 127.0.0.1:8704 --json >> {}"


def ids(box: Sandbox, name: str) -> list[str]:
    """Leaves out a last line that is still being written."""
    return [json.loads(line)["id"] for line in (box.folder / name).read_text().split("\n")[:-1] if line]


def watch_until(box: Sandbox, output: str, count: int) -> None:
    (box.folder / output).touch()
    box.start("watch", WATCH.format(output))
    eventually(f"{count} watched payments", lambda: len(ids(box, output)) >= count)


def wages(box: Sandbox, query: str = "") -> int:
    return int(fetch(0, f"/v1/accounts/{box.run('tidewater address test-payee.key').strip()}{query}")["balance"])


def begin_watch(box: Sandbox) -> None:
    """Stops once the cursor has passed all that is paid so far."""
    box.run("tidewater address test-shop.key > watched.csv")
    watch_until(box, "watched.ndjson", len(ids(box, "paid.ndjson")))
    last = max(json.loads(it.read_text())["block"]["header"]["height"] for it in box.folder.glob("receipts/*.json"))
    eventually("the cursor", lambda: float(json.loads((box.folder / "watch.cursor").read_text())["next"]) >= last + 1)
    box.stop("watch")


def finish_watch(box: Sandbox) -> None:
    paid, before = ids(box, "paid.ndjson"), ids(box, "watched.ndjson")
    watch_until(box, "rest.ndjson", len(paid) - len(before))
    box.stop("watch")
    assert before and sorted(before + ids(box, "rest.ndjson")) == sorted(paid), "the watch did not go on from its cursor"


def begin_payout(box: Sandbox) -> None:
    """Returns when some lines have receipts, some are paid and have none, and the rest are unpaid."""
    payee = box.run("tidewater address test-payee.key").strip()
    (box.folder / "wages.csv").write_text("".join(f"{payee},{amount},{f'wage {amount}' * (amount % 2)}\n" for amount in AMOUNTS))
    box.run(f"{PAY} --dry-run --json | jq -r .id > wages.id")
    assert box.attempt(f"{PAY} --id $(cat wages.id) --timeout 2").returncode == 3, "the payout was not cut off"
    assert any(box.folder.glob("wages.journal/receipts/*")), "no line has a receipt"
    with_receipts = wages(box, "?min_height=0")
    eventually("more lines to be paid", lambda: wages(box, "?min_height=0") > with_receipts)


def ways_to_finish(box: Sandbox) -> tuple[str, str]:
    """The command that finishes the payout, and the one that repeats it. Release 0.2.0 gave it no id."""
    if (box.folder / "wages.id").exists():
        return (f"{PAY} --id $(cat wages.id)",) * 2
    old = box.attempt(PAY)
    option = re.search(r"--id [0-9a-f-]+", old.stderr)
    assert old.returncode == 3 and option, "the old command does not print the payout's id"
    named = f"{PAY} {option[0]}"
    doubt = box.attempt(named)
    assert doubt.returncode == 3 and "--claim-unmarked" in doubt.stderr, "it counts transfers that may be another payout's"
    return f"{named} --claim-unmarked", named


def finish_payout(box: Sandbox) -> None:
    assert 0 < wages(box) < sum(AMOUNTS), "the fixture's payout is not half done"
    for command in ways_to_finish(box):
        box.run(command)
        assert wages(box) == sum(AMOUNTS), "the payout did not pay each line once"
    with (box.folder / "wages.journal/results.csv").open(encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    assert [(int(row["amount"]), row["outcome"]) for row in rows] == [(amount, "paid") for amount in AMOUNTS], "a line is not called paid"
    receipts = {name: (box.folder / "wages.journal" / name).read_text().splitlines() for name in {row["receipt_file"] for row in rows}}
    for row in rows:
        receipt = json.loads(receipts[row["receipt_file"]][int(row["receipt_line"]) - 1])
        assert str(receipt["transfer"]["payment"]["amount"]) == row["amount"], f"line {row['line']} has another's receipt"
