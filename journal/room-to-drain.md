# Room to drain, and shorter gaps

**The problem.** At 48,000 transfers a second, blocks of 24,000 clear a backlog at a quarter of the speed at which it gathered. Among 1,200, one stumble so became [a tail of seconds](the-tail-in-forecasts.md) (bug 1046).
All figures here are forecasts: the p99 in ms, as the geometric mean of the seeds and then the worst. **None of this had run on real machines when it was written.**

## Why first blocks were short

In [the real run with a death](../reports/1200-last/away), eight first blocks held 3,204 to 11,067 transfers. Six of them follow three or five absent windows. The other two follow one or two, and we did not trace them.

- **After three,** the leader might not sign so far ahead, and began only when its window was ready. Its slot was over by then, so it closed at once.
- **After more,** the pre-vote against the fourth began only then too, which made two rounds of votes in which nothing was sent.

The transfers were not lacking: in forecasts such a leader has 12,000 to 36,000 checked and waiting. Forwarding or checking sooner cannot help, and earlier trials agree.

## What ships

| change | why it is safe |
|---|---|
| **A reserve in size.** With a limit of up to 32,000, a leader uses more than 24,000 only while the chain keeps up | Higher and lower limits are untouched |
| **A reserve in time.** With the default limit, full blocks close up to a fifth early after a gap, under the same guard | No block is larger, so the longest slot is as it was. It ends after five times the gap, or 8 s, so a steady overload keeps its cadence |
| **A leader begins early after three absent windows** | The fence lies five windows beyond any that has a certificate: over 40% of the honest stake voted there, and each held a certificate from four windows before. So one certificate in the ready window allows the fourth after it |
| **Pre-votes reach six windows,** once the ready one is half over | They bind nobody, and peers of 0.4.0 already keep them for seven. A leader has then announced itself for over a slot |
| **A leader begins while an absent one is being skipped** | The network is idle then |

The last three apply only while one of the last eight final blocks held 12,000 transfers. With less, the next block holds all that has waited.

The guard closes for one slot when a block is uncertified 500 ms after its close, the leader's inbox is 40 ms behind, or it waits for a core 30% of the time. A liar can close it for the next leader's first two blocks, which are then as before. Nobody can hold it open.

## Figures

[`forecast-tail-away`](../scenarios/forecast-tail-away.toml) is new. A fifth dies and returns, and 30% is robbed and resigns, so half of the windows are absent, as in the real run. Its sound machines have more room than the fleet's had, and seven of its twelve seeds never stumble.
`roomy` has six seeds, `lost` six and `tight` twelve. A placebo [moved `tight`](the-tail-in-forecasts.md#2-why-starved-leaders-fail-without-resigning) to 3,637, so no row says much there. A limit of 32,000 keeps the same leaders, by a switch of [the trials' patch](patches/room-switches.patch).

| | `roomy` | `lost` | `tight` | honest leaders skipped in it | `away` | its five seeds that stumble |
|---|---|---|---|---|---|---|
| 0.4.0, at 24,000 | 5,642; 8,993 | 3,599; 9,349 | 2,638; 10,383 | 12 | 1,461; 3,654 | 2,313 |
| **the reserve in time,** the early begin and far pre-votes | 3,819; 4,829 | 2,993; 6,846 | 3,202; 11,832 | 25 | | 1,882 |
| **32,000, guarded** | 2,976; 3,633 | | 2,824; 11,423 | 21 | 1,325; 2,358 | 1,850 |
| that, the early begin and far pre-votes | | 2,903; 7,694 | 2,882; 11,423 | 22 | 1,276; 2,329 | 1,707 |
| that, and beginning during any skip | 3,106; 4,478 | | 4,273; 15,658 | 47 | | 1,531 |
| that, with first blocks paced at 1.05 and not 1.25 | 2,699; 3,028 | | 3,252; 11,634 | 31 | | |
| **as it ships, at 24,000** | **3,372; 4,310** | **2,817; 6,295** | **4,308; 15,311** | 38 | | **1,528** |

The second row's sketch closed blocks early whether or not there had been a gap. The last row is on a later build, which also [serves a backlog in order](a-backlog-in-order.md) and [spares the peers of those who return](a-fifth-returns.md), so not all of its change is from this page. **Its `tight` is worse than the placebo, and we had no time to find which change did that.** To take out the reserve in time alone, set `tuning.block_transfers = 23_999`.

## What failed

- **Beginning during any skip.** A block that is begun without its parent has whole signatures, and so half as many datagrams again. With a backlog that is already checked, it leaves at the full pace, and a weak machine's way out drops it. Its window is lost, and the next leader does the same. So it ships only for absent leaders, where no failure of load came before.
- **Hurrying at any load.** That passed 2,260 of the simulator's seeds, but failed two forecast tests of the 23 that were run under each protocol. On a line with little room, 12% of the slots were skipped, where 8% may be, and we did not trace why. In the other, a liar's window moved, so that it no longer sealed two blocks.
- **32,000 as the default.** With liars that ignore the guard, [`last-moment-reserve`](../scenarios/last-moment-reserve.toml) took 1,990, **2,010,** 1,935 and 1,725 ms for its longest slot, against 1,933, 1,925, 1,769 and 1,691 at 24,000. The reckoning in `policy.rs` gives 2,020 too, for two cores take 40 ms longer to check such a block.
  [`swamp-reserve`](../scenarios/swamp-reserve.toml) stays under 600. So the two seconds decide it, and 32,000 is for chains that choose it.

| other guards, at 32,000 | `roomy` | `tight`, seeds 1 to 6 |
|---|---|---|
| 0.4.0, at 24,000 | 5,642 | 2,138 |
| none | 2,779 | 4,336 |
| closed for a window, by a late certificate or inbox | 2,985 | 2,153 |
| the same, but late means 150 ms over the lower quartile of the last twelve | 3,075, on four seeds | 3,409 |
| closed for a slot, by a late certificate alone | | 2,272 |
| **as it ships** | 2,976 | 2,100 |

- Checking only a quarter of a block ahead left `tight` at 2,780, against 2,824.
- A slower pace for first blocks, by itself, left nine seeds of `tight` at 3,431, against 3,546.

## What stands in the way

1. **A leader that loiters or dies holds the chain for 1.3 s,** from the last close to the next. With 0.5 s to finality and the way to the leader, the oldest transfers wait 2 s however fast the backlog clears, and two such leaders in a row make that 3 s. `roomy` has three or four in a run, so it cannot reach 2,000.
   An honest leader may need all but about 100 ms of its deadline, so we did not shorten it.
2. **In `tight`, leaders fail in their first blocks.** The block's datagrams and two validators' relaying overflow the machine's one way out. Halving the signatures of a first block would take a third off that burst, but needs a way to start again if the parent turns out another.
3. **Giving way costs about half a second,** and a backlog's arrival can set it off: after a gap, the leaders that one compares itself with were absent, and so waited for nothing.
4. A starved leader cannot resign more than three windows ahead, so a long run that ends in one still costs two rounds.
