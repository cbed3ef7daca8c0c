# 210. All members aborted together as they dropped the leaver with the highest index

**Found** on `3bd97c64` by a model that tested changes of committee, and wrote none of that code.

**How it showed.** Each member that was reading a block for that leaver ended with `index out of bounds`, all at the same height.

**Cause.** Budgets were vectors as long as the roster, and were made anew when it shrank. The reads under way outlived them.

**The fix.** `PerPeer` has an entry for every id, and no size. `Budget` is built on it, and so is every desk, in the validator and the archive. The tables that one committee still sizes, in barriers and rejoining, are used only for that committee's members. The intake checks the sender.

**Tests.** `a_read_may_end_after_its_asker_with_the_highest_id_has_left_the_roster`, which failed with the same panic.

**What it cost.** Nothing. A leaver may get one last answer.

**Not chosen.** Forgetting the reads in `reseat` would have mended this case, and not [213](bug-213-abort-at-every-start.md).
