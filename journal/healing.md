# The two seconds after a heal

The small blocks after a stall, which this page describes, have since gone with the throttle: see [flow control](flow-control.md).

The audit of 781643d ran 200 validators on one machine and split them in halves. Finality came 2,215 ms after the heal, where 2,000 are allowed.
On the faster Xeon the same run took under a second, so we had no trace.

All runs here are 200 real validators at 300 transfers a second, on the Xeon held to 22 of its 32 threads. That took 1,969 ms at the first try.
The Xeon is a virtual machine, and what its threads got done varied by 40% within the hour. So only runs that alternated can be compared.

## Where the time went

One heal says little, for its cost depends on where in a window the split fell. `large-committee-heals` has four. In the slow ones:

| ms after the heal | what happened | why it was slow |
|---|---|---|
| to 300 | the halves hear each other's votes | they were sent again only every 550 ms, with a word of "ready" in between |
| to 700 | fallback votes, and four skip certificates | it takes a round from all to all |
| to 1,700, alongside | a notar-fallback certificate for each of the four slots, one after another | four more such rounds, for blocks that the chain had already gone round |
| 700 to 1,900 | the next leader's first block | it held the whole backlog, and waited 400 ms just for its signatures to be checked |

The processor was the bottleneck throughout: 30% checked transfers, 13% checked votes, and nearly all the rest moved datagrams.

## What changed

- **Finality comes before the backlog.** Until a block is final, blocks hold a quarter of the proven size. If even they are late, the limit
  starts from the proven size, and not from 4,000. The same goes for a restart of all, after which a first block of 11,768 transfers had taken a second.
- **No notar-fallback vote in a slot that skip certificates lead past.** Leaving a vote out cannot harm safety. The model check's `Stuck` still holds.
- **Votes are sent again every 260 ms** in a standstill. They take the place of the words, so no more datagrams are sent.
- **Absent means outlived.** When a partition begins, a leader beyond it reaches its 800 ms of silence a moment before the rest do. For that moment 60% still
  seemed present, and up to half the stake voted to skip it ahead of time. Now 60% must have been heard 600 ms after it.
- **A validator that was paused starts its timeout afresh.** After a pause of all, everyone had timed the leader out at once.

The last two have simulated tests that fail without them.

## Before and after

bc94fbc and the new code alternately, seeds 2 to 4. The figure is from each heal until the last validator had a certificate of finality, in ms.

| the machine | | twelve heals | over 2 s |
|---|---|---|---|
| slow, 0.08 cores a validator | before | 346, 420, 917, 1,712, 1,920, 2,275, 2,627, 2,908, 2,926, 3,110, 3,426, 3,563 | 7 |
| | with all but the slow start and the pause | 297, 340, 442, 988, 1,048, 1,211, 1,359, 1,377, 1,392, 1,580, 1,745, 2,003 | 1 |
| | with the slow start too: seeds 2 and 4, not alternated | 200, 332, 958, 1,051, 1,084, 1,142, 1,475, 1,834 | 0 of 8 |
| fast, 0.06 | before | 208, 370, 1,024, 1,204, 1,279, 1,325, 1,331, 1,388, 1,523, 1,616, 1,639, 1,682 | 0 |
| | with everything | 154, 175, 241, 387, 637, 646, 679, 702, 714, 752, 832, 1,125 | 0 |

In the first three rows the new builds also wrote extra traces.

**It has a price:** the backlog drains later. In the last two rows, p99 went from 7,641, 7,249 and 7,651 ms to 7,456, 8,482 and 7,600. In `forecast-shared-heal`,
with 1,200 simulated validators, the slowest outcome fell from 960 ms to 749, but p50 rose from 1,122 to 2,104 and p99 from 9,459 to 9,978.

**Too little processor still breaks the promise.** On 15 threads `large-committee` passed once, with 37 ms to spare. Beside three large forecasts it failed, with a slot of 4 s.

## Wrong guesses

- A small limit on the first block changed nothing at first. The leader had begun that block before the stall, and kept its old limit when it switched parents.
- The whole proven size was too much. Draining one backlog proved a size that the next heal, with all its votes, could not carry.
- We suspected that pinging a late leader made it later still. The counts showed no such storm: its datagrams were 800 ms late because the machine was full of the backlog.
- Some fetches took over a second. Their sources' round trips were 400 ms, for the same reason.
