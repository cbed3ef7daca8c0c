# The second audit of 0.2.0

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 110 promises](../promises/PROMISES.md).
A model that wrote none of the product ran it on commit `7e39afff`, and wrote the rules from D66 on. This is a model review, and no outside audit.

**92 promises held, 11 broke, and 7 were not decided.** No run had a fork, a lost receipt, a lost block, a double payment, a wrong answer or a crash.
Ten breaks are delays, refusals or true expiries. The other, D59, was a file beside the anchor that was not made again. That is mended, and D59 held in one run of `anchors` on `dffc1034`.

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

That ran all 57 scenarios, the proxy's test, and `chaos` with the fresh seeds 192986, 830355 and 870902. Each ran once, in a release build, and all 61 could be made and judged. They took 15 minutes, and offered 7,341,395 transfers.

The machine was virtual, with 32 Xeon cores and AVX-512. **Its host took 11% of the processor time on average, and up to 21%.** It took almost none during `hundred` and `pester`.
In `backups`, and the five runs that have a † below, the lab called its own times void, for its load generator ran late. The verdicts count them all the same.

## The promises

| promise | verdict | the worst case, or how often it was tried |
|---|---|---|
| B1 | held | 6,735,381 cases in 58 runs |
| B2 | held | 6,689,973 cases in 58 runs |
| B3 | **broken** | `hung-disks`: a block was refused for 34.8 s. Also `pauses` (10.1 s) |
| B4 | held | 16,425 cases in 33 runs, at most 8.5 s |
| B5 | **broken** | `reboot-all`: an outcome took 35.3 s. Also `cut-off` (5.9 s), `pauses` (4.8 s), `relapse` (3.8 s), `kill-all` (2.8 s), `far-behind` (2.5 s), `liars`, `split` and `slow-disks` (2.2 s), `burst` (2.1 s) |
| B6 | **broken** | `kill-all`: 2 blocks of 166 have no one-round certificate. Also `burst` (1 of 223) |
| B7 | held | 6,278,506 cases in 58 runs |
| B8 | **broken** | `relapse`: 5,111 of 65,094 transfers expired. Also `chaos@192986` (20 of 54,494) |
| B9 | held | 1 case in 1 run, at most 0.82 s |
| B10 | not decided |  |
| B11 | **broken** | `reboot-all`: nothing was final for 35.3 s |
| B12 | held | 19,862 cases in 15 runs |
| B13 | held | 1 case in 1 run |
| B14 | held | 7,071 cases in 45 runs |
| B15 | held | 34,008,607 cases in 60 runs |
| B16 | **broken** | `reboot-all`: a node was not back for 36.2 s. Also `hung-disks` (34.9 s); operators confirmed in `power-cuts`, `snapshots-of-all-booted` and `unreadable-tail` |
| B17 | held | 12,893 cases in 17 runs |
| B18 | held, but [not as worded](#what-the-table-does-not-show) | 22,696 cases in 13 runs |
| B19 | held | 6,278,506 cases in 58 runs |
| B20 | held | 39 cases in 15 runs |
| D1 | held | 5,458,820 cases in 53 runs |
| D2 | held | 10,288 cases in 45 runs, at most 1.96 s |
| D3 | held | 9 cases in 4 runs, at most 5.9 s |
| D4 | held | 129,438 cases in 57 runs |
| D5 | held | 497 cases in 2 runs |
| D6 | held | 11,013 cases in 51 runs |
| D7 | **broken** | `reboot-all`: a node was not back for 35.5 s |
| D8 | held | 4 cases in 3 runs, at most 0.22 s |
| D9 | held | 3 cases in 3 runs |
| D10 | held | 57 cases in 57 runs |
| D11 | held | 6,307,695 cases in 51 runs |
| D12 | held | 15,681 cases in 55 runs |
| D13 | held | 6,138,435 cases in 55 runs |
| D14 | held | 430,729 cases in 51 runs |
| D15 | held | 1,403 cases in 51 runs |
| D16 | held | 539,654 cases in 51 runs, at most 17.21 s |
| D17 | held | 6,401 cases in 45 runs |
| D18 | held | 107,092 cases in 51 runs |
| D19 | held | 2,855 cases in 51 runs |
| D20 | held | 82,456 cases in 51 runs |
| D21 | held | 103,617 cases in 55 runs |
| D22 | held | 23,248 cases in 39 runs |
| D23 | held | 42,222 cases in 51 runs |
| D24 | held | 1,336 cases in 51 runs |
| D25 | held, but [not as worded](#what-the-table-does-not-show) | 123,507 cases in 35 runs |
| D26 | held | 82,591 cases in 55 runs, at most 9.88 s |
| D27 | held | 181,994 cases in 51 runs |
| D28 | held | 3 cases in 3 runs |
| D29 | held | 4 cases in 2 runs |
| D30 | held | 55 cases in 18 runs, at most 15.53 s |
| D31 | held | 781 cases in 5 runs, at most 8.5 s |
| D32 | held | 1 case in 1 run |
| D33 | held | 2,693 cases in 14 runs, at most 6.58 s |
| D34 | held | 518 cases in 13 runs |
| D35 | held | 3 cases in 1 run |
| D36 | held | 1 case in 1 run |
| D37 | held | 5,060,610 cases in 30 runs |
| D38 | **broken** | `hung-disks` and `pauses`, as B3 |
| D39 | held | 26,129 cases in 30 runs |
| D40 | held | 17,338 cases in 6 runs |
| D41 | held | 908 cases in 30 runs |
| D42 | held | 1,403 cases in 55 runs |
| D43 | held | 1,236 cases in 55 runs |
| D44 | held | 1,409 cases in 55 runs |
| D45 | held | 3,471 cases in 55 runs |
| D46 | **broken** | `slow-disks`: a refusal took 13.2 s. Also `archive` (11.3 s), `floods` (10.8 s), `cut-off` (10.3 s), `far-behind` (10.0 s) |
| D47 | held | 5,543 cases in 51 runs |
| D48 | held | 5,992 cases in 51 runs |
| D49 | held | 1,045 cases in 55 runs |
| D50 | held | 1 case in 1 run |
| D51 | held | 12 cases in 1 run |
| D52 | held | 59,022 cases in 60 runs |
| D53 | held | 14,961 cases in 60 runs |
| D54 | held | 600,039 cases in 60 runs |
| D55 | held | 7,278 cases in 60 runs |
| D56 | held | 1,418 cases in 59 runs |
| D57 | held | 4,252 cases in 19 runs |
| D58 | **broken** | `slow-disks`: a healthy validator passed no barrier for 10.5 s |
| D59 | **broken** | `anchors`: a removed file in the anchors' folder was not made again |
| D60 | held | 12 cases in 1 run |
| D61 | held | 12 cases in 1 run |
| D62 | held | 12 cases in 1 run |
| D63 | held | 12 cases in 1 run |
| D64 | held | 18 cases in 1 run |
| D65 | held | 23 cases in 1 run |
| D66 | held | 188 cases in 1 run |
| D67 | held | 39 cases in 1 run |
| D68 | held | 142 cases in 1 run |
| D69 | held | 1,294 cases in 1 run, at most 0 s |
| D70 | held | 1,258 cases in 1 run |
| D71 | held | 12,354 cases in 60 runs |
| D72 | held | 4 cases in 1 run, at most 2.58 s |
| D73 | held | 9 cases in 3 runs |
| D74 | held | 2 cases in 1 run |
| D75 | held | 86,514 cases in 60 runs, at most 1.91 s |
| D76 | held | 16 cases in 1 run |
| D77 | held | 28 cases in 1 run |
| D78 | held | 15 cases in 1 run |
| D79 | held | 4 cases in 1 run |
| D80 | held | 2 cases in 1 run |
| D81 | held | 100 cases in 1 run |
| D82 | held | 7 cases in 1 run |
| D83 | held | 5 cases in 1 run |
| D84 | held | 19 cases in 1 run |
| D85 | not decided |  |
| D86 | not decided |  |
| D87 | not decided |  |
| D88 | not decided |  |
| D89 | not decided |  |
| D90 | not decided |  |

B10 needs many machines, and D85 to D90 have no scenario. [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what else it leaves out.

## The breaks

The causes are what the records show. The control is one run of the same scenario on `73144e13`, which has neither the present congestion control nor the signing state, while the host took 10%. One run each cannot tell a small regression from chance.

| run | promises | cause | control |
|---|---|---|---|
| `reboot-all`, `power-cuts`, `snapshots-of-all-booted`, `unreadable-tail` | B16; in the first also B5, B11, D7 | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word). No fix can remove that | |
| `hung-disks` | B3, B16, D38 | A node gives no blocks while its disk hangs. No fix can remove that | |
| `anchors` | D59 | **New.** All five validators made their anchors again. The check requires every removed file back, and by the code the `.signing` file comes back only at the next start. That start then goes by the log, as after a reboot, which is safe and can cost a window | |
| `relapse` | B5, B8 | Funded transfers expire in a long stretch that is not final. **It may be a regression** | 2,655 expired; 2.4 s |
| `chaos@192986` | B8 | Transfers with a life of 13 blocks expired among its faults | 6 expired |
| `cut-off`†, `pauses`†, `far-behind`† | B5 | A validator that returns has a backlog to fetch. The others had each slowest outcome within 0.8 s | 8.6 s, 3.6 s, **1.7 s** |
| `pauses`† | B3, D38 | After a long pause, a follower refused a block that it had yet to fetch | 11.0 s |
| `kill-all`† | B5, B6 | Two of its restarts of all took over 2 s to the next outcome. After the double one, two blocks took two rounds | |
| `split`, `liars` | B5 | A Byzantine leader put off an outcome | 2.3 s in `split` |
| `slow-disks` | B5, D58 | Every sync took 900 ms. Barriers then took nearly their 3 s, and three in a row timed out at one validator. **D58 is new here** | 2.1 s; D58 held |
| `burst` | B5, B6 | One block, 5 s into the overload, took two rounds, and one validator had it late | |
| `slow-disks`, `archive`†, `floods`, `cut-off`†, `far-behind`† | D46 | Eight payments took over 10 s, all by the TypeScript client, which starts afresh for each on the run's few cores. Seven were refusals | 11.3 to 13.9 s; `archive` had no control |

`burst-shared`, `slow-workers`, `reboots`, `hundred` and `pester` broke nothing. Their slowest outcomes took 1.6, 0.7, 1.9, 1.7 and 1.4 s. In the control of `slow-workers`, nothing was final for 13.0 s.

## What the table does not show

Each record whose scenario leaves promises out was also judged by all of them, and without B11's excuse.

- **While every disk is rolled back, the chain stands and refuses blocks:** for 21 s in `snapshots-of-all` and `snapshots-of-all-booted`, and 12 s in `anchors`. It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B5 was missed in five more runs: by outcomes of up to 6.6 s in `power-cuts` and `unreadable-tail`, 3.0 s in `failed-reads`, and 2.6 s in `backup-fork` and `chaos@192986`. In `backup-fork`, two honest leaders in a row were skipped (B14).
- B18 and D25 hold only because the judge lets a node give final blocks, receipts and outcomes before it serves, as B4 asks.

The journal has [the review of the changed tests](changed-tests-of-0.2.0.md), [the audit before this one](first-audit-of-0.2.0.md), and [that of 0.1.0](audit-of-0.1.0.md).
