# The checks of 0.3.0

The audit of 0.3.0 had the last run, and [the latest](../docs/audit.md) has replaced it. This page has what came before it, and how we read it.

## Earlier runs of the promise check

| commit | cores | held | broke |
|---|---|---|---|
| fb94e72a | 24 | 115 | 7: B5, B6, B8, B11, B16, D7, D46 |
| 90471277 | 18, with the other 14 busy | 106 | 16: those, and B4, B9, B14, D2, D9, D16, D17, D38, D73 |

The second was starved: even `calm` had a p99 of 1.1 s. We ran four of its scenarios on 37e1d1fa beside it, and took a slow drain in two for a regression. With the cores swapped both builds showed it, and it is [bug 390](bugs/bug-390-hiccups-keep-blocks-small.md).
`floods` passed its limit for memory there and in the audit, by 0.6 and 1.0 MB. It had held on fb94e72a, so a small regression is not ruled out.

## The audit's runs

All 68 scenarios ran once, in a release build without link-time optimisation, with the proxy's test and `chaos` on the fresh seeds 482958, 590206 and 906158. They took 18 minutes, and offered 7.7 million transfers.
`chaos` then ran on 428127, 253234, 469274, 618739 and 309074, in which transfers had once expired, and on the fresh seeds 291622, 541501, 584005, 744420 and 819291.
The machine was virtual, with 32 cores of a Xeon at 2.8 GHz. Its host took 8% of the processor time, and the end of `./test` shared the first three minutes.

## Further checks

| check | result |
|---|---|
| A model's own record of real processes, against [all 430 promises](../promises/FURTHER.md), on `90471277` | 375 held in the cases that it tried, 13 broke, and 42 had no verdict. D11, D66, D293 and D409 have had fixes since |
| 115 reproductions of the bugs of 0.2.0, each with its control, on `c2680c01` | All pass, with their data in memory. 22 had to be adapted, most to `pay --id` |
| Fresh simulator seeds with changes of committee, on earlier builds | About 8,600. Two of the last 5,850 failed, both by [a fault of the oracle](bugs/bug-388-old-block-unavailable.md). **The 100,000 that we aim for were not run** |
| The main job, beside 0.2.0 | [No cost beyond the spread of three runs](cost-of-the-fixes.md) |

## Three verdicts

The model that had led the fixes read these records. Nobody changed the judge, or ran them again.

**`payouts`, B15 and D66.** All validators restarted at 7 s, just as a script asked for a new id with `--dry-run`. Two such runs failed with status 1, which the guide gives for that. A later one gave an id, and that payout paid its 21 lines once. The judge takes status 1 to mean that no line is ever paid, and counts those dry runs as runs of the payout.

**`chaos@482958`, D34.** Validator 0 came back with a log that was damaged at height 22, and synced from the snapshot of height 72. Its `tidewater_first_whole_height` rose to 73 while over a fifth was away, and the judge calls that a drop of the blocks that it had had. Since [203](bugs/bug-203-last-copy-dropped-after-a-leap.md) the blocks below a snapshot stay on the disk until their shares are shown. The record cannot show that they did, but every block was given at the end.

**`boundary-disks`, D25.** A validator with an old disk gave the one change that it had before it served, and said that there may be more. A change proves itself, and [378](bugs/bug-378-blocks-without-their-epochs.md)'s fix relies on that answer, but the promise's words allow only blocks.

## Seeds

A seed with changes of committee takes about 3 s of processor, so 50,000 take over 40 core-hours, which the fixes and their testers needed. 2,800 passed before 37e1d1fa, 4,500 ran before 90471277, 750 on it, and 600 with the mended oracle of [388](bugs/bug-388-old-block-unavailable.md).
