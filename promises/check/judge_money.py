"""The judge's rules for fees, issuance and their limits: D99 to D103, and for freezes. The replay holds each transfer against them."""

from typing import Any

from formats import from_json, key_of, nonce_of
from judge import Judge
from record import S

REFUSALS = {"above_max_supply": "D100", "issuer_to_itself": "D100", "too_many_accounts": "D102", "former_issuer": "D103"}


def decide(j: Judge) -> None:
    if j.g.settings or "fee" in j.r.epochs[-1].settings:
        totals(j)
    if any("money-limits" in order for order in j.r.orders):
        limits(j)
    if any("freezes" in order for order in j.r.orders):
        freezes(j)


def rules_at(j: Judge, height: int) -> dict[str, Any]:
    return dict(j.r.epochs[j.r.epoch_at_height(height)].settings)


def totals(j: Judge) -> None:
    reported = j.r.report["fees_paid"]
    j.case("D99", reported == j.fees_paid > 0, f"the lab reports fees of {reported}, and the replay has {j.fees_paid}")
    for node, polls in j.statuses.items():
        for q in (q for q in polls if q["body"]["height"] <= j.tip and q["body"]["serving"]):
            at, height, money = q["at_us"], q["body"]["height"], q["body"]["money"]
            j.answer("D101", node, at, int(money["supply"]) == j.supplies[height], f"a supply of {money['supply']} at height {height}, and not {j.supplies[height]}")
            j.answer("D102", node, at, money["accounts"] == j.accounts[height], f"{money['accounts']} accounts at height {height}, and not {j.accounts[height]}")
            j.answer("D99", node, at, int(money["fee"]) == int(rules_at(j, height + 1).get("fee", 0)), f"a fee of {money['fee']} after height {height}")


def limits(j: Judge) -> None:
    r = j.r
    j.case("D92 D103", len({str(epoch.settings["issuer"]) for epoch in r.epochs[1:] if epoch.first_height < j.tip}) == 2, "the issuer did not change")
    refused = [q for q in j.requests if q.get("purpose") == "limits" and q["status"] == 422]
    for code, promise in REFUSALS.items():
        j.case(promise, any(q["body"]["code"] == code for q in refused), f"nothing was refused as {code}")
    for q in (q for q in refused if q["body"]["code"] == "former_issuer"):
        is_true = r.epochs[1].settings["issuer"]["address"] in q["transfer"]["payment"].values() and q["at_us"] > r.boundaries[-1] - 2 * S
        j.answer("D103", q["validator"], q["at_us"], is_true, "`former_issuer`, of a transfer that names none")
    for q in (q for q in j.requests if q.get("purpose") == "gauges" and q["status"] == 200):
        gauges = q["body"]
        # As `TidewaterAccountsNearCap`. The gauges need not be of one instant.
        due = {j.accounts[it] > 0.8 * rules_at(j, it).get("max_accounts", 2**31) for it in range(gauges["height"] - 2, gauges["height"] + 3) if 0 <= it <= j.tip}
        j.case("D102", not due or (gauges["accounts"] > 0.8 * gauges["max_accounts"]) in due, f"node {q['validator']} alerts wrongly, by {gauges}")


def freezes(j: Judge) -> None:
    sent = [q for q in j.requests if q.get("purpose") == "limits"]
    for code in ("sender_frozen", "receiver_frozen", "not_guardian", "frozen_since"):
        j.case("D1 D782", any(q["status"] == 422 and q["body"]["code"] == code for q in sent), f"nothing was refused as {code}")
    paid = [it for q in sent if j.g.transfer_id(it := from_json(q["transfer"])) in j.places]
    j.case("D1 D780", any(nonce_of(it) is not None for it in paid), "nothing with a nonce was paid")
    j.case("D1 D784", any(it[72:76] == b"thaw" for it in paid), "no thaw was obeyed")
    for q in (q for q in j.requests if q.get("purpose") == "balance" and q["status"] == 200 and q["body"]["height"] <= j.tip):
        height, said = q["body"]["height"], q["body"].get("frozen", False)
        j.answer("D782", q["validator"], q["at_us"], said == (key_of(q["body"]["address"]) in j.frozen_after[height]), f"frozen is {said} at height {height}")
