# 536. A forged snapshot with an early slot slipped past the door

**Found** by a model that tested [the one door](../the-one-door.md), and wrote none of it.

**How it showed.** Retired keys sign a snapshot whose height is far above the validator's tip, and whose slot is below it. One that had long heard nobody began to fetch it without asking its sources, and did not give it up when it learnt of the retirement.

**Cause.** The door judged "above our tip" by the slot, and a leap goes by the height. Only honest keys keep the two in step.

**The fix.** Any snapshot or end counts as news, and snapshots are given up by their height.

**The tests** are `a_snapshot_with_an_early_slot_…` and `a_validator_that_has_long_heard_nobody_takes_no_snapshot_…`.
