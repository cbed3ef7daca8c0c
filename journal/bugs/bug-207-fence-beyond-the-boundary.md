# 207. A reboot just before a boundary cost a validator its log

**Found** on `3bd97c64` by a model that tested the anchors, and wrote none of the code.

**How it showed.** A rebooted validator had the boundary block's certificate before the block, and passed a fence one slot beyond. That fence does not cover the next epoch, which needed it. `confirm` was refused, and the chain stopped for good.

**Cause.** It held back only if it had executed a boundary block below the fence. So not to know counted as safe.

**The fix.** While a change is known, one with an unconfirmed log passes a fence only once its final blocks [prove](bug-205-sleeper-loses-its-log.md) that the epoch lasts so long. That is the very test which the fence meets at the boundary.
With no change known, the proof fails only after a whole activation delay without a final block. Then it must have executed a parent of its window, and goes by that as before. A confirmed log keeps its earlier fence wherever the proof fails.

**What the first fix missed.** One whose start had [a failed read](bug-206-failed-read-and-a-leap.md) seems to have no log to lose, and still passed such a fence. That showed when failed reads went into the model of `resume.rs`. It now holds back too.

**An option that lost.** To keep the earlier fence beside the new one, for `confirm`, would never hold a validator back. But the earlier one may be a backup's, and operators are right to take a validator that has passed a fence for sound.

**The test.** `an_unconfirmed_log_passes_no_fence_that_may_lie_beyond_a_boundary_block_that_has_yet_to_arrive` fails without it.

**What it cost.** If slots are skipped just before a boundary, a fence waits for the next final block.

**What is left.** A rebooted validator can still make the chain [wait for `confirm`](bug-223-reboot-near-a-change.md).
And in a whole activation delay without a final block, a boundary block that it has not seen, or has seen skipped, can still win after it has passed its fence. `a_rebooted_validator_keeps_its_log_though_…` is expected to fail.
