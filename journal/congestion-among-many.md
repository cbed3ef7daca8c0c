# Congestion control, after 1,200 real validators

[The controller](congestion-control.md) throttled no block among 1,200 real validators at up to 32,000/s. At 48,000/s their processors ran out. It then carried 32,000 to 36,000/s, and four honest leaders lost slots.
The mends below were measured in forecasts and unit tests. None has run among 1,200.

## A burst is no congestion

Among 1,200, 120 ms in which one machine loses everything reads as a loss of 18%, and that leader shrank its own blocks. Such a leader now follows only the reports, its send queue and stalls.
We first asked that a heavy loss last 260 ms. That failed, for the reading of a burst of 200 ms stays heavy for over 400. But it peaks within 120 ms of turning heavy, so the loss must now still be rising after 260.
No limit of the gauge's test changed. The price is that a large committee reacts about 260 ms later to a heavy loss that has made no certificate late.

## A backlog that skips hid

In the real run the limit jumped to 24,000 after one light window, and three such blocks stalled the chain. Three of the four skipped leaders had their parent in time, but saw certificates 400 ms or more after the others. They were collectors on full machines.
A forecast shows two faults that would explain the jump. Checks that a notarization had spared counted as done in no time, so the slowest workers seemed fast. And a skip cancels the waiting checks, which looked like rest.

Ten validators with two workers that are 6 to 40 times slower carry 3,500 to 7,000/s. These are totals and means of seeds 1 to 12, on which the rule was chosen:

| | at 12,000/s: leaders skipped | slowest outcome, ms | carried a second | at 3,300/s: p99, ms |
|---|---|---|---|---|
| before | 11 | 1,386 | 4,731 | 1,028 |
| spared checks are no speed | 8 | 1,310 | 4,454 | |
| and a long wait counts though it was cancelled; a quarter of rest is allowed | 3 | 842 | 4,465 | 1,148 |
| the same, and spared checks never count | 3 | 821 | 3,785 | |
| **the third row, but only a long wait is allowed rest** | 4 | 971 | 4,529 | 1,102 |

On the fresh seeds 21 to 32 the third row took the skipped leaders from 8 to 2. We chose the last, for it costs less just under the capacity. It still costs 4% of the throughput and 7% of that p99.

These changed the skips of eight seeds from 7 to between 5 and 13, and were left out: heeding the next leader's own report; growing half as fast, which cost 15% of the throughput; and growing to the geometric mean of load and speed.
Forecasts give each thread a core of its own, so they cannot show a collector whose vote checks starve. Twenty real validators on three cores at 24,000/s showed nothing either: they carried a few hundred a second, and 0.1.0 next to none. Their largest cost was HTTP, with over a million answers of "busy".

## A brake that wasted the line

The brake could cut blocks to 125 transfers. Such a block takes over half the bytes of one of 300, and on thin lines nearly every leader made one or two. Its floor is now the capacity's, 250.

| the longest wait, s | floor of 125 | of 250 | a harmless loss at most halves | and a send queue alone is harmless |
|---|---|---|---|---|
| twenty on 5 Mbit/s, three seeds | 74; 67; 67 | 56; 51; 53 | 70; 66; 72 | 56; 48; 53 |
| own lines of 10 Mbit/s, mean of six | 10.5 | 10.0 | 10.6 | 10.6 |

The best fixed limit on the own lines had 6.2 s, so they still drain at about 60% of its rate. Two of those six seeds skip two leaders in a row with every option, as they did before.

## Forged gaps

Liars who lose four fifths for a tenth of the time were not among the links that usually lose most, if honest links lose 6%. Links are now ranked by the mean of the loss squared. Throttled blocks went from about 40 a seed to none in 20 of 24 seeds.
The rest came of a young gauge that had not learned the wires' loss. Presuming 2% on every link mended those, but hid late echoes, and cost two leaders in a row on thin links.
So only a small committee's incoming links are presumed to lose, and the echoes start from what those have learned.

## What failed, or was not reproduced

- **A slower cadence on crowded machines.** In [this patch](patches/slow-cadence.patch) a block takes a slot and the queue, and is one slice. Machines that are far too small then made 11 to 20 blocks in 36 s, where they had made up to 6, and 12 are wanted.
  But with 39% down the slowest certificate got no better, and once took 3.2 s. Longer slots made fewer blocks.
- **A smaller first window** of 16 or 24 requests leaves `thin-return` over 2 s in about one seed of ten.
- **A machine that pauses.** Three real validators on one machine fetched at 0.35 MB/s for 35 s. In the pacer's test, pauses of 300 to 450 ms in every 500 slow it up to twelvefold, but only to about 2.4 MB/s.
- **The last to vote again** after a fifth's return took 23 s. The last ten all started 2.5 to 4 s late, and seem to have shared two machines. The other 230 voted at least 5 s before the last.
