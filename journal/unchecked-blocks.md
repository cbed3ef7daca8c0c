# A notarized block waits for no checks of ours

**The problem.** [1,200 real validators](twelve-hundred.md) carried 41,000 of 48,000 transfers a second, on machines that were 62% busy on average. Signatures are half of a validator's work, and every validator checked
every one before it did anything with a block. So the chain went at the speed of its slowest quarter, less the controller's eighth, less a small first block in each window.

## The options

| | saves | against it |
|---|---|---|
| a faster verifier: one sum over a slice, in eight lanes | a quarter of a validator, by estimate | No library does it, and [we write no curve arithmetic](processor.md). Not built. |
| each validator checks a secret two thirds | a sixth | Promise 7 would hold only with high odds. Not built. |
| **drop our checks once 60% have voted for that very block** | nothing on a fast machine, and on a slow one all that it is late with | A block must be executed before it is checked, to learn its hash. |

We built the third (a312325). It trusts nothing new: a validator that catches up has always taken final blocks unchecked. It sheds work exactly when work is the trouble, and when it fails, the plain rule is the old one.
It also removed a rule. Checks now wait in the order of their slots, so those of an early leader need not be held back by hand.

## Forecasts

60 validators with two workers, 48,000/s for 30 s through six of them, seed 77, one run each. Each machine draws how much slower than measured its workers are. At 4.1 times, two workers just check 48,000 a second.

| slower by | before: final a second; p50 / p99 ms | with this and [the new credit](starved-leaders.md) (38aed58) |
|---|---|---|
| 1 | 48,491; 503 / 811 | 48,475; 499 / 777 |
| 2 to 4 | 46,114; 826 / 4,040 | 47,784; 584 / 877 |
| 2 to 5 | 36,660; 2,348 / never | 46,143; 929 / 4,768 |
| 2 to 6 | 31,071; 5,023 / never | 38,972; 2,389 / 17,294 |

In the last two rows the older forecast also had a flaw: refused clients came back one event at a time, and filled a validator's core thread, as no real node lets them. With this change alone and that flaw, those rows
carried 46,176 and 38,600.

## On real machines

15 rented machines of 4 cores, in five sites with the profile's delays, offered 48,000/s for 20 to 25 s. They are far too small for so many validators, which was the point. One run each, so a difference of a few hundred
milliseconds in p99 is noise. The first two rows ran on one set of machines, and the others on a faster one. The summaries are in `reports/tight-machines` of commit `692cd68`.

| validators | before (b0bfea7) | unchecked blocks (380949d) | and ["busy" for less](starved-leaders.md) (2633a73) | and checks at a lower priority (20142bb) |
|---|---|---|---|---|
| 45: p50 / p99 | 679 / 1,566 | 678 / 1,416 | | |
| 60: final a second | 32,133 † | 34,284 † | | |
| 60: p50 / p99 | | 603 / 890 | 751 / 2,509 | 619 / 1,005 |
| 75: final a second | | 33,064 | 33,787 | 40,469 |
| 75: honest slots skipped | | 4.3% | 4.4% | none |

† The load generator ran late. All five runs that fell behind left transfers unanswered, and one of those marked † had slots of up to 2.5 s.

**The gain was smaller than forecast.** With 45 validators one machine was 98% busy. Before, its clients waited 1.5 s in most seconds of the run. Afterwards they did so only for four seconds after it had led. But on a saturated machine
the checks still took the processor from everything else, until they were dropped: from the threads that relay, from the tunnel, and from a leader's own work. Such a machine had its pieces two seconds late.

**So the checks now have threads of a lower priority.** [We had tried that and taken it out](pacing.md#workers-at-a-lower-priority-lost), because workers that starved stopped the validator. Now only what others can do for us gives way.
That is the one change that showed clearly, in one run.

It had two prices. Ten validators and their clients on eight cores, all far too slow, carried 9,100 a second with it and 10,400 without (four seeds each; 7,900 on b0bfea7). And [a flood could starve a validator whose vote
was needed](follower-attacked.md#starving-the-checkers). So checks now give way only while certificates are sparing us some. That form has not run on several machines.

**The controller then retreated too far,** to half a block, for a validator that drops its checks seems very slow. Checks that a certificate has spared now count as done (9742630). That has run only in forecasts, where it is no clear gain:
34,104 a second against 33,837.

## What went wrong

- We raised the wait that counts as behind from 100 ms to a slot for all, and left the checks of skipped slots in the queue. A chain whose machines were all too slow then skipped a third of its honest slots, where it had
  skipped 6%. [An attack](unchecked-blocks-attacked.md) found both, and a hole in the log that was older than this change.
- A slow *leader* is still slow. It must check all that it proposes, and its window leaves a backlog that takes seconds to drain.

## Details of the design as built

Only a valid block's record goes to the log, because a restart checks no signature again.
