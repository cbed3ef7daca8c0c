"""The judge's rules for saved snapshots: D760 to D762."""

from formats import key_of
from judge import Judge
from record import Rising

# What may be in the folder afterwards. After a signal it is either the file or nothing.
LEFT: dict[str, list[list[str]]] = {"saved": [["books.bin"]], "failed": [[]], "replaced": [], "crashed": []}


def decide(j: Judge) -> None:
    if not any("close-books" in order for order in j.r.orders):
        return
    given = Rising(point for points in j.given.values() for point in points)
    lines = j.r.lines["books"]
    j.case("D760 B15", any(line.get("status") == 0 for line in lines), "no snapshot was saved and checked")
    for line in lines:
        outcome, left = line["outcome"], line["left"]
        text = f"a snapshot at {j.r.clock(line['at_us'])} through {line['apis']}"
        allowed = LEFT.get(outcome, [[], ["books.bin"]])
        j.case("D762", outcome == "SIGKILL" or left in allowed, f"{text}: {outcome}, and it left {left}")
        if "books" not in line:
            continue
        books = line["books"]
        j.case("D760 D762 B15", line["status"] == 0, f"{text} does not verify: {books}")
        j.case("D761 B15", line["spoilt_status"] == 1, f"{text} is spoilt, and `verify` gave {line['spoilt_status']}")
        if line["status"] != 0:
            continue
        # The audit came after it was saved.
        j.case("D760 B15", (height := books["height"]) <= j.tip, f"{text} is of height {height}, and the chain ends at {j.tip}")
        if height <= j.tip:
            j.case("D760 B15", height >= given.at(line["sent_us"]), f"{text} is of height {height}, and lacks an earlier receipt")
            totals = int(books["supply"]), books["accounts"]
            j.case("D760 B15", totals == (j.supplies[height], j.accounts[height]), f"{text} has a wrong supply or count: {totals}")
            for it in books["balances"]:
                j.case("D760 B15", int(it["balance"]) == j.balance(key_of(it["address"]), height), f"{text} has a wrong balance: {it}")
