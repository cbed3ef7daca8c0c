# Repair: the storm, and catching up

Figures are from `tidewater-lab forecast`, in simulated time, unless they say otherwise. Each is one run of one seed.

## The test had to be mended first

The steep storm had been cut to 400 validators to fit memory, and its seed changed from 3 to 15 to put honest leaders around
the storm. That made it easier. It is now the file as first written (`a94e242`), and the 400 stay beside it.

- Hosts share a block from the moment that they hold it. The 400 went from 16 GB to 8, and the 1,200 fit in 39 (24 once the
  fetches were quick).
- Seed 3 has no liar among its first eight leaders. So the chain now idles until a liar is about to lead between two honest
  ones, which is slot 33. In the other two files that moment is the old start.
- The exit status used to ignore the storm's limits. Now each fails it, and so does a run without a full withheld block.

The restored test failed, and more than the easy one: besides slow fetches, the next two honest leaders were skipped.

## The storm

From a block's closing until the slowest honest validator holds it; and from a slot's start until it is decided. In ms.

| | before | after (`200b0cc`) |
|---|---|---|
| standard stake, 1,200 | 861; 1,072 (`3504033`; it was 1,092 on `294ee38`) | 877; 962 |
| steep, 1,200 | **1,265**; 1,362; **two honest leaders skipped** (`a94e242`, before collectors) | 523; 802 |
| steep, 400 | **1,406**; **2,376** (`3504033`) | 501; 804 |

Votes began to go through collectors between the two columns. The 97 who sat out the start of the steep run were just coming
back at its storm. The two skipped leaders were probably among them, and a return is now announced in advance.

There were three causes. The last column is the run of 400 on `aee2445` (451; 804) with only that fix taken out again.

| cause | fix | without it |
|---|---|---|
| The 48 peers asked were drawn at random. With 73% in Frankfurt, a far validator often drew no holder near it, and paid three long round trips: header, segments, lost chunks. | Ask the nearest 24 voters, and 24 at random, for a liar can pretend to be near. Measure new peers 32 a tick: one a tick took 24 s. | **1,483**; 1,719 |
| A peer over its budget said nothing. The fetcher waited a round trip and 200 ms, and then shunned that near, honest peer for 30 s. | It answers *busy*. The segment goes elsewhere at once, and the peer rests for 30 ms. | 936; 1,083 |
| Frankfurt alone is a quorum, and started the chain while far validators still waited for their greetings. 40 sat out nine windows. They did not vote, so nobody knew that they held the block, and it lacked the 60% to be notarized. | A leader that has just resumed from its log closes no block for 260 ms. All 400 then start together. | **1,237**; **2,396** |

Our earlier guess, that small regions' budgets refuse, was the least of the three.

**What remains.** The storm leaves 61% voting. If another 1% is away for any reason, its blocks get only fallback certificates,
and its first slot is decided by the next honest block, about 2.4 s after its start. Liars who withhold their final votes can do
the same. That is the second reading of [the two-second promise](../docs/design/promises.md).

**A gap that was none.** On `bcf8df0` the standard run failed for want of a storm: the liar's window was skipped before its first full
block. Validators had begun to [follow a fifth's skip votes](withholding.md) when a slice was left out, and some took a slice that had merely been
overtaken for that. A gap now counts once it has lasted 140 ms (`200b0cc`). Against withholding leaders that costs little: a mean p99 of
1,781 ms over 40 seeds, for 1,773.

**Real processes.** 10 validators, 20,000/s for 60 s, 19% `repair-storm`, seed 3, on a quiet 32-thread AMD. On `c683ac0` this had
skipped an honest window. On `3504033` it skipped none: p99 1,626 ms, every slot final within 1,454 ms. On `0efbb7f`, none: 1,572 and
1,469. But there the slowest validator held a withheld block only after **1,246 ms**. Probably it had no holder near it, as is
common among ten, and paid the three long round trips. Asking for segments together with the header would save one.

## Catching up

10 validators at 59,000/s, two lying in repair. One is away for 32 s, and fetches about 92 full blocks. Four seeds.

| | caught up after | times the chain's growth |
|---|---|---|
| `3504033` | 7.0 to 7.7 s | 5.1 |
| *busy* replies, and 64 segments under way from a peer instead of 32 | 5.9 to 6.4 s | 5.9 |
| and one source a block instead of two | 6.0 to 7.0 s | 5.7 |
| and that source the least busy of eight drawn (`aee2445`) | 5.5 to 5.8 s | 6.5 |

Far peers were held back by the window: 32 segments across 225 ms are 6 MB/s. Near ones are held back by their budget. Of its
24 MB/s a quarter is charged for requests and for reading the disk, and each source of a block pays for the whole read. What
limits it now is the number of peers times 18 MB/s, and soon the core thread, which is up to 70% busy.

So a small committee catches up more slowly. On real processes (the AMD, no AVX-512, `815943f`) with only 8 validators, five
of them honest peers, it was 148 blocks in 13.2 s: 4.5 times. With all 10 that machine was overloaded, and the run void
(144 blocks in 12.3 s, `0efbb7f`). So the gain is so far only simulated.

## Near liars take turns

On 781643d, seeds 73910 and 109803 skipped an honest leader. It was 235 ms from every honest holder, there and back, and near two liars. Their storm kept its parent
from it. Both liars answered first with the header, and each then sat on the block's one segment for about 350 ms. The leader has about 790 ms in all.

| option | |
|---|---|
| Give up on a source sooner | not built. A liar can claim any round trip just short of an honest peer's, so even one costs a whole honest round trip |
| Send a small block with its header | not built. It would mend these seeds, whose blocks are tiny, and no real block |
| Race one random source against the nearest | our first idea. Among few validators the random one is often the second liar |
| **Let every idle source race, within a budget of segments** | a small block is asked of all who hold it, and a full one of three |

Only the next leader gets the large budget, so a storm costs 8 MB more in all. Everyone else may race for two segments, which is 2% of a full block.
With three near liars and honest peers 240 ms away, Rotor's test fetches a small block in 480 ms where it took 920, and a full one in 480 too.
Liars who are the first three to answer for the same segment of a *full* block still cost the leader a wait.
