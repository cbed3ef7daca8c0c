# When a fifth returns

**The problem.** A fifth of 1,200 that was away for 12 s at 48,000/s must all vote within 20 s of its restart, and cost nobody else any time. [On real machines](../reports/1200-last/away/summary.txt) 215 of 240 voted after 22 s, and one never did.
Figures are forecasts unless they say otherwise. **Nothing here has run among 1,200.**

## Where the 20 s go

| | s | how we know |
|---|---|---|
| links, and answers from 60% | about 3 | among 400 real validators |
| the fence, nine windows later | 11.5 to 14.4 | arithmetic. Skipped windows shorten it |
| beside the fence: fetching 115 MB each, at a sixth of the others' budgets | 5.5 to 7 | 200 validators |
| and then executing the slices that came meanwhile | 1.5, or 4 on a machine with no room | traces |

So on sound machines the fence binds, and the floor is about 15 s. Among 150 real ones on fair hosts all were back in 12.5 s before this work. The 25 who were late are five machines' worth, and the one who never came [had probably stopped](bugs/bug-1052-a-hung-core-denied-final-blocks.md).

No signature is checked twice. A fetched block that is proven final has only its hashes checked, and so have live slices once their slot is notarized. Executing cannot be left out, for the ledger comes of it.

## Pauses

On a machine that stands still, [the download throttled itself](bugs/bug-1210-our-pauses-taken-for-loss.md). These have missed 14 s at 48,000/s. The figure is when the last had caught up, in s, and seeds are apart by semicolons.

| who returns | before | after |
|---|---|---|
| one of ten, stopped for 65% of the time in bursts of 200 ms | over 20; over 20 | 14.5; 12.7 |
| three of twenty on three cores, likewise | over 21; over 21 | 13.7; 17.3 |
| on three cores, 55% in bursts of 100 ms | 13.1 | 13.1 |
| on two cores, 55% in bursts of 20 ms | 11.7; 12.9; 11.4 | 10.2; 10.5; 9.9 |
| on one core, 20% in bursts of 20 ms | 15.6 | **18.7** |
| **real processes:** one of seven at 20,000/s, away for 20 s, 70% in bursts of 200 ms | 29.6, once the load had ended | 22.2 |

The real one fetched its 52 blocks in 16 s, where it had taken 28 s for 44. The changes to the pacer were not run apart from each other.

The machine of one core can hardly follow the chain at all, and its figures mean little. On both builds its validators had caught up only with old news, and were still five blocks or more behind at the end.
While one executed what it had kept, its inbox fell behind. The blocks whose pieces lay there then seemed lacking, and it asked for 33 MB of them at once, as live repair.
So one whose inbox is 260 ms behind now fetches final blocks as bulk, as does one who is far behind. The rule for the inbox took that run's repair from 537 to 500 MB, and made it no sooner. Without it, the third row had 11.1.

## What the others pay

In the real run, reading blocks back took the sources 407 s of processor, or 49 ms for each block that was fetched. All the validators' sending, live pieces included, took only six times that.
A source reads and hashes a whole block to send any of it, and each refusal sends the asker to another source. Sources are drawn by stake, so by arithmetic the largest, who also lead most, each had 80 askers for 36 blocks, and keep 20.

Now the stake is cut into up to 32 equal parts, and all ask the same part first for the same height. Each draw is still by stake, so liars get no more of them. After eight searches any peer may be asked.

| 200 validators, 40 away for 12 s; blocks and budgets a quarter of the usual | blocks read | the last has caught up | p99, ms |
|---|---|---|---|
| any source | 2,804 | 5.5 s | 919 |
| twelve parts | **939** | 6.5 s | 919 |

The second is the price of parts that have few members, and it passes inside the fence. Forecasts do not charge a read to the machine's cores, so they cannot show what the reads cost the others' waits.

## Not built

- **Sources drawn by head, or by capped stake.** It would level the load, but liars can have most of the heads.
- **Fetching packed blocks,** at half the bytes. It needs a new link version, and the source's ledger for the numbers.
- **A shorter fence.** A validator with its anchor could resume as soon as it has caught up, but the fence is what rests on no anchor.
- **Leaders that refuse bulk.** Among few, that halves the sources.
- **Fewer handshakes.** Of the real run's 10.9 million such datagrams, about 4 million are in a calm run too. The rest are 2% of all that was sent.
