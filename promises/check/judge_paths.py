"""The judge's rules for what paths.py records: D86 to D88."""

from judge import Judge
from paths import PROXIED_FOLLOWER
from record import S

# As for D26, a node has ten seconds to notice, and five to spare.
NOTICE = 15 * S


def decide(j: Judge) -> None:
    r = j.r
    for refusal in r.lines["proxies-refused"]:
        since, until = refusal["sent_us"], refusal["at_us"]
        paid_promptly(j, "D86", PROXIED_FOLLOWER, [[since, until]])
        for line in r.lines["proxied-health"]:
            text = f"`status` of the follower gave {line['status']} at {r.clock(line['at_us'])}"
            if since + NOTICE < line["sent_us"] and line["at_us"] < until:
                j.case("D86", line["status"] == 1, f"{text}, while it could pass no transfer")
            elif line["at_us"] < since or until + NOTICE < line["sent_us"] < line["at_us"] < r.end:
                j.case("D86", line["status"] == 0, text)
    if any("names" in order for order in r.orders):
        for name in ("some-dead.test", "silent.test"):
            paid_promptly(j, "D87", name, [])
    for line in r.lines["barrier-crowd"]:
        most = max(crowded - quiet for quiet, crowded in zip(line["quiet"], line["crowded"], strict=True))
        j.case("D88", most <= 1000, f"barriers cost a validator {most:.0f} datagrams a second")
        # With a round of its own, each would cost every validator nearly two datagrams each way.
        j.case("D88", line["passed_per_s"] > 600, f"the crowd passed only {line['passed_per_s']:.0f} barriers a second")


def paid_promptly(j: Judge, promise: str, api: str, outages: list[list[int]]) -> None:
    payments = [line for line in j.r.lines["payment"] if line["apis"].startswith(api)]
    j.case(promise, any(line["ended_us"] > j.r.end - 20 * S for line in payments), f"in the end no payment through {api} was answered")
    for line in payments:
        if not any(since < line["ended_us"] and line["sent_us"] < until for since, until in outages):
            took = (line["ended_us"] - line["sent_us"]) / S
            j.case(promise, line["status"] == 0 and took <= 10, f"a payment through {api} gave {line['status']} after {took:.1f} s: {line['text'][-120:]!r}", took)
