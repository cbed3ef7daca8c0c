"""The judge's rules for what operators.py records, for a small MTU, and for a chain that needs all who run."""

from judge import Judge
from record import NEVER, S


def decide(j: Judge) -> None:
    r = j.r
    for line in r.lines["anchor"]:
        node, at = line["validator"], line["at_us"]
        j.case("D59", line["is_back"] or not r.ran(node, at, at), f"validator {node} runs without its anchor at {r.clock(at)}")
    for line in r.lines["second-copy"]:
        node = line["validator"]
        j.case("D60", line["status"] == 4, f"a second copy of validator {node} gave {line['status']}: {line['text'][-120:]!r}")
        j.case("D60", j.voted(node, line["sent_us"], line["at_us"]), f"validator {node} stopped voting when its copy started")
    uncapped = {node for fault in r.lines["fault"] if fault["action"] == "uncap" for node in fault["validators"]}
    for q in j.requests:
        if q.get("purpose") == "first-whole" and q["status"] == 200 and q["validator"] in uncapped:
            j.case("D61", q["body"] <= 1, f"validator {q['validator']} has room, and dropped the blocks below {q['body']}")
    for line in r.lines["recovered"]:
        promises = "D62 B20" if line["remedy"] == "kept" else "D63 B20"
        j.case(promises, line["status"] == 0, f"`restore` gave {line['status']}: {line['text'][-120:]!r}")
        j.case(promises, not line["missing"], f"validator {line['validator']} did not give {len(line['missing'])} blocks, of which a whole copy was left")
    for line in r.lines["signatures"]:
        verdicts = line["verdicts"]
        j.case("D78", verdicts[0] == verdicts[1], f"two kinds of signature code disagree at {r.clock(line['at_us'])}: {verdicts}")
    needed_restarts(j)
    alarms(j)
    devices(j)
    dates(j)
    trailing(j)
    last = {node: polls[-1]["body"] for node, polls in j.statuses.items() if polls}
    for node, status in last.items():
        if any(order[0] == "mtu" for order in r.orders) and node in r.validators:
            small, too_small = status["links"]["small_mtu"], status["links"]["too_small_mtu"]
            peers = {peer for peer in r.validators if peer != node and r.ran(peer, r.end, r.end)}
            j.case("D64", peers <= set(small) and not too_small, f"validator {node} ends with small_mtu {small}, too_small_mtu {too_small}")
        if r.lines["install"]:
            j.case("D65", r.is_upgraded(node, r.end) and status["healthy"], f"node {node} does not end upgraded and healthy")
            passed = any(q["validator"] == node and q["path"] == "/v1/barrier" and q["status"] == 200 for q in j.requests)
            j.case("D65", passed, f"node {node} never passed a barrier, so it may still run the old program")


def needed_restarts(j: Judge) -> None:
    """With exactly 60% running, a validator that restarts on its own disk must get the chain moving again."""
    r = j.r
    for node, at in ((it, at) for it in r.validators for at, disk in r.restarts[it] if disk == "intact"):
        running = [other for other in r.validators if r.ran(other, at + 1, at + 10 * S)]
        if node in running and r.percent(running, at) == 60 and not r.liars and not any(a < at + 10 * S and at < b for a, b in r.disturbed):
            # A block that was nearly final at the kill does not show that the chain moves.
            took = min(j.final.reaches(j.final.at(at) + 8), r.end) - at
            j.case("D72", took < 10 * S, f"the chain stood for {took / S:.1f} s after validator {node} restarted at {r.clock(at)}", took / S)


def trailing(j: Judge) -> None:
    for q in (q for polls in j.statuses.values() for q in polls if q["body"].get("trailing")):
        j.case("D570", not q["body"]["healthy"], f"validator {q['validator']} trails at {j.r.clock(q['at_us'])}, and says that it is healthy")
    for q in (q for q in j.requests if q.get("purpose") == "once" and q["status"]):
        polls = j.statuses.get(q["validator"], [])
        before = [it for it in polls if q["sent_us"] - S // 2 < it["sent_us"] and it["at_us"] <= q["sent_us"]][-1:]
        after = [it for it in polls if q["at_us"] <= it["sent_us"] and it["at_us"] < q["sent_us"] + S // 2][:1]
        if before and after and all(it["body"].get("trailing") for it in before + after):
            j.case("D570", q["status"] == 503, f"validator {q['validator']} trails at {j.r.clock(q['at_us'])}, and gave {q['status']} to a new transfer")


def alarms(j: Judge) -> None:
    for line in j.r.lines["alarm"]:
        took, is_told = (line["at_us"] - line["sent_us"]) / S, line["lacking"] and line["lacking"]["stuck"] and "restore" in line["text"]
        j.case("D90", is_told, f"{took:.0f} s after every share was lost, the status has {line['lacking']}: {line['text'][-120:]!r}", took)
        for q in (q for polls in j.statuses.values() for q in polls if q["at_us"] < line["sent_us"]):
            j.case("D90", not (q["body"]["lacking"] or {}).get("stuck"), f"node {q['validator']} tells of a loss before there is one")


def devices(j: Judge) -> None:
    """After a reboot of all, the anchors on their devices must get the chain moving, and copies of them must not."""
    r = j.r
    for fault in (it for it in r.lines["fault"] if it["action"] in ("new-boot", "copy-device")):
        started = min(at for at, _ in r.restarts[0] if at > fault["at_us"])
        helped = min((line["at_us"] for line in r.lines["operator"] if line["at_us"] > started), default=NEVER)
        moved = j.final.reaches(j.final.at(started) + 8)
        if fault["action"] == "new-boot":
            j.case("D89", moved < min(helped, started + 10 * S), f"the chain did not resume by itself after the reboot at {r.clock(started)}")
        else:
            voted = any(q["body"]["phase"] == "voting" for polls in j.statuses.values() for q in polls if started < q["sent_us"] and q["at_us"] < helped - S)
            j.case("D89", helped < moved and not voted, f"copies of the anchors vouched for the logs at {r.clock(started)}")


def dates(j: Judge) -> None:
    lines = j.r.lines["date"]
    ahead_s = [line["shown"]["unix_ms"] / 1000 - line["at_us"] / S for line in lines]
    if any("dates" in order for order in j.r.orders):
        j.case("D85", max(ahead_s, default=0) > 3600, "the time never followed the wrong clocks, so nothing was tried")
        j.case("D85", all(abs(it) < 10 for it in ahead_s[-5:]), f"in the end the dates are ahead by {ahead_s[-5:]} s")
    for line in lines:
        time, shown, where = line["time"], line["shown"], f"the receipt of {j.r.clock(line['at_us'])}"
        ends = [time["unix_ms"], time["leader_ms"]] + [time["leap_ms"]] * (time["leap_support"] > 0)
        j.case("D85", (shown["earliest_ms"], shown["latest_ms"]) == (min(ends), max(ends)), f"{where} has other ends than its header")
        j.case("D85", max(ends) - min(ends) < 1000 or "in doubt" in line["text"], f"{where} does not show that its date is in doubt")
