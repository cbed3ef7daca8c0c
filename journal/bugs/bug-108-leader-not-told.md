# 108. A leader that a liar has misled can hear too late which block won

**Since mended,** by [sending the next leader the votes](../pre-vote.md#two-smaller-mends). A fresh seed of the simulator found it: 124062470, on `a947bfe`. It fails in the same way on `15cec84`, before the fixes of bugs 104 and 106.

**How it showed.** An honest leader lost its window, almost four seconds after the network had healed. The oracle failed it for "honest leaders". No slot had been late, and the next window's first block was final 0.6 s after the first vote to skip.

**The cause.** Among five validators, a liar with 19% led the window before, and was its only [collector](../../docs/design/protocol.md#collectors). It made two blocks for slot 208, its last, and gave the next leader the one that lost.

| at, in seconds | |
|---|---|
| 321.89 | The other block is notarized. The liar does not send that certificate to the next leader. Each of the three other validators passes it to three peers, drawn at random, and none draws the leader. |
| 322.04 | The leader has the slot's final certificate, which names no block. That sets off no question, and it builds on the block that it holds. |
| 322.31 | The slot is overdue there, so it asks. The answer comes at 322.55. |
| 322.74 | It has fetched the right block, and closes its own on that. |
| 322.81 | The others begin to time out, for their deadlines have run since they had the certificate. |

**How likely it is.** It takes a leader whom no collector tells, and whom gossip misses too. A real chain has 48 collectors, and none among 96 validators or fewer, unless it is tuned otherwise. We have not seen it there.
Nor did it show in 60 other draws of this seed's leaders and delays, each played without the faults of the network and with 0 to 3 collectors.

**No fix was tried.** A validator that holds a slot's final certificate, and no notarization, could ask at once. Here that would have been 0.26 s sooner. But the two can also just arrive out of order, so it would add questions to a healthy chain.

**The test** first played the seed, and stopped failing when other changes shifted its run. [It now scripts the cause](../../testing/sim/src/attacks/losing_block.rs): the leader is handed a block that loses, and the winner's certificate misses it until it asks.
It is expected to fail, and all twelve seeds do, with the leader 150 ms from the others, and with 100 ms too. If the certificate is let through, all twelve pass.

The seed had `skip_on_equivocation` off, but the bug does not need that. The liar must only give the leader its seal no sooner than the others theirs.
In a first script it came 0.4 s sooner. The leader then showed it to the others, the slot was skipped, and it kept its window.
