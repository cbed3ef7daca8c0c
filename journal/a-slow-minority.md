# A slow minority

**The problem.** A minority that is slow must not set the chain's pace, and one that the chain needs must not stop finality. [Forecasts](the-tail-in-forecasts.md#1-a-slow-minority) had shown three ways in which it did: by its [disks](bugs/bug-1078-slow-disks-choke-the-chain.md), by its lines, and by its processors.

Figures are from forecasts under protocol 3 unless they say otherwise, in ms, as the geometric mean of the seeds and then the worst. Runs are chaotic. No placebo was run here, so differences of a fifth mean little.

## Whose line is it?

On a congested line no block counts as late, so that all are heard when the line is everybody's. A minority with lossy lines of its own is heard too, and cuts every block.

| a congested line is no excuse | [28% loses 30%](../scenarios/forecast-lossy-minority.toml): p99, six seeds | one thin line for all: percent of slots skipped, 23 seeds |
|---|---|---|
| unchanged | 1,862; 2,686 | 4.5; 10 |
| ever | 1,042; 1,263 | 5.9; 10 |
| ever, but it makes nobody trail | 1,076; 1,370 | 6.6; 16 |
| once it has lasted 2.2 s | 1,494; 2,031 | |
| if no certificate was overdue for 2.2 s | 1,045; 1,263 | 5.8; 11 |
| if no slot was skipped either | 1,045; 1,263 | 5.1; 10 |
| *with a shared check and the steps of the third section: unchanged* | | 4.0; 9 |
| after loss before three blocks in a row | 1,328; 2,214 | 3.8; 9 |
| after two | 1,083; 1,245 | 3.6; 12 |
| **after two, with nothing overdue or skipped for 2.2 s** | **1,078; 1,245** | **3.7; 9** |

We guessed that the harm came from the resignations of those who trail, and were wrong: the third row is the worst. What tells the two apart is that a shared line's loss ends within a block or two, when leaders cut theirs, or else the chain stumbles. Our own goes on, and the chain does not notice.
Liars can make the chain stumble in their own windows. That only brings back the old rule for 2.2 s. So does a dead leader's window.

**It has not shipped,** and is in [a patch](patches/lossy-lines-are-late.patch). It does no harm over those 23 seeds, but it still takes a shared line for its own now and then. That moves one seed of `a_long_backlog_does_not_bring_an_overload_back_…` to 10.8% under protocol 1, past its limit of 8%. With runs shared as they now are, one lossy seed of six also had a p99 of 2,869. The next thing to try is to remember a stumble for as long as the line has a limit, unless we were late before it.

A lossy leader also still cuts its own blocks. Under protocol 1 two of them lead just as the loss begins, and that seed keeps a p99 of over 3 s.

## Sharing a run's check

See [bug 1048](bugs/bug-1048-one-thread-for-a-run.md). We hoped that it would also shorten every validator's way from a block's close to its vote. It does not, for a slice's check is only 6 ms.

| `forecast-tail-calm` for 8 s, six seeds | p50 | p99 |
|---|---|---|
| runs are whole | 734; 874 | 1,326; 2,047 |
| cut as whole signatures are: a small slice in four | 736; 932 | 1,332; 2,329 |
| and a large one in parts of 512 | 728; 838 | 1,290; 2,069 |

| 2,048 halves on one busy core, in parts of | 2,048 | 1,024 | 512 | 256 | 64 |
|---|---|---|---|---|---|
| AVX-512 | 5.8 | 6.0 | 6.6 | 7.5 | 10.7 |
| AVX2 | 11.6 | 12.2 | 13.3 | 15.1 | 20.8 |

So a run is cut only for workers whose measured capacity is under the default limit. Cutting every small one also moved one seed each of two tests of thin lines past their limits.

## Slow processors that are needed

**The two rules of this section have not shipped,** and are in [a patch](patches/follow-the-needed.patch). Liars steer the first, as told below. And on real machines a build with both throttled 12 to 15 blocks, against 1. So the fault is still open.

In [`forecast-needed-slow`](../scenarios/forecast-needed-slow.toml), 28% can check two thirds of the load, and 19% dies.

| the longest wait for an outcome | seeds | |
|---|---|---|
| unchanged | 6 | 11,567; 21,953 |
| runs are shared, and a needed fifth is followed | 6 | 6,511; 12,596 |
| and workers ask for less from a wait of 100 ms on, down to a quarter at 600 | 6 | 1,326; 2,224 |
| down to a quarter at 300 | 6 | 1,566; 6,630 |
| *runs are shared only among slow workers:* from 100 ms on, to 600 | 12 | 1,520; 3,461 |
| **from a slot on, to 700** | 12 | **1,599; 3,633** |

The last two are alike, and the last leaves a burst on fast workers alone. The chain carries about 2,700 a second, which is all that the slow can check.

On 14 real processes, with seed 1 on crowded cores, 0.4.0 carried 722 a second and an outcome took 17,240. With the patch it carries 3,585, every transfer is answered, and an outcome takes 1,149.

A fifth is followed only if the others who are heard cannot make a certificate. We reckoned that liars gain nothing by it, since they could as well not vote. That was wrong. A model that tested the change, and wrote none of it, had a fifth dead, 19% report no capacity and 2% slow. That 2% then set the limit, and the p99 was 14 s against 2 to 3.5.

### What still stands in the way

**The two seconds are missed in five seeds of twelve.** When the slow are first needed, their reports do not count, for they were late. A backlog then goes out in one block of two or three times what they can check. It gets only a fallback certificate, which spares no checks.

It is far worse if the 19% is heard and withholds its votes. Each of the slow is then late now and then, though one of them is always needed.

| 28% is slow, and 19% withholds, six seeds | the longest wait |
|---|---|
| the patch, but asking for less from 100 ms on | 12,096; 13,701 |
| [blocks grow past the capacity of the late by half at a time](patches/grow-past-the-late-by-halves.patch) | 7,561; 9,901 |
| by a quarter; by doubling | 8,425; 10,561, and 8,039; 11,672 |
| by half, and the late count for 1.6 s after a block is 500 ms overdue | 6,400; 12,219 |
| for 30 s | 3,583; 6,957 |

None reaches two seconds. The last lets one lying leader hand the pace to the slow. Growing by halves also helped a little beside the dead, but it lets a slow third that is not needed delay a backlog, and fails that test. So none has shipped.

If a fallback certificate spared the checks, the queue would vanish at once. But it proves only that a fifth of the stake voted for the block, so liars with a fifth could then make a forgery final. We did not try it.
