# 1008. A misled follower went on serving forged blocks, or could not start

**Found** in 0.4.0 by a model that tried the suspected bugs on real processes, and wrote none of the code. [The validator's half](bug-1008-misled-validator-keeps-forged-blocks.md) has its own page.

**How it showed.** A follower had heard only a retired key. Given an honest source, it ended at each start, and with that source down it gave the forged receipts.

**The cause.** Stored blocks were trusted for being stored. A true block that did not fit them was taken for a fork.

**The fix.** The follower notes in which epoch its last block was checked. If that committee has retired since, and the follower has not caught up, it gives no block. If a block that is tied to the present does not fit, or the tip lies beyond its epoch's end, it moves its blocks into `misled-1` and follows the chain anew. It keeps the epochs.

**What it costs.** A follower that has slept through a retirement gives no block until it has fetched the next. A misled one fetches the whole chain again.

The first form of this fix had [two faults](bug-1152-true-blocks-set-aside.md).

**The tests** are in [`misled.rs`](../../crates/follower/tests/following/epochs/misled.rs). Its first two fail without the fix.
