# 284. A validator that could send and not receive held blocks to 250 transfers

**Found** on `3bd97c64` by a model that tested voting, and wrote none of it.

**How it showed.** Among stakes of 34, 33 and 33, incoming datagrams to one were dropped. No block held over 250 transfers, and 13,250 of a burst of 48,000 expired. With that validator dead, all were final in 4 s. A quarter of the stake with hung disks did the same.

**Cause.** The deaf validator saw a stall, braked, and reported its brake in every slot. Leaders follow what a quarter of the stake reports, and nothing asked whether a smaller block would win that stake's vote.

**The fix** has two parts.

- The limit after a stall or a restart is no longer reported. A leader sees a true stall for itself. This also frees blocks from a quarter that is only catching up.
- A validator that has heard under 60% for 2.2 s, or whose vote has waited 10 s for its disk, sends no report. Otherwise a limit from just before it turned deaf would stand for good, since only final blocks lift one.

**Not chosen.** A window's number in each report would change a message, and would not cover the hung disk. A leader could ignore those whose votes it does not see, but in an overload those are the very ones to heed.

**Tests.** `a_validator_that_sends_but_does_not_receive_does_not_shrink_blocks` in the simulator, which was an expected failure. In the controller's tests: `a_stall_is_not_reported_…`, `a_validator_that_hears_too_few_…` and `a_slow_disk_is_reported_and_a_hung_one_is_not`.

**What it cost.** No format changed. A deaf validator of 0.2.0 still holds blocks small. In the 10 s before a disk counts as hung, its reports still shrink blocks by an eighth a slot.
