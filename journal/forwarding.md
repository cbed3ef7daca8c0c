# Getting a transfer to the leader

Sending to two leaders, the credit and the timeouts have since been [replaced](late-is-not-lost.md).

**The problem.** A transfer that reaches a leader just after its last block has closed waits a round trip to be noticed,
and then most of a slot. One window in 1.6 s and a way of up to 160 ms would make that roughly 4% of transfers, which is all of p99.

**What we do.** The validator predicts when the window ends and sends to whoever will be building on arrival. Within 40 ms
of the end it sends to both. With no faults, 5 of 960,000 transfers had to be sent to a further leader (16 validators,
48,000/s, five continents, one machine). Forwarding takes 74 ms on average, and the wires are nearly all of that.

## The collapse

The first version sent everything at once, and again whenever an acknowledgement was 40 ms late. It passed its first
runs at light load. Then it ran at 48,000/s on a machine that other work had overloaded (b741537). The leader fell behind,
so acknowledgements were late, so everything was sent again. For 1.4 million transfers offered, **49 million** were sent
again. They crowded the pieces out of the inbox, every leader timed out, and nothing was final from 15 s on.

We had thought of loss, and not of lateness. The fix (ddb7f8c) is TCP's: a credit of unanswered transfers, and a wait that
grows while answers are late. The validators' credits add up to two blocks, however many they are. On a quiet machine that
could carry only about 36,000/s (32 AMD cores without AVX-512, one run each):

| offered | sent again, before | after | final a second, before | after |
|---|---|---|---|---|
| 48,000/s | 407,000 | 186,000 | 34,241 | 35,609 |
| 66,000/s | 557,000 | 155,000 | 34,390 | 39,433 |
| 48,000/s, a fifth crashed | 1,253,000 | 470,000 | 41,881 | 41,722 |

That machine was not slow enough to collapse either version, so it shows less than the first run did.

## Keeping blocks full

At 66,000/s offered, blocks still came out short, in the middle of windows too. These are single 20 s runs of 16
validators on a Xeon that was over 90% busy, a few cores of it with other work. They guided us, and prove little.

| change, each on top of the last | final a second |
|---|---|
| none | 56,969 |
| the leader checks a repeated transfer only once | 58,712 |
| a backlog is spread over the slot; the load generator runs ahead of the validators | 50,535 |
| the old leader keeps what it has until its window is over | 56,848 |
| larger checking jobs under a backlog | 56,285 |
| the same code, 8 validators, so that the machine had room | 59,199, every block full |

**A wrong guess.** At a change of leader we sent the next one everything that had waited over 660 ms, so that its first
block would be full. But the oldest are just what the old leader is putting into its last block. The new leader spent its
first 300 ms checking transfers that it then dropped as replays.

## Saying "busy"

A fixed limit at each validator cannot bound the chain's backlog: one that suits 16 validators is 75 times too large for
1,200. A limit on age would switch on and off, and leave blocks empty in between; we did not build it. Instead, while
leaders report congestion, each validator holds three times what a block has lately taken from it.

The leader's queue is fair between senders, so under overload the heaviest senders wait longest: up to 20 s in these runs.

## Details of the design as built

A datagram fills for up to 60 ms while no block is about to close. A leader passes on what just misses its window, and a forwarder sends again whatever the blocks leave out.
