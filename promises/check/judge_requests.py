"""The judge's rules for payment requests and tags: D770, D772 and D773."""

import signal
from collections import Counter

from formats import fields, key_of
from judge import Judge
from record import Record, S


def is_faultless(r: Record, since: int, until: int) -> bool:
    """Whether every node ran and the network was whole, from ten seconds before."""
    troubles = r.disturbed + [span for spans in r.stopped.values() for span in spans]
    return not any(begins <= until and since - 10 * S <= ends for begins, ends in troubles)


def decide(j: Judge) -> None:
    r = j.r
    if not any("requests" in order for order in r.orders):
        return
    paid = [fields(transfer) for _, transfers in r.blocks for transfer in transfers]
    by_reference = Counter(reference.hex() for _, _, _, reference, _ in paid)
    by_tag = Counter((receiver, int.from_bytes(reference[:8], "big")) for _, receiver, _, reference, _ in paid)
    j.case("D770", any(sum(it["status"] == 0 for it in line["scans"]) > 1 for line in r.lines["scans"]), "no request was scanned twice and paid")
    for line in r.lines["scans"]:
        times = by_reference[line["reference"]]
        text = f"a request of {r.clock(line['sent_us'])} was paid {times} times"
        j.case("D770 B15", times <= 1, text)
        for it in line["scans"]:
            allowed = [0 if times else 1, 3] + [-signal.SIGKILL] * (it["client"] == "killed")
            j.case("D770 B15", it["status"] in allowed, f"{text}, and a scan by {it['client']} gave {it['status']}: {it['text']!r}")
            # Only a fault excuses a scan with no outcome.
            if it["status"] == 3 and is_faultless(r, *it["during_us"]):
                j.case("D770", False, f"{text}, and a scan by {it['client']} had no outcome though nothing had failed: {it['text']!r}")
            if it["status"] == 0:
                j.case("D772 B15", it["verified"] == [0, 1], f"{text}; `verify` gave {it['verified']} for it, and for an earlier one")
    j.case("D773", any(line["statuses"] == [0, 0] for line in r.lines["tagged"]), "no tag was paid twice")
    for line in r.lines["tagged"]:
        times, statuses = by_tag[key_of(line["receiver"]), line["tag"]], line["statuses"]
        is_true = set(statuses) <= {0, 1, 3} and statuses.count(0) <= times <= statuses.count(0) + statuses.count(3)
        j.case("D773 B15", is_true, f"equal payments to a tag gave {statuses} by {r.clock(line['at_us'])}, and {times} carry it")
