# 80. A block that was damaged in every log stopped the chain, though the shares held it

**How it showed.** An independent tester of the operator's tools met it behind [bug 74](bug-74-failed-sync.md). We then flipped a bit of block 15 at each of six stopped validators, whose chain was at 321. All stood at height 14 for the minute that we watched.

**The cause.** A validator that is behind rebuilds a volume from shares only once 20% says that it does not hold the blocks whole. But one whose chain damage had shortened said that it held them, or would.

**The fix.** One that has its share of a volume which its chain has not reached says that it lacks the blocks.

**The test.** `a_block_that_is_damaged_in_every_log_is_fed_from_the_shares` failed before.

**That was half of it.** On real processes the six then rebuilt the block, and stood for good at height 313 of 321. That is [bug 84](bug-84-unreached-blocks.md).

**The cost.** While such validators and liars hold 20%, one that is behind takes the costlier way for those volumes. A block that is damaged everywhere before its volume is coded has no other copy.
