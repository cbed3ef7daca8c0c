# 1235. A misled peer vouched for a forged log

**Fixed. Found** by a model that tried to break the fix of [1164](bug-1164-no-block-in-a-stall-at-a-boundary.md), and wrote none of the code.

**How it showed.** A retired key led two validators on new disks to just the boundary's height. The one with 8% restarted with the true `trusted_hash`, and the one with 22% vouched for its last block. It then served a forged block and receipt.

**Cause.** A fifth of the stake includes an honest member, but that member may be misled. It doubts its log only once it knows of the retirement, and nobody asked whether it did.
The ties [below a lost volume](bug-1163-a-lost-volume-hides-earlier-ones.md) rested on the same answers, and a test showed that 22% could pass a forged block there too.

**Fix.** An answer now has the hash of the last epoch that its sender knows to have begun, and counts only if that is the asker's. Such a peer heeds the same retirements. That holds for the 20% that has tied a block, and for the 60% that has it in its files. A number would not do, for retired keys can forge a change as well.

The fix of 1164 is undone. In a stall, those who know that the epoch has begun all doubt their logs, so nobody would be left to vouch.

**Cost.** Bug 1164 is open again. An answer, which no release sends, is 32 bytes longer. While members learn of a new epoch, a tie may take another round of eight seconds.

**What is left,** by reading. The rule of 60% still assumes that under 40% of the stake keeps forged files of one chain, besides the liars. And a folder that 0.4.0 brought back with [forged leaves and no gap](bug-1008-misled-validator-keeps-forged-blocks.md) takes them for tied, so it counts as a liar.

**Tests.** `a_peer_that_has_missed_the_retirement_…` in [`vouching.rs`](../../crates/archive/tests/archive/vouching.rs) fails without the fix. The forged tip was shown only by the finder's script, which must stop the thief at an exact height.
