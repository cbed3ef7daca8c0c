# Two slots to a window

*Replaced:* a window has four slots again. [The standstill](standstill.md#no-pauses-and-four-slots) says why.

**The problem.** A leader whose blocks are valid and empty breaks no rule, and holds up every transfer for its whole window. With the white
paper's four slots, 19% of the stake censoring and 20% crashed, p99 was 3.5 to 4 s, against a goal of 2.5. No timeout or pause helps, since
nothing is late. But each change of leader has a price: its first block waits for a certificate, forwarders must aim anew, and a liar who
fails its window costs one timeout however short that is.

**Options.** Four slots is 90afe18, one is 6d67851, and two is 34ced1b. They skip 3, 5 and 4 windows ahead, which makes a longer run of absent
leaders about as rare in time. The figures are all from `forecast`, on five continents, with b9dcb56 and those two constants changed.

With 40 validators, 300/s for 180 s, 19% lying and 20% crashed. Each is the median p99 of seeds 7301 to 7306, in ms, and their range:

| lie | goal | four | two | one |
|---|---|---|---|---|
| `censor` | 2,500 | **3,762** (2,360 to 4,729) | 2,268 (1,987 to 2,537) | 1,571 (1,433 to 1,818) |
| `equivocating` | 1,700 | 1,336 (1,118 to 1,692) | 1,388 (1,180 to 1,640) | 1,360 (1,181 to 1,562) |
| `drip` | 1,700 | **1,793** (1,436 to 2,816) | **1,729** (1,645 to 2,096) | **1,764** (1,666 to 1,873) |
| `withholding` | 2,200 | 1,904 (1,427 to 2,413) | 1,713 (1,397 to 1,935) | 1,638 (1,543 to 1,823) |
| `mix` | 2,200 | 1,516 (1,092 to 2,046) | 1,576 (1,140 to 1,763) | 1,440 (1,222 to 1,696) |

Without liars, one run each, of 16 validators for 30 s unless it says otherwise:

| case | four | two | one |
|---|---|---|---|
| 48,000/s: p50 / p99 | 480 / 762 | 479 / 755 | 491 / 765 |
| the same: bytes received for a transfer | 169 | 170 | 170 |
| 66,000/s: final a second | 59,940 | 59,940 | 59,940 |
| the same: bytes | 164 | 170 | 178 |
| 48,000/s, 20% killed: p50 / p99 | 546 / 1,199 | 536 / 842 | 543 / 844 |
| 150 validators, 6,000/s for 20 s, 20% killed: p50 / p99 | 595 / 1,029 | 581 / 1,041 | 583 / 888 |
| 12,000/s, workers 50 times slower: final a second | 2,910 | 3,180 | 2,570 |
| the same: block interval, and bytes | 407 ms, 299 | 400 ms, 355 | 515 ms, 453 |

The high p99s with a fifth killed come with a slot that was waited for in vain, as when the leader of the moment is among the killed. That is the luck of the
schedule: an earlier run had it with two slots, and not with four.

**Why two.** Four misses `censor` by half. Two and one meet the same goals, and all three miss `drip`, by 2 to 5%: a block that is valid and up to 480 ms
late is no offence. One is better against censors, and worse wherever machines are slow. There every block waits for the
certificate of the one before, and the slots stretched. We expect that, though we did not measure it, to be the
state of a large committee under load. With two, `censor` has only a tenth to spare, and one seed in six was over.

A validator that restarts now sits out eleven windows of two slots, about 8 s, where it was nine of four.

**What we had wrong.**

- We expected two slots to be a plain gain. Before offenders were paused (09d3dda, seeds 901 to 905) it was worse than four against every liar but
  the censor: `equivocating` 1,735 against 1,384, `drip` 1,846 against 1,590, `withholding` 2,280 against 1,970 (four seeds). Short windows need the pauses.
- Forwarders knew when a window ends only once one of its blocks had closed, and a new leader took the cadence only from the last window. Both now look across windows.
- The model check had never held a whole window. When it did, its own test of its reduction failed: it did not show a validator the skip certificates that
  end `SafeToNotar`. It does now, and finds a tenth more states in the largest such run, and no violation.

**Not measured.** A committee of 1,200 with either shorter window, and the three side by side on real processes. With one slot, the tests of Votor's rules for
a window's later slots have nothing to test, and were not run.
