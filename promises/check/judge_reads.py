"""The judge's rules for reads that must be up to date: D52 to D58, and D75 to D77."""

import re
from itertools import groupby, pairwise

from formats import key_of
from judge import Judge
from record import NEVER, Rising, S


def decide(j: Judge) -> None:
    # The highest block that some client has been told is final, by when.
    known = Rising(point for points in j.said.values() for point in points)
    barriers(j, known)
    min_heights(j)
    clients(j, known)
    returns(j, known)
    barriers_pass(j)
    plain_reads(j, known)
    for q in j.requests:
        if "cache" in q and j.r.is_upgraded(q["validator"], q["sent_us"]):
            j.case("D54", q["cache"] == "no-store", f"{q['status']} to {q['path'][:40]} has Cache-Control: {q['cache']}")


def barriers(j: Judge, known: Rising) -> None:
    for q in (q for q in j.requests if q["status"] == 200):
        node, at = q["validator"], q["at_us"]
        if q["path"] == "/v1/barrier":
            height, floor = q["body"]["height"], known.at(q["sent_us"])
            j.answer("D52", node, at, height >= floor, f"a barrier at height {height}, after {floor} was final")
        elif "barrier" in q and j.r.ran(node, q["barrier_us"] - S, at):
            j.answer("D52", node, at, q["body"]["height"] >= q["barrier"], f"a balance of height {q['body']['height']}, after its barrier at {q['barrier']}")


def min_heights(j: Judge) -> None:
    # The greatest height that each answer can be from.
    heights = {id(q): height for q, height, _ in j.bounds}
    for q in j.requests:
        if (asked := re.search(r"min_height=(\d+)", q["path"])) and j.r.is_upgraded(q["validator"], q["sent_us"]) and q["status"] in (200, 400, 404):
            body, height = q["body"], heights.get(id(q), j.tip if q["at_us"] < j.r.end - 5 * S else NEVER)
            if "snapshot" in body:
                height = body["snapshot"]["manifest"]["header"]["height"]
            elif body.get("more") is False:
                height = int(body["next"].split(".")[0]) - 1
            holds = q["status"] != 400 and height >= int(asked[1])
            j.answer("D53", q["validator"], q["at_us"], holds, f"{q['path'][:14]} with {asked[0]} gave {q['status']}, from height {height} or lower")


def clients(j: Judge, known: Rising) -> None:
    for line in j.r.lines["read"]:
        height, floor = line["height"], line.get("proven") or known.at(line["sent_us"])
        promises, text = "D56 B15" if "proven" in line else "D55 B15", f"{line['by']} at {j.r.clock(line['sent_us'])}, through {line['apis']}"
        promises += " D76" * (line["by"] == "balance --proven")
        j.case(promises, height >= floor, f"{text}: height {height}, after {floor}")
        if "balance" in line and height <= j.tip:
            j.case(promises, int(line["balance"]) == j.balance(key_of(line["address"]), height), f"{text}: a wrong balance")


def returns(j: Judge, known: Rising) -> None:
    """A follower that has started, and any node that wakes from a long pause, must have caught up before it gives a balance."""
    back = {node: [at for at, _ in starts] for node, starts in j.r.restarts.items() if node not in j.r.validators}
    paused: dict[int, int] = {}
    for fault in j.r.lines["fault"]:
        for node in fault.get("validators", []):
            if fault["action"] == "pause":
                paused[node] = fault["at_us"]
            elif fault["action"] in ("resume", "restart") and fault["at_us"] - paused.pop(node, NEVER) > 11 * S and fault["action"] == "resume":
                back.setdefault(node, []).append(fault["at_us"])
    for q in (q for q in j.requests if q["status"] == 200):
        node, at = q["validator"], q["at_us"]
        if re.fullmatch(r"/v1/accounts/\w+", q["path"]) and (since := max((it for it in back.get(node, []) if it <= q["sent_us"]), default=0)):
            height, floor = q["body"]["height"], known.at(since)
            j.answer("D57", node, at, height >= floor, f"a balance of height {height}, though {floor} was final when it came back")
        elif q["path"] == "/health" and node not in j.r.validators and j.r.is_upgraded(node, q["sent_us"]):
            behind = max(0, q["sent_us"] - known.reaches(q["body"]["height"] + 1)) / S
            j.case("D58", behind <= 10, f"follower {node} is healthy at {j.r.clock(at)}, and lacks a block of {behind:.1f} s ago", behind)


def barriers_pass(j: Judge) -> None:
    """A node that refused every barrier would keep all the other rules."""
    stalls = [[a, b] for a, b in pairwise([*j.final.times, NEVER]) if b - a > 3 * S]
    asked = [q for q in j.requests if q["path"] == "/v1/barrier" and j.r.is_upgraded(q["validator"], q["sent_us"])]
    for node, polls in j.statuses.items():
        unhealthy = [[q["sent_us"], q["at_us"]] for q in polls if not q["body"]["healthy"]]
        # Where its status is not to be had, as when its disk hangs, `/health` speaks for it.
        well = Rising((q["at_us"], q["at_us"]) for q in polls if q["body"]["healthy"])
        failed = (q for q in j.requests if q["validator"] == node and q["path"] == "/health" and q["status"] == 503)
        unhealthy += [[q["sent_us"], q["at_us"]] for q in failed if well.at(q["at_us"] + S) < q["sent_us"] - S]
        for passed, group in groupby((q for q in asked if q["validator"] == node), lambda q: q["status"] == 200):
            run = list(group)
            took = 0 if passed else j.r.calm(run[0]["sent_us"], run[-1]["at_us"], node, stalls + unhealthy)
            j.case("D58", took <= 10, f"node {node} was healthy, and passed no barrier for {took:.1f} s from {j.r.clock(run[0]['sent_us'])}", took)


def plain_reads(j: Judge, known: Rising) -> None:
    for q, height, _ in j.bounds:
        if re.fullmatch(r"/v1/(accounts|transfers)/\w+", q["path"]) and j.r.is_upgraded(q["validator"], q["sent_us"]):
            age = max(0, q["sent_us"] - known.reaches(height + 1)) / S
            j.case("D75", age <= 2.4, f"node {q['validator']} at {j.r.clock(q['at_us'])}: {q['path'][:14]} lacks a block of {age:.1f} s ago", age)
    for q in (q for q in j.requests if q.get("purpose") == "ahead" and q["status"] not in (0, 429)):
        j.case("D77", q["status"] == 503 and q["body"]["code"] == "catching_up", f"a statement from far ahead gave {q['status']}")
