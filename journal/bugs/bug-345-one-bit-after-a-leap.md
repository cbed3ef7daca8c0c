# 345. After a leap, one flipped bit cost a validator its log

**How it showed.** The bit was in the leap's checkpoint. With a fifth down, the chain stood. It was found by a model that tested the store, and wrote none of it.

**The cause.** A leap removes all older checkpoints, so the fence was in one file.

**The fix.** That of [344](bug-344-two-transfers-cost-the-log.md).

**The test.** The same test has a leap.

**The cost.** None more.
