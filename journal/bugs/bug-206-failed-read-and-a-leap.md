# 206. A page that was unreadable for 15 s cost a validator its log

**Found** on `3bd97c64` by a model that tested the anchors, and wrote none of the code.

**How it showed.** A needed validator started while one page of its log could not be read, and leapt to a snapshot. The page came back, but every later start lacked its log, and the chain stopped for good.

**Cause.** The leap's checkpoint wrote down "no fence", which was only that start's doubt, and removed the earlier checkpoints. Any checkpoint would have hidden the log before it in the same way.

**The fix.** Before such a start writes its first checkpoint, it links the earlier ones into `kept-checkpoints/`, and it removes no file of the log. A later start that finds no fence, and that folder, reads the pledges again from the last kept checkpoint with a fence, or from the genesis.
It is the same reading as at any start, so damage and revocations count as ever. The folder goes with the first checkpoint that is written without doubt.

**Options that lost.** To copy the start's base into the new checkpoint fails if the unreadable page is the base's own. Not to leap would strand one whose peers have dropped the blocks. Merely not to remove earlier checkpoints fails when the leap is to the same height as the last.

**The tests** are in `crates/store/tests/store/doubts.rs`. `a_leap_after_a_failed_read_does_not_cost_the_fence_or_a_vote` fails without the fix, and the other two show that nothing more is trusted.

**What it cost.** No room is freed between such a start and its fence. The file system must have hard links.
