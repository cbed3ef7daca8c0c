# 85. After damage, a checkpoint hid the sound blocks above it from a leap

**How it showed.** An independent tester of the store read two leads in the code, and tests bore both out.

- Block 10 of 30 is damaged. The validator gets back to 15, writes a checkpoint or leaps there, restarts, and leaps to 50. Blocks 16 to 30 are given up, though they may be the last copies. It is [bug 63](bug-63-unreached-blocks.md) by another way.
- A leap left behind the blocks up to the tip, and those above it, as two ranges that touched. The archive looks for a volume in one, so the validator said that it lacked the volume at the seam, and was not asked for its whole blocks.

**The cause** of the first: a start learns that the log goes beyond its tip from the records after its checkpoint, and the new checkpoint came after them all.

**The fix.** While the chain is short of the log, each checkpoint is followed by a copy of the last final block's record. Ranges that touch are joined.

**A failed attempt.** Writing no checkpoint until the chain was back also kept the blocks. But a leap cannot wait, so it took a second rule, and it failed `damage_in_the_replay_window_shortens_the_chain_and_keeps_the_votes`.

**The tests.** `nor_does_a_checkpoint_on_the_way_back_hide_them`, `nor_a_leap_that_falls_short_of_them` and `blocks_that_are_left_behind_side_by_side_make_one_range` failed before.

**The cost.** One small record for each such checkpoint. The volume at the seam counts as held even if its block is damaged, as any volume does before the damage is read.
