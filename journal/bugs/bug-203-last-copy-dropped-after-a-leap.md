# 203. After a leap, the last whole copy was dropped though shares were too few

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** A validator came back by a snapshot, with the only whole copies, while 75% had lost its shares. It dropped 29 of 53 blocks with receipts before its peers could fetch them.

**Cause.** Blocks from before a leap could go once a fifth said that it had dropped them. That shows only that 80% had shares once.

**The fix.** The rule is removed. Those blocks go by [the audit](bug-202-dropped-on-rotted-shares.md), like all others. Its reason was that old volumes might never have 80% again, but every running member remakes its shares.

**Tests.** `blocks_from_before_a_leap_stay_while_shares_are_too_few_though_a_fifth_has_dropped_them`. An older test demanded the drop with 39% away. It now demands that the blocks stay, and that they go in the same 6 s once that stake is back.

**What it cost.** While over a fifth is away, such blocks keep their room, as newer ones always did.

**Not chosen.** A lower threshold would be one more rule, with no slack for liars. Moving all those blocks to `shares/rescued/` would take room twice on a disk that is short of it.
