"""The judge's rules for what succession.py records: D801 and D802."""

from collections import defaultdict
from typing import Any

from epochs import epoch_of

KILLED = 137


def decide(record: dict[str, Any]) -> dict[str, Any]:
    verdicts: dict[str, Any] = defaultdict(lambda: {"cases": 0, "broken": [], "most": None})

    def case(promises: str, holds: object, text: str) -> None:
        for promise in promises.split():
            verdicts[promise]["cases"] += 1
            verdicts[promise]["broken"] += [(0, text)] * (not holds)

    chain, *others = record["chains"]
    case("D801 B2", all(other == chain for other in others), "the survivors give different chains")
    places = defaultdict(list)
    for block in chain:
        for index, transfer in enumerate(block["transfers"]):
            places[transfer["payment"]["reference"]].append((block["header"], index))
    case("D801", {epoch_of(header["slot"]) for found in places.values() for header, _ in found} == {0, 1}, "nothing was paid on one side of the succession")
    for payment in record["payments"]:
        statuses, receipt, found = payment["statuses"], payment["receipt"], places[payment["reference"]]
        text = f"payment {payment['reference']} gave {statuses}, and was paid {len(found)} times"
        case("D801 D1", len(found) <= 1, text)
        # A run that gives 1 may have sent nothing, and a later one may then pay.
        case("D801 D42 D43 B15", set(statuses) <= {0, 1, 3, KILLED} and (0 not in statuses or receipt) and (statuses[-1] != 1 or not found), text)
        if len(statuses) > 1:
            case("D801 D44", statuses[-1] == 0, f"{text}, though it was taken up again within its life")
        if receipt:
            case("D801 B7 B19", (receipt["block"]["header"], receipt["index"]) in found, f"{text}, and its receipt is not the chain's")
        if "renewed" in payment:
            case("D801", payment["renewed"] == [0, 0], f"{text}; `renew` and `verify` gave {payment['renewed']}")
        if "again" in payment:
            case("D801 B15", payment["again"] in (0, 3), f"{text}, and gave {payment['again']} when it was sent again")
    for command, status in record["believed"].items():
        case("D802", status in (1, 3, KILLED), f"`{command}` gave {status} with no trusted hash")
    return verdicts
