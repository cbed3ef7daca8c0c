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

Doubling from the smallest block was not built. Reports take two or three slots, in which it would overshoot four to eight times. Nor does it begin from the last block alone where more are known, for a liar
who stalls the chain could make that empty.

**A floor of 1,500 transfers was a mistake.** It failed the test in which links of 5 Mbit/s must recover from overload, for there a block of 700 is too much. The floor is now the least limit, 250.
That test's case is on a knife's edge: of seeds 1 to 8, three met its bound before, three with that floor, and five now.
