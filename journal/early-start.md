# A leader that does not wait for its parent

**The problem.** A new leader could execute nothing until it had checked its parent, 250 to 570 ms into its own slot. On real machines
[a window's first block often held under 9,000 transfers](first-blocks.md), what it left made the next blocks late, and at 57,000/s a backlog never ended. A liar could
stretch that wait on purpose (`ambush`).

## The options

| | what the slices say | when the parent turns out to be another | what it leaves in the code |
|---|---|---|---|
| wait (e8817e0) | each names the parent, and every transfer must succeed | the leader sends everything again | the switch, the stopgap, two notions of the cadence |
| an unnamed prefix | the first few name none, and may fail; the others are as before | the same | all of that, and two kinds of slice |
| **the last slice decides** (84190bf) | any transfer may fail, and only the last slice's parent binds | all execute the same slices once more: 20 ms for a full block | one kind of slice |

The second was the sketch that showed the gain on real machines. We built the third, because it removes rules where the second adds one. The leader now
makes its own block as everyone else does, from its own slices, so the two cannot come to differ. A slot's bounds halve, for no block is sent twice: 4.5 MB held, and 24,000 signatures and one slice.

**What could not go.** A block that is open through a partition has been missed by the other side, and repairing it would take the two seconds after the heal. So a last slice can still
say that it stands alone. We thought of dealing the old slices again, but that is a full block in one burst, at the worst moment.

**Hints.** With the parent in the last slice only, all would execute 24,000 transfers after it, on the way to the vote. So earlier slices name it when the leader can. Following
every hint would let a liar have a block executed 190 times. The first hint and the last word make two.

**Junk.** What fails has taken room, and has had its signature checked. So the leader still tries each transfer, on the highest block that it has. That is a second
execution, of about 1.6 µs, for the leader alone. What gets past it was undone by a block that the leader had not seen. That uses its forwarder's turns, which it could as well have filled with
transfers that succeed.

## Figures

Forecasts, one run each. Both builds have four slots to a window and no pausing.

| | waiting (e8817e0) | early (7857325) |
|---|---|---|
| `ambush`, seeds 1 to 3: p99 ms | 2,863, 1,860, 2,112 | 1,620, 1,470, 1,660 |
| the same: the longest wait | 8,305, 4,139, 4,264 | 2,246, 2,228, 2,526 |
| 16 validators with four workers, 57,000/s: p50 / p99 | 473 / 758 | 481 / 765 |
| `bench-crash` | 536 / 844 | 538 / 845 |

So where validators have processor to spare it gains nothing, and costs a few milliseconds. The second column also has [the pace](pacing.md).

150 real validators on 31 machines of 8 cores, two workers each, 15 s at 57,000/s after 15 s at 48,000/s. One run each:

| | p50 / p99 ms at 57,000/s |
|---|---|
| 25def5c, measured earlier on machines like these, twice | 1,349 / 3,669 and 862 / 2,457 |
| early, while forwarders still sent to both leaders around a change; twice | 871 / 1,815 and 869 / 2,005 |
| early, each transfer to one leader, with [the new forwarding](../docs/design/flow.md) | 605 / 881 |

The copies take room in a first block before the leader can know that they are copies. The early start is worth little until they are gone.

## The rate of a backlog

A first block used to have half a slot, so a backlog left at up to 2.5 times the rate of full blocks. Among 1,200 that is more than the relays' machines can send. It now leaves at 1.25 times,
and the formula that spread it over the slot is gone. At 1.2, `ambush` lost 14 to 44 ms of p99, and `bench-stall` 130 of 12,100.

## A slice that waits for a height to come

A validator that has all of a block's slices does not fetch it. A last slice could name account numbers of a height that never comes, and so count as arrived for ever: a slot of 2.5 s, and honest leaders
skipped. Calling every such slice absent was the obvious mend. But then a validator that is a few blocks behind would fetch what it already has, just when it is short of time. So slices count as arrived while
they wait for their parent, which a fetched copy would too, or for our own workers, and for nothing else.

## Details of the design as built

A leader tries transfers only on certified blocks, because the leader before could show it an uncertified one in which all that it has censored is paid.
