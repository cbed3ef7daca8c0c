# 261. One wrong clock made a node give old balances

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** With its own clock 8 s slow, or one leader's 8 s fast, a node whose blocks came late gave plain balances that were 8 s old.

**The cause.** A read was spared its barrier if the last block's `leader_ms` was near the node's wall clock.

**The fix.** It is spared only if a barrier has passed that was asked for within the last six slots, by the uptime. A read that finds that barrier over three slots old starts the next, and does not wait for it. Validators and followers share this code.

**The test.** `a_recent_barrier_vouches_for_a_plain_balance_and_a_block_that_is_dated_now_does_not` fails with the old rule.

**The cost.** While there are readers, a barrier every three slots. The first read after six quiet slots waits for one: a round trip to 60% of the stake, and among 1,200 up to 1.2 s. A node that gets blocks but passes no barrier now refuses plain reads. Among four validators on one loaded machine, an unoptimised build against the release:

| a balance, median and worst | before | after |
|---|---|---|
| every 20 ms, 400 reads | 1.0 and 15.7 ms | 1.3 and 14.1 ms |
| every 2.7 s, 9 reads | 1.0 and 3.8 ms | 5.2 and 9.3 ms |

**Other ways, and wrong guesses.** The greatest age among several leaders' blocks would still trust the node's own clock.

**What the fix broke.** A model that tested the fix, and wrote none of it, got no plain read from 112 healthy validators on slots of 60 s. Barriers had [never passed there](bug-290-barriers-on-long-slots.md), and now every read needed one. That page has the fix and its test. The tester also saw the cost above: a follower with two of its three sources dead refuses plain reads within 3 s, though it has every block and `/health` is still 200.
