"""Puts one run's record to all the judge's rules, and keeps the verdicts that its scenario asks for."""

from typing import Any

import judge_auditors
import judge_epochs
import judge_intents
import judge_merchants
import judge_money
import judge_operators
import judge_paths
import judge_reads
import judge_requests
from judge import Judge
from record import Record

# No `only` leaves these out: an unpaid transfer, a halt, leaders skipped in a row, a wrong answer, a read that goes back, and a committee that nobody approved.
ALWAYS = set("B8 B11 B14 B15 D52 D53 D54 D55 D56 D57 D71 D75 D91".split())  # noqa: SIM905
# No verdict on these depends on the machine's speed.
SAFETY = set("""B1 B2 B7 B12 B15 B17 B18 B19 D1 D4 D10 D11 D12 D13 D14 D18 D19 D20 D21 D22 D23 D24 D27 D37 D39 D41 D42 D43 D44 D45 D47 D48 D49
                D52 D53 D54 D55 D56 D57 D66 D68 D70 D71 D91 D94 D99 D100 D101 D102 D103 D455 D570
                D760 D761 D762 D770 D772 D773 D780 D782 D783 D784 D790 D792""".split())  # noqa: SIM905


def decide(record: Record, safety_only: bool = False) -> dict[str, Any]:
    j = Judge(record)
    j.decide()
    for rules in (judge_reads, judge_merchants, judge_epochs, judge_money, judge_paths, judge_auditors, judge_intents, judge_requests) if j.is_whole else ():
        rules.decide(j)
    judge_operators.decide(j)
    for _, promise, *others in (order for order in record.orders if order[0] == "means"):
        for other in (other for other in others if other in j.verdicts):
            broken = j.verdicts[other]["broken"]
            j.case(promise, not broken, broken and f"{other} broke: {max(broken)[1]}")
    kept = set(j.verdicts)
    for _, *promises in (order for order in record.orders if order[0] == "only"):
        assert j.is_whole or "B3" in promises, f"{j.why_not_whole()}, and no promise of this run would say so"
        kept &= ALWAYS.union(promises)
    if safety_only:
        assert "B19" in j.verdicts, f"nothing was paid, or the chain is not whole: {j.verdicts.get('B3')}"
        kept &= SAFETY
    return {promise: verdict for promise, verdict in j.verdicts.items() if promise in kept}
