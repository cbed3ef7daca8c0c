# The ceiling of four validators

**The problem.** Four validators had collapsed at 200,000 a second, once, where 0.3.0 had carried that. The aims were 500,000, no collapse beyond the ceiling, and 0.70 of 0.3.0's processor time among ten. **None of the three has been shown.**

The machine had 32 virtual cores, which other work kept busy, and at times its host stole three quarters of them. So every wall time here is provisional, and each is one run. Builds that are compared ran side by side, unless it says otherwise. There were a million accounts, drawn evenly, and slots of 200 ms.

## There was no regression in cost

One after the other, 0.3.0 carried 280,000 a second with a p99 of 245 ms, and the new build failed at that load. But 0.3.0 had been built with LTO and the other without. With LTO on both, at 100,000 a second:

| cores a validator | core thread | API | signatures of blocks and forwards | all |
|---|---|---|---|---|
| 0.3.0 | 0.285 | 0.368 | 0.351 | 1.25 |
| `0a8df19e`, before this page's changes | 0.242 | 0.331 | 0.375 | 1.18 |

## What binds

At 200,000 a second and without LTO, the machine spent 60 µs on a transfer: 22 on the four checks of its signature, 10 on the four core threads, and 15 in the generator. At that cost 500,000 take 30 cores.
The leader's core thread binds first, at 3.3 µs where the others take 2.4. Its profile is flat: trying a transfer is 16%, and admission, packing, closing a slice, and the tree with the block's body are 7 to 8% each.

**So admission and the outbox stay on the core thread.** With four validators they are about a fifth of the leader's, and among many far less. [Shards](flat-outbox.md) would not have reached 500,000.

## Why it collapsed

Past the ceiling each transfer cost more, and so the ceiling fell.

| cause | seen | change |
|---|---|---|
| A leader with a backlog let nothing else through | The next leader executed its parent up to 486 ms late | [Bug 740](bugs/bug-740-a-backlog-holds-up-the-leader.md) |
| A backlog moved into a queue by sender, with two tables and a tree, and stayed there until that was empty | 18% of the leader's core thread | The queue is gone. Forwarders still take turns, each with its oldest first. [Piles](hot-senders.md) already keep a flood from other senders |
| The API looked at every waiting transfer after every block | 30% of its desk's thread | Beyond 4,096 it looks once a second, and when one may have expired |
| A full node refused unchecked for an eighth of a slot, about as long as a transfer takes to reach the core. What had queued meanwhile was checked too | Signatures at the API cost more than the blocks' | It refuses for half a slot, and also what has queued |
| The generator kept an alarm for each transfer in one heap | A quarter of its pacing | It keeps one for each tick |

**It still does not level off.** Four validators that share four cores carried 50,000 a second, and were then offered 130,000 for 12 s, with the retries of up to twice that. They carried **24,800 before these changes and 38,900 after,** one after the other.
A quarter of their time then goes into reading lines and saying `busy`, at 2.4 µs each. We did not run the changes one by one there. Runs at 400,000 on the whole machine gave 31,000 to 150,000, by what else it was doing, and show nothing.

Without the queue by sender, a forwarder of 0.3.0, which marks no piles, can have a flood stand before its other senders for as long as a leader lets it queue: half a slot, and a round trip. A copy that a forwarder sends again now uses a turn before it fails.

## Larger batches

A signature costs 12 µs in a batch of 8, 8 in one of 64, and under 5 in one of 1,024. Only a block's close is in a hurry.

- The API gathers for a quarter of the time that is left to reach the open block, and up to 25 ms, where it took up to 10.
- A leader's checks wait for 512 transfers or 10 ms until 90 ms before the close, where they waited 1 ms.
- While forwards come less than 2 ms apart, the core takes them once a millisecond, and none wakes it. A forward no longer runs the validator's nine prompt timers, unless one is due.
- A leader finds each account once, for both its trial and its slice, and copies each transfer twice less.

| cores, among ten at 48,000 a second, without LTO | API | leader's checks | core thread | blocks' signatures | all |
|---|---|---|---|---|---|
| before | 0.130 | 0.035 | 0.131 | 0.208 | 0.632 |
| after | 0.112 | 0.029 | 0.122 | 0.205 | 0.591 |

That is 0.94. **With LTO and beside 0.3.0 it is 0.88:** 0.512 and 0.507 cores against 0.581 and 0.574, on seeds 1 and 2, with the core thread at 0.82. The first column is the first change, the second the second, and the third the rest. The blocks' signatures are a third, and are [near their roofline](signature-sum.md).

**That run's waits were 25 ms longer,** on a machine with no idle time, and half of that was in checking after the close. Batches then grew until 40 ms before the close, which we think filled the last slices. So they now shrink sooner, as the list says. Neither comparison was made again. The lab's stage of forwarding now reads about 5 ms longer, and the wait for the close as much shorter.

One comparison was void: `run` starts its validators inside the lab's own program, so an optimised `tidewater` beside it changes nothing. `fleet` on one host does run that.

## Why forwarding seemed slower

[Among 150](where-the-time-goes.md#among-150-after-routing-around-the-slow) it took 10 to 25 ms longer than in 0.3.0. We guessed at the filling of datagrams, but that stage begins only when a datagram leaves.
**Protocol 3 draws other leaders from the same seed,** and a run has only about twenty, so their mean distance differs. These are 20 real validators on five continents, at 2,000 a second for 28 s, and forecasts of 150 at 24,000 for 14 s.

| | forwarding: mean; median | the forecast's p50 / p99 |
|---|---|---|
| 0.3.0, seed 1 | 64; 54 ms | 523 / 806 |
| the new build under protocol 2, so with the same leaders | 68; 60 | 524 / 808 |
| under protocol 3, seed 1 | 58; 50 | 493 / 762 |
| seed 2 | 73; 66 | 500 / 777 |
| seed 3 | 72; 82 | |

So the draw alone moves it by as much as was seen, and either way. We did not redo the runs among 150, and the 4 to 6 ms between the first two rows is unexplained. To compare builds, give both one protocol, or several seeds.

## What was left

- **A block's limit stays at 100,000, and the API's seats as they were.** With slots of 160 ms they allow 625,000 a second, so neither binds yet.
- **Closing a slice on a worker** would take 7% off the leader's core thread, and its tree 4% more. But a leader's own slices would then come back later, and out of step with its cadence.
- **Page faults** were 4% of the core thread, nearly all in a block's body while the heap still grew. Nothing was changed.
- **Holding back by the size of recent blocks,** and not by their limit, would shorten a backlog by a third. Two censors in a row could then have clients refused.

## Ten validators on three cores

The cores were set aside, on a machine whose others were overloaded. While its host stole a tenth or more and files were being copied on those cores, `60094963` carried 74% of its best in `bench-overload`, and collapsed in the steep one to 4,600 a second with 762,703 unanswered.
Both had slots of up to 2.2 s and a late generator. These later runs had 1 or 2% stolen. Each ran once, with LTO.

| | best, a second | in the overload | unanswered | slowest outcome | the backlog ends at |
|---|---|---|---|---|---|
| `bench-overload`, with the changes below and [prefetches in bursts](one-among-1200.md#a-fourth-pass-prefetches-in-bursts) | all 14,000 | 23,315 | 0 | 1,470 ms | 62 s |
| `bench-overload-steep` on `60094963`, with a generator 13 ms late | 25,313 | 19,116 (76%) | 0 | 1,724 ms | 94 s |
| the same with the changes | 26,430 | **18,854 (71%)** | 0 | 1,304 ms | 88 s |

**The steep one still misses its 90%, and the changes did not move it.** The first passes, but its steps are too low to find this processor's best.

A profile of an overload gave the core a quarter, and the streams' thread a fifth. Saying `busy` is the smaller part of that: the thread takes a sixth at 14,000 a second too, for it wakes, reads and writes for each millisecond's lines.
A validator takes 0.16 to 0.18 of its 0.3 cores at a few thousand a second, so what the flood takes comes out of the smaller part.

| change | in a profile without LTO, once each |
|---|---|
| After a chunk of nothing but `busy`, a stream gathers its answers for 10 ms. They are written without the JSON library | that thread from 17.7 to 16.0%, with a tenth more refusals |
| What the outbox's review reads of a transfer lies together, and is fetched in a loop of its own. With LTO the review had taken 5% | about a quarter less, which is near the noise |

To reach 90%, a full node would have to stop reading its streams for a while, and a backlog be reviewed only when a block or a window ends. Both change what clients or leaders see, and neither was built.
No run here showed the flow's fixes [860](bugs/bug-860-the-order-of-a-short-fan-out.md) and [861](bugs/bug-861-an-overload-passes-for-an-accident.md) at fault, but these lines are never full, so that says little.
