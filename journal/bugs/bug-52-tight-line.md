# 52. An overload came back on a line with little room

**Mended in part.** We found it in a forecast, while weighing the rules of [bug 25](bug-25-overload.md).

**How it showed.** Eight validators share a line of 16 Mbit/s that drops. It carries about 330 transfers a block, and the load takes 280. After a burst of 6 s, leaders lost windows to the end of the run, and the ceiling went on growing all the while.

**The cause.** A lost window counted only if its block was seen to hold over 250 transfers. But a skipped block is seen only in part, and its size is reckoned a third too low. So one of 400 seldom counted, and no relapse was noticed.

**The fix.** While a ceiling holds, a block that is seen to hold over half of it counts, even if that is under 250.

**The test.** `under_a_low_ceiling_a_lost_block_counts_…` in [the controller's tests](../../crates/validator/src/flow/tests.rs).

**Rerun,** in six seeds, with this change alone: 106 windows were lost in place of 255, and 5,642 transfers went unanswered in place of 93,274. Real processes were not run.

**The cost.** No format changed. Under a ceiling of less than 500, other faults are more easily taken for a relapse.

## What stays open

While a backlog lasts the ceiling grows, and only lost windows tell it that it has gone too far. So they are lost again, on a wider line too. `a_long_backlog_brings_an_overload_back_in_no_seed` is expected to fail.
So is the controller's `after_an_overload_blocks_retreat_from_a_loss_that_is_new`, which asks for the very steps back that the ceiling once took.

Three ways to retreat from lost pieces were tried on this line: from 5%, from 25% in two leaders' blocks, and from 21% with no floor. They lost 135, 111 and 80 windows, and left more transfers unanswered. And [liars can feign a loss](bug-25-overload.md#what-the-ceiling-broke).
