# A leader that is short of processor

Two signs pointed at the leader. Five validators with a limit of 100,000 [collapsed](latency-and-the-leader.md#the-leaders-core-thread) at 200,000/s on a starved host.
And among 1,200 on machines without AVX-512, 32,000/s had a p99 of 1,998 ms with two workers and 1,042 with four, though the machines were about half idle.
**Five now carry 200,000/s. More load than their machine can take still lowers what they carry.**

All runs of five are `bench-large-blocks`, mostly with another load, on 32 virtual EPYC cores without AVX-512, which the load generator shares. Each pair of builds ran alternately, three times.

## At 200,000 a second

Three changes were measured together, and not one by one.

| change | why |
|---|---|
| Forwarded transfers are checked on up to six threads of their own | Only one validator leads at a time, so `workers` is the wrong bound. A batch waits longer for each job that is running, so slow machines get larger ones |
| They have their own queue in the inbox | A peer's pieces stood behind its forwards, and were dropped with them |
| A leader reports its queue by its measured speed | It reckoned at the block limit. A slower leader's forwarders saw no congestion, and sent again what had waited 660 ms |

| p99, ms | 1 | 2 | 3 |
|---|---|---|---|
| before, for 8 s | **never:** it carried 86,484/s | 479 | 476 |
| after, for 8 s | 471 | 476 | 472 |
| the scenario as it is, on 9bbb2ca6 | **never:** it carried 88,702/s | 482 | 480 |
| the same with all on this page, and faster signatures | 468 | 459 | 457 |

So earlier work had already brought the good runs from 1,367 to under 500. Both collapses came in a fresh machine's first run, when its memory had never been touched, and the new code never ran first. So it is not shown that these changes prevent them. They have not run among 1,200.

## At 330,000 a second

Blocks hold 250,000/s. The figures are thousands final a second, from 5 s into the overload, with the seconds that the host withheld its processors in brackets. The generator was often late.

| each on top of the last | 1 | 2 | 3 | core thread, cores |
|---|---|---|---|---|
| before, for 7 s | 65 (2) | 69 (1) | 77 (1) | |
| the three changes, for 7 s | 57 (2) | 81 (2) | 96 (0) | |
| the same, for 9 s | 62 (1) | 75 (2) | 78 (1) | 0.63 |
| echoes get a margin that grows with the block limit | 56 (2) | 57 (1) | 78 (1) | 0.66 |
| the same, on a starved host | 16 (191) | 61 (115) | 51 (18) | 0.47 to 0.65 |
| a sampled backlog, a pause after "busy", and credit by the round trip | 53 (102) | 62 (113) | 79 (123) | 0.39 to 0.43 |
| **the same, later** | 88 (68) | 84 (51) | **141** (6) | 0.54 to 0.59 |
| the API's checks at the lowest priority, which we left out | 117 (7) | 85 (68) | 137 (16) | 0.55 to 0.61 |

The last two rows may also hold other work that landed meanwhile, such as faster signatures. So the step from about 70 to about 130 on a quiet host is not a paired comparison.

**Our guess was the leader's own work, and it was wrong.** In a profile of the core threads, a quarter went to finding accounts and a tenth to going through the outbox.
Every forwarder held each waiting transfer against the balances after every block, so a backlog took the time in which it could have been paid. It now judges one in 16, and the rest only if one of those fails.
Look-ups are also warmed 64 at a time, not 4,096. Samples in `Accounts::find` fell from 2,700 to 3,000 to about 500. Nothing of the leader's trial has moved off the core thread.

**Late echoes looked like loss,** on loopback. A core thread that executes a large block echoes nothing for longer than 60 ms. The longer margin took the blocks that a leader cut by itself from 16 to 3 in one pair, and alone it gained no throughput.

**Retries grew without bound.** The pause took the answers of "busy" from 2.1 to 2.4 million to 1.0 to 1.4.

**Each forwarder could have a whole block unanswered.** With the bound, the inbox dropped no forwards, where it had dropped up to 43,000 datagrams, and about half as many transfers were sent again.

**What is left.** About 450,000 transfers in 9 s are still sent to a second leader. Blocks of 100,000 take up to 900 ms to be held, validators report that they are behind, and sizes swing between 10,000 and 100,000.
The outbox is one table that doubles, and in some profiles clearing its fresh pages seems to have been the core thread's largest cost.

## The 22 ms of forwarding

Among 1,200, at 12,000 to 32,000/s, the mean way to the leader's queue splits like this. The forecast allows about 8 for the first row, and 73 for the other two.

| ms | two workers | four workers |
|---|---|---|
| from the client to its validator's core thread | 43 | 15 |
| held by the forwarder | 2 | 1 |
| from there until the leader has checked it | 145 | 88 |

So it is not the forwarder. Traces of a run with two workers show medians of 52 to 79 ms at leaders that kept up, and of 140 to 450 at those with a backlog to check. The forecast charges AVX-512's cost for those checks, on cores that nobody shares.
That points to the leader's checks for 15 ms and the API for 7, but it is another run on other machines, and no proof.

## Not done

- The forecast of 150 at 48,000/s gave 524 / 792 for 10 s before these changes, none of which is aimed at it. The aim of 510 / 790 is still missed.
- At 57,000/s with 60 clients it gives 530 / 794, so a calm chain needs no other order in its queue. Forwarders still get equal turns: [two steps towards oldest first](a-fifth-dies.md#what-was-tried) gained nothing.
- The forecast's costs were not measured again, and its leader still checks on its workers.
- `overspender` misses its limit of 30 MB of growth: 35 before these changes, 43 with the first three, and 38 and 31 with all. The last of those runs also skipped a window, on four cores that it shared with two other runs. Neither was looked into.
