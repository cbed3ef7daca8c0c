# 1002. A kill at a boundary stopped the chain for good

**Found** by a model that tested the validator's core on real processes, and wrote none of it.

**How it showed.** One of five was down, and the other four were killed within one sync of a new epoch's beginning. Started again on intact disks, they skipped slots without end, and nobody served the boundary block, which had given a receipt.

**The cause.** There were two ways to the disk, with no order between them. The end of the epoch was queued for the log, and the signing state of the next was written at once. After the kill each validator was in the old epoch with a state that allowed nothing there.

**The fix.** Nothing outside the log names an epoch until the log's end of the one before is synced.

- `Effects::end_epoch` holds the signing state back until then. Whatever the same event has signed in the old epoch is stored first.
- The same mistake was in the note of which epochs have begun, which another thread wrote every 100 ms. By reading, syncs slower than that would have let it cause the same halt. It now follows the log's syncs.
- A signing state of a later epoch than the log's is passed over, as after a reboot. So a chain that is stuck moves once its validators run this build.

**What it costs.** At most one more sync for each epoch. No format changes.

**The tests.** The simulator checks the invariant whenever a signing state is stored. Without the fix 12 of 12 seeds with a change failed. `a_signing_state_of_the_next_epoch_keeps_nobody_from_ending_this_one` and `an_epoch_is_not_noted_as_begun_before_the_log_has_synced_that` cover the other two parts.
