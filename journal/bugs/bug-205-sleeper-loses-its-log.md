# 205. A sleeper gave up its sound log at the next boundary

**Found** on `3bd97c64` by a model that tested changes of committee, and wrote none of the code.

**How it showed.** A validator was away for two changes, joined from a snapshot, and said at the third boundary that it lacked its log. The new epoch needed it, so the chain stopped for good.

**Cause.** A fence covers later epochs if it is at or below its own epoch's boundary block. That was judged from the end's proof, of which only the latest is kept, or from the present tip. A leap takes both away.

**The fix.** The fact is stored: for each epoch, the last final block that the log has had of it. It is in each checkpoint. Since every block takes a slot, the boundary is at least as many slots further as there are blocks left, so a fence a little beyond that block is covered too.
For a checkpoint of 0.2.0 the block is taken from those that its leaps left behind, or else the bound runs from the epoch's first slot.

**An option that lost.** The finder proposed to log a higher fence at each crossing. But a fence makes the anchor follow the log, so a rebooted sleeper could not log one. Nor could one whose start had [a failed read](bug-206-failed-read-and-a-leap.md). The block needs no trust in the log.

**The tests.** `a_log_outlasts_a_boundary_that_it_has_leapt_over_only_if_its_fence_cannot_lie_beyond`, `a_sleeper_keeps_its_log_across_the_boundaries_that_it_leaps_over` and `a_log_remembers_how_far_it_had_come_in_an_epoch_whose_end_it_has_leapt_over` fail without it.
`crates/votor/tests/model/leaps.rs` checks that the bound never exceeds the boundary.

**What it cost.** 24 bytes in a checkpoint for each epoch.
