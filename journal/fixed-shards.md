# Fixed shards

**The problem.** A volume had one share for each member, and [a later member kept every share that its stretch of the line overlapped](handing-over.md). Any change shifts every stretch a little, so a stake of 1000 to 1001 copied 35 of 41 MB on real processes.
Among 1,200 that is 795 TB for each year of full blocks, at each change. And with over a fifth of the stake gone, no block could be dropped, so every disk filled.

A study of years of operation proposed 12,288 shards for every volume, one table, and a proposal that nodes sign to excuse silent stake. We kept the idea of spare shards, and changed the rest.

## Choices

Only the chosen options were built. The others' figures are arithmetic.

| question | option | verdict |
|---|---|---|
| how many shards | 12,288 for any committee | Each of four validators would keep 3,072, with 12 MB of leaves in each full volume's label, and a stripe of one transfer would take 12,288 hashes. The study timed it at 15 to 20 ms a block against 10 |
| | shares of unequal sizes, a few for each member | A large leaver's share is too large for any small heir, which is the old fault again |
| | **three times a power of two that is at least 1.5 times the members, and 96 at least** | Chosen. Epochs with the same number share one table |
| who keeps what | each member at least its stake's part, rounded up | It fails once the committee outgrows the code. And it has cliffs: as 1,280 equal members become 1,279, 256 of them need one more shard, which is 4% for 0.08% of the stake |
| | **claims on room in shards, which may fall short by 1/32 in all** | Chosen. Two members share a shard only if none is spare, and the largest shortfall is mended first |
| on the wire | one request for each shard | Four times the requests among 1,200, and a large member's would overflow its line of 32 |
| | **a run of consecutive shards in one parcel** | Chosen. Each cell still brings its own paths, which add a third to a full block among 1,200 |
| silent stake | a proposal that excuses it | It needs signing without people, an epoch for each excuse, and does nothing for the day of blocks that is already coded |
| | code so that any 35% decodes | One constant, but 3.3 times the history for ever, and 26% would stop it again |
| | a stronger code when a volume has many skipped slots | One volume in fifteen would draw the weak code by chance, and logs drop only from the front |
| | **each adopts by its own view, and the dropper counts shards** | Chosen. A wrong view costs only time or room |

**Why a drop is safe.** The dropper credits each shard that has just been read to its holders, by stake, and takes away the best 40% of the stake. The credit that is left is never more than the distinct shards that are left. It must be enough to decode.
That is what 80% gave before, so the promise of 20% lying and 20% more gone stands, on top of the excused.

## What it gains

[The benchmarks](../BENCHMARKS.md#what-does-a-change-of-committee-cost) have the sums. Among 1,200 an admission copies 0.8 TB in place of 795, and a drift of a third of all stakes by 10% copies nothing. The shards take 954 TB in place of 795 to 858, and stay there, where the old shares doubled.

Coding a full block, in ms: medians of 20, in a release build without LTO on a crowded Xeon, so these are provisional. `cargo bench -p tidewater-archive` repeats them.

| committee | one share each: code, decode | shards, in rows 256 bytes wide | 512 | **1,024** | 2,048 |
|---|---|---|---|---|---|
| 16, stakes as 1/√k | 9.7, 46 | | | 8.6, 37 (its rows are wider anyway) | |
| 1,200 equal | 12.3 to 14.6, 47 | as below | | | |
| 1,200, as 1/√k | 18.6 to 20.5, 56 | 21.0, 55 | 19.1, 41 | **18.1, 41** | 17.6, 39 |
| 1,200, as 1/k | 20.8 to 24.7, 66 | as above | | | |

So uneven committees pay no more than before, and 1,200 equal members pay a quarter to a half more. The widest rows would double the working memory for little.
The trees of all shares now grow with each stripe. Built at the volume's end, as before, they would have been a burst of 680,000 hashes among 1,200. Each stripe now takes 6,144 of them on average, which is not in the table.

## What went wrong

- **Few moves broke the release.** A leaver went, and surplus was deleted, once 80% said that it was whole. With only one heir, 95% says so at once. The first test of an admission fetched 1.7 MB for a share of 0.25: the spare shards were gone before the newcomer asked, and it rebuilt the volume.
  The study had missed that, and so had we. A hand-over now also waits for its heirs, with a limit, for an heir may lie.
- We first gave a silent heir two rounds of the poll. Run under protocol 3, an old test showed that a pause of ten seconds then cost a newcomer all 200 volumes. It now has seven minutes, or less on a young chain.
- We guessed that narrow rows would suit the cache, as they do for one share each. With 6,144 hashes to feed, they were the slowest.
- A peer that names extra shards is a new source for a stripe. Unbounded, 240 liars could have named 77,000 runs in each turn. Each now names them once, and at most twice its stake's part.
- `a_block_that_is_slow_to_come_whole_is_not_unavailable` failed when the scrub stopped counting a cell's paths, which only shifts its turns by microseconds. We count them again, so that earlier protocols keep their pace exactly, and it passes in both forms.
  But so it passes by luck: a question can starve for four seconds there, and is then "unavailable" and not "busy". We suspect that full requests to dead peers fill the line. Asking a silent peer for one chunk [has since mended that](bugs/bug-675-the-dead-filled-the-line.md).

## On real processes

One run each, in a debug build on a crowded machine.

| run | result |
|---|---|
| 10 validators and two changes, each of which admits, removes, replaces a key and raises a stake; seed 631 | `handover_copied_percent` was 10.3, and nothing was violated |
| [`archive-silent`](../scenarios/archive-silent.toml) | The audit got every block. **The run failed** `finality_resumes`: nothing was final for 21.6 s, from 123 s on. [The machine had starved every validator](fixed-shards-attacked.md#the-stall-of-archive-silent) |

## What is left

- **The crate grew,** by about 870 lines, where we had hoped to shrink it. The old code and rule are 40 lines and must stay, for what was dropped under them cannot be coded again. Every change still moves most of those volumes, and silent stake is not excused from them.
- A shard is the least that moves. A newcomer with under a third of a shard's stake takes one all the same, and so does the slight drift that uses up the slack.
- A dead leaver's shards are remade at once, and each of its few heirs then reads the whole history, with donors' help.
- Each hand-over still has every member read all its shards again.
- A newcomer that starts later than that remakes its shards.
- Stake that answers but never stores is not silent. Over a fifth of that still stops all dropping.
- Adoption adds up to half to the shares of eight volumes before the first of them is dropped.
- The status does not say who is excused.

## Details of the design as built

Each validator judges silence by itself, and safety does not need them to agree.
