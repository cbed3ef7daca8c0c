"""The judge's rules for changes that validators enact by themselves: D790 to D793."""

from collections import Counter

from epochs import epoch_of
from judge import Judge
from record import NEVER, S

# What an intent may take to be announced, and a change to pass its boundary once that is due.
PATIENCE_S = 15
NEWEST_PROTOCOL = 3


def decide(j: Judge) -> None:
    if j.r.lines["intent"]:
        intents(j)
    if any(order[1:] == ["install", "switch"] for order in j.r.orders):
        switch(j)


def announced(j: Judge, epoch: int) -> int:
    """When the reconfiguration block of the change to that epoch was first seen to be final."""
    heights = [header["height"] for header, _ in j.r.blocks if epoch_of(header["slot"]) == epoch - 1 and not header["transfers"] and int(header["register"], 16)]
    return int(j.final.reaches(j.slots[heights[0]])) if heights else NEVER


def wanting(j: Judge, member: int, stake: int, at: int) -> float:
    """The share of the coming stake whose operators had given that intent by then, and not withdrawn it."""
    r = j.r
    nodes = {line["validator"] for line in r.lines["intent"] if (line["member"], line["stake"]) == (member, stake) and line["sent_us"] < at}
    nodes -= {line["validator"] for line in r.lines["withdrawal"] if line["member"] == member and line["at_us"] < at}
    coming = r.stakes(at) | {member: stake}
    return float(100 * sum(coming[node] for node in nodes) / sum(coming.values()))


def intents(j: Judge) -> None:
    r = j.r
    enacted: Counter[tuple[int, int]] = Counter()
    for number, epoch in enumerate(r.epochs[1:], 1):
        steps = [(it["set_stake"]["member"], it["set_stake"]["stake"]) for it in epoch.changes if "set_stake" in it]
        share = wanting(j, *steps[0], announced(j, number)) if len(steps) == len(epoch.changes) == 1 else 0
        j.case("D790 D792 D91", share >= 80, f"epoch {number} has {epoch.changes}, which {share:.0f}% of the stake wanted")
        enacted.update(steps)
    for member, stake in {(line["member"], line["stake"]) for line in r.lines["intent"]}:
        times = enacted[member, stake]
        j.case("D790 D791", times <= 1, f"the intent for member {member} took effect {times} times")
        if wanting(j, member, stake, r.end - PATIENCE_S * S) >= 80:
            is_in_force = r.epochs[r.epoch_at_height(j.tip)].stakes()[member] == stake
            j.case("D791", is_in_force, f"80% intend a stake for member {member}, and it is not in force at the end")


def switch(j: Judge) -> None:
    r = j.r
    made = [epoch.changes for epoch in r.epochs[1:]]
    j.case("D790 D91", made in ([], [[{"set": {"protocol": NEWEST_PROTOCOL}}]]), f"the validators made these changes by themselves: {made}")
    paid = sum(len(transfers) for header, transfers in r.blocks if epoch_of(header["slot"]) > 0)
    j.case("D793", r.genesis.protocol < NEWEST_PROTOCOL and paid > 0, "nothing was paid after a move to the newest protocol")
    if made:
        old = [node for node in r.validators if not r.is_upgraded(node, announced(j, 1))]
        j.case("D790 D793", r.percent(old, r.start) <= 20, f"the switch was announced while validators {old} ran the last release")
