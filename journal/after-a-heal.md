# The first seconds after a heal or a restart

Every scenario was run once on c40e5e8, each alone on a machine of 8 cores. Six broke promise 4, by 2.03 to 2.6 s, just after a heal or a restart of all.

## The backlog came all at once

In four of them the reports show the same thing. The first block of the backlog was three to seven times the usual size, and took three to nine times as long to be held: 857 ms
for 5,948 transfers in `collectors-and-restarts`, and 692 ms for 10,105 in `all-restart-often`. The machines were half idle on average, but not in that second.

The limit halves while nothing becomes final. But it went back to a full block with the first final one, and a restart never lowered it. An [earlier slow start](healing.md) had gone with the
old throttle. The limit now begins at what the chain last carried, and grows by a quarter a slot.

Forecasts of `forecast-tight-heal`, seeds 1 to 8:

| workers slowed | | slowest outcome, ms | honest slots skipped | p99, s |
|---|---|---|---|---|
| 20 times | before | 683 to 1,694 | up to 4% | 9.6 to 12.6 |
| | after | 571 to 805 | none | 9.0 to 12.8 |
| 40 times | before | 1,216 to 4,315, six over 2 s | up to 20% | 12.3 to 18.0 |
| | after | 674 to 1,089 | none | 11.1 to 17.9 |

**It has a price** where the machines had room: the backlog drains later. In one forecast each of `forecast-shared-heal`, with 1,200 validators, p99 went from 8.8 to 10.2 s. The slowest outcome
was 644 ms in both. An idle chain that stalls needs 8 s to get back to full blocks.

Doubling from the smallest block was not built. Reports take two or three slots, in which it would overshoot four to eight times. Nor does it begin from the last block alone where more are known, for a liar
who stalls the chain could make that empty.

**A floor of 1,500 transfers was a mistake.** It failed the test in which links of 5 Mbit/s must recover from overload, for there a block of 700 is too much. The floor is now the least limit, 250.
That test's case is on a knife's edge: of seeds 1 to 8, three met its bound before, three with that floor, and five now.

## A window that could not become final

In `audit-liars-and-disks`, a region heard the others and was not heard. It made certificates that they could not, and voted to skip a window that they had yet to begin.
After the heal that window's blocks had under 60% of the notar votes, and stood by fallback votes alone. Its leader kept the cadence through all four, so nothing was final for 1.6 s more.
`example-44` shows the same delay in its report, after a fifth woke from a pause. We have no trace of that run.

The leader now closes the rest of such a window at once. In 16 simulated heals, the longest wait for finality fell from 2,090 ms to 1,230.

The voters could have given the window up instead. That loses its blocks, and it would be one more way for liars to get an honest leader skipped. Here the worst that they can do, with the help of
an honest vote to skip, is to make three blocks short.

## A round trip for each block

In `relapse`, a liar keeps a long stretch from finality, and then settles it with one certificate. The chain is then final again only once 2% of the stake has come back. That took 23 s, and `finality_resumes` allows 10.
We first suspected the check, for promise 4 counts a validator as crashed until it votes. But the trace showed it fetching 160 empty blocks one after another, twice. Only a descendant's header names such a block, and
peers sent ancestors' headers only while those were not final. They now keep the headers of blocks that have no certificates of their own, and send those too.

They keep them in memory, so peers that have restarted since are as slow as before.

**`relapse` still failed.** In one run, catching up took 4 s in place of 23. But the validator then waited for its fence, nine windows on, for the liar kept the chain moving: 12.5 s in all. It could resume
from its log when nothing becomes *final*, and not only when nothing is certified. That would give liars one more way to have a restored backup trusted, so it needs its own argument, and was not done.
And when the stretch of 130 slots became final, one validator took 2.7 s to work through it, which broke promise 4 there. [Both were taken up later](ending-a-stretch.md).

## A one-round certificate after a restart

In `audit-heavy` a validator announced one, and did not serve it later. Its block had closed 280 ms before all were killed, so it was the last final one, which 7eb0402 has since covered. But where votes wait to go to all
together, several blocks can be without theirs at a restart. The log now names all such among the last seventeen.

## A second round of fetching

With all that, `partitions` still missed its limit of 2 s from a heal to the next announcement, with 2,066 ms. Tokyo had missed 26 blocks, and fetched 24 at a time, so the last two cost their own round trips.
It now fetches 32, which is all that a validator can lack and still serve. In real runs of that partition alone, seeds 1 to 4:

| at a time | from the heal to the announcement, ms |
|---|---|
| 24 | 2,476, 1,938, 2,415, 2,081 |
| 32 | 2,175, 1,748, 1,892, 1,970 |

**So that scenario is still on the edge.** The rest is the [share of those who catch up](catching-up.md), which begins at a sixteenth however light the load. One forecast each of `forecast-shared-return` had the same p99 with both.

## Details of the design as built

A window after five that have only skip certificates must have one too, because nobody honest skips that far ahead of its ready window. So a validator that was cut off can vote to skip it before it has found that parent.
