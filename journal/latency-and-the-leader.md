# Latency above the floor, the leader's core thread, and the load generator

Three aims: 510 / 790 ms in a forecast of 150, 200,000 transfers a second among five, and a generator that adds nothing to what it measures. **The first two are missed.**

## Small changes to the way of a transfer

Forecasts of 150 validators on five continents at 48,000/s, five to a machine of 60,000 datagrams a second, with a relay cap of 120%, protocol 1 and seed 1. Differences of 3 ms are noise.

| for 10 s | p50 / p99 | datagrams a transfer | sent again |
|---|---|---|---|
| before | 535 / 808 | 0.1313 | 71 |
| A: turn to the next leader 10 ms early, not 40; fill a datagram for 10 ms, not 20; the seal to collectors first; no spreading into a block's last 48 ms; three collectors for each far validator | 524 / 793 | 0.1335 | 1,204 |
| B: A, but the seal dates a close, and a datagram waits the less the nearer a close is | 525 / 793 | 0.1326 | 953 |
| B, turning at the very end | 527 / 793 | 0.1328 | 4,875 |
| B, spreading up to the close | 529 / 797 | 0.1337 | 1,312 |
| B, with a slice cut 14 ms before the close, so that the last is small | 527 / 799 | 0.1363 | 2,762 |

We kept A, and the seal's date, which takes about 5 ms off a window's first block. Waiting by the close gained nothing that showed, for more code. A's five parts were not measured again one by one.
In an earlier study, on other sizes, they gained 6 / 6, 4 / 5, 4 / 3, 5 / 4, and nothing unless a region has no collector.
For 20 s, **what we kept gives 520 / 793,** where 0.1.0 gives 535 / 809 and the code before these changes 532 / 807. The aim was set beside a figure of 546 / 832 for 0.1.0, whose flags we could not find.

What is left is mostly the witnesses' words. With a nearly empty last slice a block was held 20 ms sooner, and certified only 5 ms sooner.

**`liars_who_drop_pieces_do_not_draw_out_an_overloads_backlog` is not settled.** It compares two lies on each of 24 seeds, and allows a difference of 2 s. On protocol 2's leaders the differences run from −25 s to +11 s,
and five seeds miss the limit before these changes, and three after. So its own seeds passed by luck, and on them it failed once these changes had landed. It is unchanged. We suspect how slowly blocks grow after an overload.

## The 22 ms of forwarding

Among 1,200 real validators, a transfer reached the leader's queue in a mean of 104 ms, where the forecast had 81. **That is still not explained.**

- It is not where the leaders were. Weighted by their blocks, the wires of that run come to 60.3 ms, against 61.4 for all.
- The 104 is of the whole run, and 29% of its transfers came at 57,000/s, when blocks were full. But its median was 95, so most transfers lost the time.
- Sixteen real validators on 32 cores, at 40,000/s, take 65 ms, so the code alone does not lose it.
- Our guess is the eight hand-overs between threads on busy machines, and a generator whose sending threads stood behind its checking. Those threads now go first.

The report now splits that way into `submitting`, `holding` and `forwarding`, so the next large run will say.

## The leader's core thread

| change | why |
|---|---|
| The trial is the execution | In three blocks of four the leader knows the parent from the start |
| No table of repeats | The node's verifier remembers what has passed, and a copy fails its trial |
| Turns only in a backlog | While under an eighth of a block waits, the order of arrival is fair enough |
| The outbox looks up a batch first | Its cache misses then overlap. A change of stage no longer touches the sender's sums |
| A check waits for 256 transfers, not 64, but still only a millisecond | Waking threads was a third of the core's time |

They were not measured one by one. This is less work on the core thread, and none has moved to another: trying needs the ledger, which only that thread may read.
At 200,000/s the five core threads took 2.8 cores together. Functions of the outbox were 0.13 of those, or 0.7 µs a transfer, without the maps and the ledger that they call.

All runs are of `bench-large-blocks` on 32 cores, with the checker judging.

| code | host | offered | final a second | p99, ms |
|---|---|---|---|---|
| the first four changes, one thread for the API | quiet | 200,000 for 10 s | 201,151; 185,469 beside a profiler | **1,367**; 991 |
| the same | quiet | 240,000 for 10 s | 200,253 | 2,394 |
| all five, and the API's lanes | starved | 200,000 for 20 s | **114,386; 57,027; 152,184** | **never; never; 8,490** |
| the same without the five, alternately | starved | the same | 52,055; 38,878; 50,449 | never |

On the starved host the processors waited 60 to 296 s in a run, against under 1 s, and five of those six runs are void. Five left transfers unanswered, and three had slots of over two seconds. No answer was wrong.

**They show a collapse, which the starving only set off.** One to two million transfers were sent again, and the inbox dropped tens of thousands of live messages, which share a queue with pieces.
We think that the API's one thread had been limiting what a leader was offered. Now each forwarder may have a whole block on its way, and nothing tells it that the leader's core thread is behind.
All this was before the new congestion control. Next: bound that credit by what the leader's core takes in, and serve pieces before forwards. [That was done](busy-leaders.md), and was the smaller part.

## The generator

These are gains of the lab, and not of the product.

- Receipts are read without the JSON library's copy, and climb their paths together, 64 at most. Each is timed when its batch has been verified.
- Merchants of one host that are shown the very same proof share one check. That spares some of them the 1.5 ms that a real client would wait.
- Nonces are a stride apart, so a signature costs one addition of points, and no key is expanded.
- It sends every millisecond, not every two.

At 200,000/s it took 4.9 µs to check a receipt, where 24 had been measured on another machine, and 3.9 to sign. With pacing, the network and the record, that is 19 µs a transfer.
A fleet could already deal a region's clients to several hosts, which a test now does. It goes on without a few sick hosts, and the report counts TCP's retransmissions.
