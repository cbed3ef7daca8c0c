# The seeds of 0.4.0

30,000 fresh seeds were wanted on the last build, and 20,000 with changes of committee, rotted shares and lost disks.
First 7,000 ran on `60094963`. None failed for safety or lost a block, and no chain stopped. Three failed otherwise. [The release's own](#on-the-release) are below.

## Counts

Only finished batches of ten are counted. The times are of the processor, in a release build on a crowded machine. At the mean of 1.33 s, 30,000 seeds take 11 core-hours.

| family | protocol 3 | with short slots | protocols 1 and 2 | seconds each | failed |
|---|---|---|---|---|---|
| upheavals | 1,370 | 710 | 230 | 1.3 to 2.6 | 3008311000 |
| changes of committee | 680 | 230 | | 1.4 to 2.1 | |
| intents | 220 | 240 | 240 | 1.5 to 2.0 | |
| retired keys | 230 | | | 1.4 | |
| money, and the guardian | 450 | | | 1.0 | |
| starved leaders | 480 | 240 | | 0.4 | 4072350048 |
| ordinary | 480 | 240 | 240 | 0.4 | 3000310253 |
| collectors, mangling and shirking | 720 | | | 0.5 to 0.8 | |

Within each family's million they begin at 310,000 for protocol 3, 350,000 for short slots, 630,000 for the older protocols, and 660,000 for the guardian. Three more were late only by syncs that outlast a slot.

The archive has no seeded run of its own, so the upheavals stand for the second target, and 2,310 is far short of it. They are also milder than its words. One validator at most has a bad disk, and only some seeds rot or empty it.
In the half whose leavers stop at once, no block is dropped.

## What failed

- **4072350048: an honest leader was skipped.** With short slots it went on trailing for too long. That is [bug 930](bugs/bug-930-trailing-at-short-slots.md), and mended.
- **3000310253: the same, at 400 ms.** It had been cut off for four minutes. It stopped trailing with its fifth good block, 2.9 s after the healing, and resigned a window 0.3 s before that. The promises count it as crashed meanwhile, and the oracle does not.
- **3008311000: a boundary block has no one-round certificate.** Its two voters were a leaver with 60% and the one who stayed. The leaver's vote reached the other only inside a certificate, and the leaver was switched off 34 ms after the other had voted, before that vote could arrive.
  A block that was voted on just before a fault of its voters is excused, but the oracle does not count that switch as a fault.

In the last two the oracle asks for more than is promised. We did not loosen it, so they still fail on that commit, and no test pins them.

## On the release

35,300 more ran on `96b891f8` in the same mix, further on in the same ranges, and 11,690 were upheavals. No block was lost, and nothing forked. Nine failed, and none is mended:

| seeds | failure |
|---|---|
| 8630862, 3008311584, 3008312038, 3008316167 | A member has not made its share of volume 0 or 1 when the run ends. Not traced. The third is pinned as an expected failure |
| 3057310276, 4072351376 | An honest leader loses a slot. Not traced |
| 3002311286, 3072311407, 4072350526 | "Shares first": a volume is dropped with under 80% holding it, at 59.65 to 59.95 s |

We traced the last two of the third row. Over a fifth of the stake had said nothing to that archivist since the launch, and is excused after 60 s by the archivist's own clock, which may run 1% fast. The oracle counts true time.
Its other two conditions held: two thirds had their shards, and those would outlast the loss of any 40%. So we take it that the oracle should allow for drift. We did not loosen it.

## Late resignations

The oracle excused any resignation of a starved leader, and B14 excuses only a timely one. We first required `is_timely` outright, and 6 of the 160 seeds from 3072000100 failed.
Each has a resignation that was not timely, which a failing leader makes [by design](resigning.md). B14 lets one leader lose its window, but not two in a row.

So a late resignation now counts as a lost window, and the seed fails if another leader lost the window before it so. Any other loss fails as it did.
Those 160 pass, and so do 500 fresh ones: 200 from 4072380000 and 300 from 3072380200. They ran in a debug build with the fix of 930, and are not among the 7,000.

## Planted bugs

They were not run, for each needs a rebuild. All 201 patches apply, after `backlog-never-judged` and `outbox-scanned` were fitted to the outbox's new review. The forwarder's tests catch both.
