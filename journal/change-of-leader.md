# What a change of leader costs

**The question.** A window's first block cannot close until its parent is notarized, which at slots of 200 ms is often later than its slot. Is there a sound way to close sooner, and what is it worth? **We found none that pays, and nothing changed.**

## The most that any way could gain

[A patch](patches/change-of-leader.patch) has two switches. `X_EARLY` closes on the likely parent, which the `mirage` liar breaks, so it is only a bound. `X_CADENCE` shortens the window's later blocks, to half a slot at least, until the lost time is made up.
Each figure is p50 / p99 in ms, of one run on five continents with slots of 200 ms. The real times are provisional, for the machine was shared.

| | as it is | closing early | keeping the cadence |
|---|---|---|---|
| 16 real validators at 48,000/s | 408 / 604 | 402 / 599 | not run |
| a forecast of 24 at 2,000/s | 400 / 638 | 400 / 627 | not run |
| the same with blocks of 500, and syncs of 120 ms | 632 / 914 | 593 / 828 | 622 / 895 |

In the last row a block is certified 300 to 450 ms after its close, as among 1,200 on rented machines. **So the change of leader is a hundredth or two of the p99 on sound machines, and a tenth on slow ones.**

## The options

These are reasoning, and were not built.

| option | verdict |
|---|---|
| Close once the parent's seal has its witnesses' words | No rival can then get a vote, so `mirage` fails. But a liar can have its seal witnessed, give the block to the next leader alone, and so cost that leader its window |
| Close at 40% of the notar votes | Half of those may be liars', and shown to the leader alone |
| Close early until that has cost a window, and then not for some minutes | It bounds the harm, and breaks the promise that honest leaders are not skipped |
| Send the transfers on time, and name the parent in an empty last slice | The vote waits for the words on the seal, which take as long as the slice |
| **Windows of eight at short slots** | Sound, and most simply had by drawing one leader for two windows, for it knows its own parent. It halves the changes, so it gains at most half of the bound. But a censor holds the chain twice as long, which took the p99 from 2.7 s to 4.5 s, and half as many dead leaders in a row can be skipped ahead |

What does matter there is room. A first block that is open for 380 ms overflows a limit that is sized for 200, and its window then carries only 51,000 a second. Keeping the cadence makes that 54,000, by arithmetic, for a backlog leaves at a bounded rate. A higher limit is the mend.

## Half signatures in a first block

A leader could try its first block on the likely parent, halve what succeeds, and close with a slice that stands alone if the parent turned out another. No format would change.
But it has that parent only from the middle of its slot, and must try all earlier slices again on it, just when it is busiest. That is an eighth of all transfers, and about 4% of the datagrams. We left it.

## Details of the design as built

The next leader begins when the last block of the window before is **due**, a slot after the block before that closed. Forwarders turn to it at the same moment.
It can begin [without its parent](../docs/design/distribution.md#from-slices-to-a-block).
Each later deadline follows from the one before, so lateness does not add up. A leader closes its blocks at once when waiting gains nothing, as after a skipped window.
