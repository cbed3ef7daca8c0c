# The first audit of 0.2.0

This was the check of `858dda93`. [The latest audit](../docs/audit.md) has replaced it.

[`promises/run`](../promises/check/README.md) records what clients send and get back while real processes fail under load, and holds each record against [the 85 promises](../promises/PROMISES.md).
A model that wrote neither the system nor the check ran it on release 0.2.0. This is a model review, and no outside audit.

**69 promises held, 15 broke, and one was not decided.** On 0.1.0, 58 of 71 held and 12 broke.

- **No run had a fork, a lost receipt, a lost block, a wrong answer or a crash.** Each break is a delay, a refusal, or a transfer that got no receipt.
- **D5, D16 and D31 broke, and had held on 0.1.0.** Of the 14 new promises, D58 broke. D51 now holds, and `backup-fork`, which used to end with the chain stopped, pays every transfer.
- **B8 and D46 broke in more runs than on 0.1.0, and by far more.**
- **The machine's host took 18% of its processor time,** where it took 1% for 0.1.0. So this check cannot tell a slower release from a slower machine, and does not show that the new breaks are the host's.

## How it was run

    promises/run --old-programs FOLDER    # the folder has the programs of 0.1.0

That ran all 50 scenarios, the proxy's test, and `chaos` with the fresh seeds 208472, 492847 and 863418. Each ran once, in a release build, and all 54 could be made and judged. They took 15 minutes, and offered 7,196,799 transfers.

The machine was virtual, with 32 Xeon cores, AVX-512 and 126 GiB. Its host took up to 41% in the first minutes, while `hundred` ran. Other programs used about one core then, and less later, and records were read on two cores that no run had.
In 18 runs the lab called its own times void, for its load generator ran late. Those have a † among [the breaks](#the-breaks). The verdicts count them all the same.

## The promises

| promise | 0.2.0 | 0.1.0 | the worst case on 0.2.0, or how often it was tried |
|---|---|---|---|
| B1 | held | held | 7,017,656 cases in 51 runs |
| B2 | held | held | 6,974,941 cases in 51 runs |
| B3 | **broken** | **broken** | `hung-disks`: a block was refused for 34.8 s. Also `far-behind` (14.7 s), `pauses` (13.7 s) |
| B4 | **broken** | **broken** | `archive`: a follower refused a block for 10.7 s |
| B5 | **broken** | **broken** | `reboot-all`: 36.71 s: slot 27 at 7.8 s, at the first to know. Also `slow-workers` (12.8 s), `hundred` (12.6 s), `cut-off` (8.9 s), `burst` (5.5 s), `pauses` (4.8 s), `burst-shared` (4.7 s), `liars` (4.1 s), `kill-all` (3.9 s), `pester` (3.3 s), `relapse` (2.9 s), `reboots` (2.6 s), `stall-restart` (2.5 s), `short-restarts` (2.2 s), `split` (2.2 s), `slow-disks` (2.1 s) |
| B6 | **broken** | **broken** | `cut-off`: 8 blocks of 160 have no one-round certificate. Also `kill-all` (2 of 151) |
| B7 | held | held | 6,598,653 cases in 51 runs |
| B8 | **broken** | **broken** | `cut-off`: 56,820 of 270,159 transfers got no receipt. Also `liars` (7,564), `relapse` (999, expired), `chaos@208472` (824, expired) |
| B9 | held | held | 1 case in 1 run, at most 0.83 s |
| B10 | not decided | not decided |  |
| B11 | **broken** | **broken** | `reboot-all`: 36.7 s of calm with nothing final, in the stall from 7.9 s. Also `slow-workers` (12.7 s), `hundred` (11.5 s) |
| B12 | held | held | 17,984 cases in 14 runs |
| B13 | held | held | 1 case in 1 run |
| B14 | **broken** | **broken** | `slow-workers`: 32 slots were lost just after another honest leader's. Also `burst-shared`, `burst`, `hundred`, `pester` |
| B15 | held | held | 35,535,006 cases in 53 runs |
| B16 | **broken** | **broken** | `reboot-all`: node 8 was not back for 36.4 s of calm, until 47.4 s. Also `hung-disks` (35.0 s), `snapshots-of-all-booted` (6.0 s), `unreadable-tail` (6.0 s), `power-cuts` (5.9 s) |
| B17 | held | held | 12,246 cases in 15 runs |
| B18 | held, but [not as worded](#what-the-table-does-not-show) | held, but [not as worded](#what-the-table-does-not-show) | 18,878 cases in 10 runs |
| B19 | held | held | 6,598,653 cases in 51 runs |
| B20 | held | held | 38 cases in 14 runs |
| D1 | held | held | 5,272,339 cases in 46 runs |
| D2 | held | held | 9,541 cases in 39 runs, at most 1.89 s |
| D3 | held | held | 8 cases in 3 runs, at most 8.94 s |
| D4 | held | held | 119,317 cases in 50 runs |
| D5 | **broken** | held | `hundred`: a stall of 11.5 s with no partition |
| D6 | held | held | 10,073 cases in 45 runs |
| D7 | **broken** | **broken** | `reboot-all`: node 1 was not back for 36.0 s of calm, until 47.0 s |
| D8 | held | held | 4 cases in 3 runs, at most 1.46 s |
| D9 | held | held | 3 cases in 3 runs |
| D10 | held | held | 50 cases in 50 runs |
| D11 | held | held | 6,619,593 cases in 45 runs |
| D12 | held | held | 11,393 cases in 48 runs |
| D13 | held | held | 6,455,727 cases in 48 runs |
| D14 | held | held | 790,496 cases in 45 runs |
| D15 | held | held | 1,199 cases in 45 runs |
| D16 | **broken** | held | `crowd`: a barrier had no answer in 15 s. Also `pester`, where `wait_ms=0` took 1.4 s |
| D17 | held | held | 5,536 cases in 39 runs |
| D18 | held | held | 97,506 cases in 45 runs |
| D19 | held | held | 2,488 cases in 45 runs |
| D20 | held | held | 73,913 cases in 45 runs |
| D21 | held | held | 92,171 cases in 48 runs |
| D22 | held | held | 20,284 cases in 36 runs |
| D23 | held | held | 39,650 cases in 45 runs |
| D24 | held | held | 1,262 cases in 45 runs |
| D25 | held, but [not as worded](#what-the-table-does-not-show) | held, but [not as worded](#what-the-table-does-not-show) | 128,384 cases in 30 runs |
| D26 | held | held | 74,867 cases in 49 runs, at most 9.9 s |
| D27 | held | held | 178,249 cases in 45 runs |
| D28 | held | held | 3 cases in 3 runs |
| D29 | held | held | 4 cases in 2 runs |
| D30 | held | held | 35 cases in 14 runs, at most 15.85 s |
| D31 | **broken** | held | `archive`: as B4 |
| D32 | held | held | 1 case in 1 run |
| D33 | held | held | 2,300 cases in 13 runs, at most 6.66 s |
| D34 | held | held | 509 cases in 12 runs |
| D35 | held | held | 3 cases in 1 run |
| D36 | held | held | 1 case in 1 run |
| D37 | held | held | 4,627,501 cases in 27 runs |
| D38 | **broken** | **broken** | `hung-disks`: node 8 refused /v1/blocks/8 for 34.8 s of calm, from 8.2 s: busy. Also `pauses` (13.7 s), `archive` (10.7 s) |
| D39 | held | held | 24,130 cases in 27 runs |
| D40 | held | held | 15,480 cases in 6 runs |
| D41 | held | held | 872 cases in 27 runs |
| D42 | held | held | 1,117 cases in 48 runs |
| D43 | held | held | 1,028 cases in 48 runs |
| D44 | held | held | 1,142 cases in 48 runs |
| D45 | held | held | 2,801 cases in 48 runs |
| D46 | **broken** | **broken** | `pester`: a till's true no took 30.4 s. Also `cut-off` (21.9 s), `liars` (17.1 s), `hundred` (15.8 s), `far-behind` (14.2 s), `archive` (12.4 s), `slow-disks` (12.3 s), `pauses` (11.6 s), `small-mtu` (11.0 s) |
| D47 | held | held | 4,574 cases in 45 runs |
| D48 | held | held | 4,909 cases in 45 runs |
| D49 | held | held | 771 cases in 48 runs |
| D50 | held | held | 1 case in 1 run |
| D51 | held | **broken** | 12 cases in 1 run |
| D52 | held | not promised | 53,302 cases in 53 runs |
| D53 | held | not promised | 13,898 cases in 53 runs |
| D54 | held | not promised | 552,394 cases in 53 runs |
| D55 | held | not promised | 6,341 cases in 53 runs |
| D56 | held | not promised | 1,284 cases in 52 runs |
| D57 | held | not promised | 4,555 cases in 17 runs |
| D58 | **broken** | not promised | `crowd`: a healthy node passed no barrier for 15.0 s. Also `hung-disks`, by a fault of the judge |
| D59 | held | not promised | 14 cases in 1 run |
| D60 | held | not promised | 12 cases in 1 run |
| D61 | held | not promised | 16 cases in 1 run |
| D62 | held | not promised | 12 cases in 1 run |
| D63 | held | not promised | 12 cases in 1 run |
| D64 | held | not promised | 18 cases in 1 run |
| D65 | held | not promised | 23 cases in 1 run |

B10 needs many machines. [The check's guide](../promises/check/README.md#what-it-does-not-decide) lists what else it leaves out.

## The breaks

These did not show on 0.1.0. Each has what its record shows, and none was traced into the code.

| runs | promises | what happened |
|---|---|---|
| `cut-off`†, `liars`† | B8 | The run ended with transfers unanswered, and none expired. All those of `cut-off` are in the chain, and all but 991 of `liars`. The load generator took its receipts 11 to 17 s late on average, while another client's took a median of under a second. That points to a starved generator. [Side by side](changed-tests-of-0.2.0.md#a-control-for-the-unanswered-transfers), this release answered every transfer of both, no slower than 0.1.0 |
| `hundred`† | B11, D5, B14 | Nothing was final for 11.5 s after a fifth had restarted. The judge counts any such stall against D5, without looking for a split vote |
| `slow-workers`† | B11 | Its overload stopped the chain for 12.7 s. On 0.1.0 the slowest outcome took 9.2 s |
| `pester`† | B5, B14, D16 | Among 120, an outcome took 3.3 s, two honest leaders in a row were skipped, and one answer was late |
| `archive`†, `pauses`† | B3, B4, D31, D38 | After a damaged disk or a long pause, a follower refused a block that it had yet to fetch. It was fetching dropped blocks, at about six a second |
| `far-behind`† | B3 | A validator that had fallen far behind took 14.7 s to give one old block, just after the heal |
| `crowd` | D16, D58 | One barrier at the crowded node got no answer, which fits the known issues of crowds |
| `slow-disks`, and eight with a † | D46 | 29 TypeScript tills and 7 of the program's took over 10 s. The latter were in `slow-disks` and `pester`. In `pester` a funded payment also expired |
| `cut-off`†, `kill-all`† | B6 | Ten blocks took two rounds |
| `stall-restart`†, `short-restarts` | B5 | An outcome took up to 2.5 s. The second scenario is new |
| `chaos@208472` | B8 | Transfers with a life of 45 blocks expired. They were sent as a long stall ended and all restarted. The judge of 0.1.0 did not count so short a life |
| `hung-disks` | D58 | **The judge is wrong here.** The follower's `/health` was 503, but the rule takes a node for healthy unless its status says otherwise, and that was `busy` |

These showed on 0.1.0 too, and fit the README's [known issues](../docs/known-issues.md) or [limits](../docs/known-issues.md#limits-that-no-fix-can-remove).

| runs | promises | cause |
|---|---|---|
| `reboot-all`, `power-cuts`, `snapshots-of-all-booted`, `unreadable-tail` | B16; in the first also B5, B11, D7 | After too many reboots the chain [waits for operators](../docs/design/restarts.md#the-operators-word) |
| `hung-disks` | B3, B16, D38 | A node gives no blocks while its disk hangs |
| `burst`†, `burst-shared`†, `slow-workers`† | B5, B14 | A sudden overload costs leaders their windows |
| `relapse` | B5, B8 | Funded transfers expire in a long stretch that is not final: 999, where 34 did on 0.1.0 |
| `kill-all`†, `reboots`, `hundred`†, `cut-off`†, `pauses`†, `slow-disks` | B5 | Restarts, backlogs and slow syncs. Those with a † are slower than on 0.1.0 |
| `split`, `liars`† | B5 | Lying leaders put off an outcome |

## What the table does not show

Each record whose scenario leaves promises out was also judged by all of them, and without B11's excuse.

- **While every disk is rolled back, the chain stands and refuses blocks:** for 21 s in `snapshots-of-all` and `snapshots-of-all-booted`, and 12 s in `anchors`. It must, for no running node has the latest blocks. As worded, that breaks B4, B5 and B11.
- B5 was missed in seven more runs. Outcomes took up to 8.2 s in `power-cuts` and `unreadable-tail`, 5.0 s in `failed-reads`, and 2.7 s in `backup-fork` and the three of `chaos`. D46 was missed in `failed-reads` (12.2 s) and `disks-in-turn` (10.0 s).

B18 and D25 hold only because the judge lets a node give final blocks, receipts and outcomes before it serves, as B4 asks.

The journal has [the review of the changed tests](changed-tests-of-0.2.0.md), with the promises that the list lacks, and [the audit of 0.1.0](audit-of-0.1.0.md).
