"""The judge's rules for payouts and watching: D66 to D70."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import takewhile
from typing import Any

from formats import address, fields, key_of
from judge import Judge
from record import NEVER


def decide(j: Judge) -> None:
    for payout in j.r.lines["payout"]:
        paid_once(j, payout)
    if j.r.lines["payout"]:  # A program that refused every file would keep the other rules.
        j.case("D67", any(run["status"] == 0 for run in j.r.lines["payout-run"]), "no payout was finished")
    for watchlist in j.r.lines["watchlist"]:
        delivered_in_order(j, watchlist)


def paid_once(j: Judge, payout: dict[str, Any]) -> None:
    r, name = j.r, f"the payout of {j.r.clock(payout['at_us'])}"
    # Its receiver gets nothing else, but the least balance that opened its account.
    transfers = [(height, r.blocks[height - 1][1][index]) for height, index in j.statements[key_of(payout["receiver"])]]
    chain = {j.g.transfer_id(transfer): (fields(transfer)[2], height) for height, transfer in transfers if fields(transfer)[2] != j.g.least}
    owed, paid = Counter(payout["amounts"]), Counter(amount for amount, _ in chain.values())
    j.case("D66 B15", paid <= owed, f"{name} paid {(paid - owed).total()} lines too many")
    runs = [run for run in r.lines["payout-run"] if run["receiver"] == payout["receiver"]]
    # Until a dry run has given the payout its id, status 1 speaks only of what has been paid so far.
    dry_runs = len(list(takewhile(lambda run: run.get("is_dry"), runs)))
    for place, run in enumerate(runs):
        status, rows, text = run["status"], run["rows"], f"{name} gave {run['status']} at {r.clock(run['at_us'])}"
        claimed = {id: (amount, height) for amount, outcome, id, height in rows or [] if outcome == "paid"}
        so_far = Counter(amount for amount, height in chain.values() if height <= run["height"])
        is_true = {0: paid == owed and (rows is None or claimed == chain), 1: not (so_far if place < dry_runs else paid)}.get(status, status in (3, -9))
        j.case("D66 B15", is_true, f"{text}, and {paid.total()} of {owed.total()} lines are paid: {run['text']!r}")
        if rows:
            possible = Counter(amount for amount, outcome, _, _ in rows if outcome != "unpaid")
            is_whole = Counter(row[0] for row in rows) == owed
            j.case("D68 B15", is_whole and claimed.items() <= chain.items() and so_far <= possible, f"{text}, and its results are not the chain's")
    ended = next((run for run in runs if run["is_last"]), None)
    j.case("D67", ended is not None, f"{name} was not finished after {r.calm(payout['at_us'], NEVER):.0f} s of calm")


def delivered_in_order(j: Judge, watchlist: dict[str, Any]) -> None:
    r, way, watched = j.r, watchlist["way"], set(map(key_of, watchlist["addresses"]))
    owed = sorted({place for key in watched for place in j.statements[key]})
    # How many of them were taken, with no gap; and where each run must go on.
    taken, resumes = 0, defaultdict[int, int | None](lambda: None)
    for line in (line for line in r.lines["delivery"] if line["way"] == way and line["payments"]):
        text = f"run {line['run']} of the watcher's {way}, at {r.clock(line['at_us'])}"
        places = [tuple(map(int, payment["position"].split("."))) for payment in line["payments"]]
        first = bisect_left(owed, places[0])
        j.case("D69 B15", first <= taken and places == owed[first : first + len(places)], f"{text}: a gap or disorder from {places[0]}")
        j.case("D69 B15", all(map(lambda *pair: is_true(j, watched, *pair), line["payments"], places)), f"{text}: a payment that is not the chain's")
        if way == "webhook":
            j.case("D70", line["is_signed"], f"{text}: a wrong signature")
            j.case("D70", resumes[line["run"]] is None or first <= (resumes[line["run"]] or 0), f"{text}: it passed a message that was not taken")
        resumes[line["run"]] = first + len(places) * line["is_taken"]
        taken = max(taken, resumes[line["run"]] or 0)
    waited = r.calm(j.final.reaches(j.slots[owed[taken][0]]), NEVER) if taken < len(owed) else 0
    j.case("D69", taken > 0 and waited < 20, f"the watcher's {way} lacks {len(owed) - taken} payments, the first for {waited:.0f} s of calm", waited)


def is_true(j: Judge, watched: set[bytes], payment: dict[str, Any], place: tuple[int, ...]) -> bool:
    if j.places.get(payment["id"]) != place:
        return False
    sender, receiver, amount, _, _ = fields(j.r.blocks[place[0] - 1][1][place[1]])
    true = {"sender": address(sender), "receiver": address(receiver), "amount": str(amount), "block": j.hashes[place[0]]}
    return bool((true | {"incoming": receiver in watched, "outgoing": sender in watched}).items() <= payment.items())
