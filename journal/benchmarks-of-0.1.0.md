# Benchmarks up to release 0.1.0

The runs that led to 0.1.0, commit by commit. [BENCHMARKS.md](../BENCHMARKS.md) says how they were timed, and has the current figure for each question. A pair is p50 / p99 in milliseconds, and a miss is in bold.

## Do 1,200 real validators carry the load?

**No.** They have been started twice since the redesign, on 240 rented machines of 8 cores in five sites, with emulated distances, a relay cap of 120%, two workers and a million accounts. One run each.
[The journal](twelve-hundred.md) says what ran out. The reports of the first start were lost, and its figures had been copied from them.

| scenario | must reach | commit | measured | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|---|
| `fleet-steady`: 48,000/s for 60 s | 650 / 950, none unanswered, 99% in one round | [`8fa0be6`](../reports/1200-steady) | **6,249 / never; 38,136 a second; 219,822 unanswered; 96.9%; an outcome after 2,057** † | 0.79 | 617 MB | 210, 0.183 |
| the same | | `d9e6f8b` | **3,275 / 16,144; 41,225 a second; 2,711 unanswered; a slot of 2,009** | 0.72 | 382 MB | 201, 0.161 |
| `fleet-full-blocks`: 66,000/s offered | 57,000 a second, no honest leader skipped, no slot over 2 s | [`8fa0be6`](../reports/1200-full-blocks) | **38,142 a second; one skipped; an outcome after 32,274** † | 0.76 | 540 MB | 201, 0.175 |
| the same | | `d9e6f8b` | **48,493 a second**; none skipped; 1,469 | 0.75 | 351 MB | |
| `fleet-away`: a fifth dies and returns | p99 2,000 | `d9e6f8b` | **36,180 a second; 320,276 unanswered; slots of up to 3,305** | | 493 MB | |
| `fleet-storm`: 24,000/s, the repair storm | no violation, none unanswered or skipped | `d9e6f8b` | met, at 735 / 1,524; but few blocks were seen to be withheld | 0.47 | 246 MB | 183, 0.168 |
| `fleet-faults`, `fleet-liars`, `fleet-steps` | no violation, none unanswered | | **not run** | | | |

† In each run, 20 validators on four machines were buried under attempts to link, and fell out of the chain. Asked for final blocks, **two of them served none, which breaks promise 3.** The slowest outcome in the second run is at one of the 20.
At the third launch one never voted, and no more runs were made. `3fde481` cuts those attempts to a fourteenth. It has not run on these machines.

No answer was wrong. The highest load that holds a p99 of 950 at this size is not known. **With 17 validators to a machine, the chain did not start at all:** [a stall costs too many datagrams](twelve-hundred.md#a-stall-that-feeds-itself). [The mend](bugs/bug-24-stall-feeds-itself.md) has not run on such machines.
`forecast-crowded-stall` shows it too, with **an outcome after 4,422**, against 2,000.

## Do 150?

On 31 such machines, one run each. Some had six validators, and were about 90% busy at 48,000/s.

[`41aa900`](../reports/150-rehearsal), with the scenarios as they are for 1,200. No honest leader that was connected was skipped, and no slot took over 2 s.

| case | must reach | measured | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|
| 48,000/s for 60 s | 650 / 950 | **917 / 8,370; 44,983 a second** | 0.85 | 532 MB | 200, 0.155 |
| 66,000/s offered for 20 s | 57,000 a second | **48,863** | 0.91 | 386 MB | 217, 0.166 |
| 48,000/s; a fifth dies and returns | p99 2,000 | 2,114 / **21,981; 13,581 unanswered** | 0.84 | 652 MB | 226, 0.178 |
| 48,000/s, 200,000 accounts; the machines of a fifth lose power for 9 s | p99 2,000 | 786 / **2,259** | 0.79 | 562 MB | 189, 0.148 |
| 24,000/s: two partitions, and all killed | no violation, none unanswered | met; final 1,969 after a heal | 0.55 | 398 MB | 199, 0.170 |
| 24,000/s: the repair storm | the same, and none skipped | met, at 595 / 1,636 | 0.52 | 305 MB | 187, 0.166 |
| 24,000/s: the mix of lies | no violation, none unanswered | met, at 653 / 2,185 | 0.54 | 304 MB | 202, 0.175 |
| 24,000, 32,000 and 40,000/s, for 12 s each | | 579 / 861; 601 / 868; 686 / 1,574 | | | |

[Leaders were starved of processor time](starved-cores.md), which has since been mended. With seven validators to a machine that took 39,179 a second to 47,282. The 150 have not run again.

`8b9ec2d`, with 200,000 accounts, on another set of machines. No run had a violation, a transfer unanswered or an honest leader skipped.

| case | must reach | measured | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|
| [48,000/s for 60 s](../reports/150-steady) | 650 / 950 | **689 / 1,096** | 0.85 | 383 MB | 173, 0.135 |
| [57,000/s for 30 s](../reports/150-near-full), `fleet-near-full` | p99 1,000 | 797 / **1,628** | 0.90 | 292 MB | 174, 0.133 |
| [66,000/s offered for 20 s](../reports/150-full-blocks) | 57,000 a second | **56,874**; the generator was 11 ms late | 0.90 | 300 MB | 188, 0.143 |

## What is forecast for 1,200?

`7bc0931`, with a relay cap of 120% and two workers. *Shared* is five validators to a machine that sends 60,000 datagrams a second. Forecasts of machines that are all alike have been too kind: for `d9e6f8b` the first row was 619 / 901.

| case | must reach | seed 77 | 7301 | 7302 | `25def5c` |
|---|---|---|---|---|---|
| 48,000/s, shared: [`forecast-shared-steady`](../reports/forecast-shared-steady) | 700 / 1,050 | 621 / 921 | 634 / 950 | 614 / 928 | 946 / 3,645 |
| its datagrams a transfer | 0.145 | **0.148** | **0.149** | **0.151** | |
| links of their own: `forecast-steady` | 540 / 830 | 534 / 824 | **597 / 864** | 536 / 812 | |
| machines that send 40,000: `forecast-shared-overload` | no honest leader skipped, no slot over 2 s, 40,800 a second | none; 921; 43,373 | none; 1,034; 45,840 | none; 882; 46,597 | |
| 150 validators, a fifth dies and returns, shared: `forecast-shared-return` | p99 2,000, none skipped | **2,460**; none | 1,067; none | 1,803; none | 14,030 |

- **Datagrams.** A panel of 208 witnesses gave 0.147 on seed 77, and cost [70 ms of the median](panel-size.md) with links of their own. We kept the larger panel, until [everyone became a witness](bugs/bug-23-split-vote.md).
- **Links of their own.** A seed's step has six leaders, so it matters much on which continents they are.
- **The first row** ran again on `3fde481` with seeds 77 and 7301, and gave the same figures.
- **The overload** ran on `3fde481`, and with 7301 on `692cd68`. On `7bc0931`, seed 77 had **one leader skipped, and an outcome after 2,269**. That did not come again, and was not traced; no mend was aimed at it.
  40,800 is 85% of what is offered; those machines' best steady rate was not searched for.
- **The return** costs nothing on seed 77, but the death does. The leader and the next one both die, there is no block for 1.5 s, and the backlog drains at 12,000 a second.

## What can liars cost?

Forecasts on `7bc0931`, at 300/s with 19% lying and 20% crashed. With 40 validators for 180 s, the figures are the median p99 of seeds 7311 to 7316, and the worst. With 1,200 for 40 s, the p99 of seed 7321.
The limits are for the median. No honest leader was skipped, and nothing went unanswered.

| lie | must reach | 40 validators | the worst | 1,200 |
|---|---|---|---|---|
| `equivocating` | 1,700 | 1,143 | 1,372 | 1,188 |
| `drip` | 2,600 | 2,195 | 2,501 | 1,913 |
| `withholding` | 2,600 | 2,279 | 2,681 | 2,630 |
| `mix` | 2,600 | 2,010 | 2,493 | 2,061 |
| `censor` | 4,500 | 3,927 | 4,972 | 3,818 |

Aimed attacks, each against its scenario's own limit. The real ones ran once, on a machine that other work kept busy. [The journal](checks-that-bite.md#limits-that-scenarios-still-miss) has the cause of each miss, with a control.

| scenario | limit | measured | how, and on which commit |
|---|---|---|---|
| `ambush` | p99 2,500 | 1,579; 1,738; 1,747 | forecast, seeds 2, 7301 and 7302; `7bc0931` |
| `mislead` | p99 2,500 | **4,512; 7,087; 3,695** | the same |
| `mislead-capped`, `future-numbers-small`, `future-numbers`, `waylay` | none unanswered, and but for the first, no honest leader skipped | met | forecast, and the last two real; `f59e01b` |
| `false-end`, `last-moment-numbers` | a certificate within 2,000 | 1,473; 1,499 | real; `f59e01b` |
| `discord`, `hiccups` | an outcome within 10,000 | 964; 5,592 | forecast; `fcc89c4`. `hiccups` had **10,438** on `b0bfea7`, and on another seed **a certificate after 2,846** |
| `mirage` | p99 3,000 | **3,529** real; from 2,211 to **5,991** in forecasts of seeds 8101 to 8112, of which four met it. [Any censor costs as much](starved-merchants.md#mirage-a-limit-below-what-any-censor-costs) | `c18b3c5`; `f59e01b` |
| `copies`, `hoarder`, `deaf` | p99 2,000, and 3,000 at the victim | 728; 775; 776 | real; `b0bfea7`, and the last `6495713` |
| `empty-forwards` | p99 2,000 | 788; **2,116** on another machine, where the liar was slow for its own merchant | real; `f59e01b`, and `fcc89c4` |
| `junk-long` | p99 2,000; memory grows by under 30 MB | 897; 11 MB | real; `0a7d0a3` |
| `junk-funded-long` | the same | 1,532; 12 MB. It was **2,650** while [the liar's merchant never left it](starved-merchants.md#junk-funded-a-liar-could-keep-a-client) | real; `eed11fb`, and `366e4aa` |
| `junk-funded-loyal`, where it never does | p99 3,500, and 2,000 without the time spent with the liar | 2,524; 1,492 | real, on a busy machine; [after a mend](starved-merchants.md#a-blocks-worth-of-junk-checked-ahead) |
| `relapse` | finality within 10 s, none unanswered | met; **61,223 unpaid and a slot of 2,803** on a machine with three times more work than threads. With other leaders **8,274 expired**, [which is not mended](starved-merchants.md#relapse-a-stretch-longer-than-a-transfers-life) | real; `c18b3c5`, and the last `46b75d7` |

## What does one machine show?

The validators, the load generator and the software that delays their datagrams share 32 threads and one disk. There are a million accounts, unless a scenario says otherwise.

**`bench-steady`: 48,000/s for 60 s.** It must reach 520 / 830 and 180 bytes with 16 validators, and take no more processor than `25def5c`. Before 0.2.0, only a machine with AVX-512 carried 16. They have not been timed since.

| machine | validators | commit; seeds | the three runs | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|---|
| with AVX-512 | 16 | `520d920`; 7401 to 7403 | 485 / 763; 501 / 785; [510 / 794](../reports/bench-steady) | 0.77 to 0.79 | 432 MB | 169, 0.131 |

**The other scenarios,** on `8b9ec2d` and a quiet machine without AVX-512, which is why the heavy ones have 10 validators. One run each, on the scenario's own seed. The limits are the scenarios' own.

| scenario | validators | p50 / p99 | final a second | |
|---|---|---|---|---|
| `bench-crash`: a fifth dies at 48,000/s | 10 | 622 / 912 | 47,916 | met |
| `bench-loss`: 3% of datagrams lost | 10 | 534 / 853 | 48,255 | met |
| `bench-drop-pieces`: 19% drop pieces, a fifth dies | 16 | 581 / 892 | 19,962 | met |
| `bench-liars`: 19% lie, a fifth dies | 16 | 578 / 1,571 | 19,832 | met |
| `bench-stall`: 10 s without a quorum | 10 | 642 / 11,768 | 24,045 | met: p99 772 once settled |
| `last-moment` | 9 | 826 / 2,633 | 502 | met: a certificate within 1,519 |
| `example-44` | 40 | 673 / 1,990 | 505 | met |
| `bench-full-blocks`: 66,000/s offered | 10 | 1,647 / 24,856 | 59,278 | the rate is met; **2.30 cores, against 1.25** |
| `bench-new-receivers`: the same, to new accounts | 10 | | **57,294, against 59,000** | the generator was 18 ms late |
| `bench-surge`: 120,000/s for 20 s | 10 | 2,484 / 39,015 | | **54,149 a second in its slowest ten blocks, against 55,000** |
| `bench-overload` on `3fde481`, seeds 1, 7612 and 7613: 1.4 times what ten threads carry | 16 | p99 16,859; 16,641; 11,763 | 15,487 to 15,933 | met: an outcome within 1,002, none skipped or unanswered. On 7612 the generator was 12 ms late |
| `bad-links`, seeds 1 and 7301 to 7305 | 16 | p99 2,237; 2,286; **3,233; 3,113; 3,059**; 2,463 | | against 2,500. [Forwarders have since got more credit](starved-leaders.md#a-load-that-rises) |

- `bench-overload` once shared that machine with another run, on `8b9ec2d`. It then had an outcome after **2,630 ms**, and left **43,410 unanswered**. [Skips that spread](skips-that-spread.md) have been mended since; there was no control.
- `bad-links` on `520d920`, six at a time on the machine with AVX-512, had a p99 of 2,028 on its own seed, and **3,144**, 2,273, 1,843, 2,138 and 2,224 on seeds 7501 to 7505. Six at a time on the other machine were far more than it carries.
  Those runs are void, with waits of tens of seconds; two had **outcomes after up to 2,597 ms**, and one **left transfers unanswered**.

## What have the fixes since 136a673 cost?

**Up to 0.1.0, nothing that `bench-steady` shows,** with [10 validators](ten-validators.md#before-010) or 16. It ran on seed 1, alternately with `136a673`, on an otherwise idle machine without AVX-512. No run had a violation or a transfer unanswered.

| validators | commit | the three runs | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|
| 16, which that machine cannot carry | `136a673` | **10,527 / 35,416**, with the generator 69 ms late; **3,176 / 19,180; 4,681 / 26,993** | 1.47 to 1.61 | 548 MB | 177 to **184**, 0.130 to 0.136 |
| the same | `127f70c` | **3,904 / 23,935; 2,303 / 15,226; 3,965 / 23,942** | 1.56 to 1.67 | 553 MB | 177 to **181**, 0.130 to 0.133 |

**Nor `bench-crash`,** with 10 validators, in the same way. That was after everyone became a witness. On the first day, each build had one run in which the host took processors away, so that the generator ran late. The new build's was far worse, and so was its host.

| commit | the three runs | seconds that processors waited for the host | cores | bytes, datagrams |
|---|---|---|---|---|
| `136a673` | **788 / 3,527**, with the generator 21 ms late; 631 / 919; 625 / 1,260 | 205; 91; 26 | 1.84 to 2.02 | 166 to 169, 0.127 to 0.128 |
| `bbe1497` | 623 / 913; **2,959 / 26,470**, with the generator 88 ms late; 619 / 912 | 23; 480; 1 | 1.83 to 1.93 | 166 to 167, 0.123 to 0.127 |
| `136a673`, on another day | 621 / 912; 619 / 912; 617 / 911 | 1 to 5 | 1.85 to 1.92 | 167, 0.127 to 0.128 |
| `345e9ea` | 621 / 913; 618 / 912; 619 / 914 | 1 to 5 | 1.84 to 1.90 | 167, 0.127 to 0.128 |
| `136a673`, on a third | 624 / 917; 620 / 913; 620 / 916 | 13; 3; 2 | 1.90 to 2.01 | 167, 0.127 to 0.128 |
| `b04935e` | 621 / 915; 621 / 915; 620 / 915 | 2; 3; 1 | 1.90 to 1.92 | 166 to 167, 0.127 |

`forecast-shared-steady` is on [the page of bug 23](bugs/bug-23-split-vote.md). On `b8f3479`, seed 77 had 571 / 850 ms and 0.134 datagrams a transfer, with nothing unanswered and no leader skipped. The costs that no benchmark shows, such as the wait for operators after a reboot of all, are on [each bug's page](README.md#the-bugs).

## How long does a till wait?

From before [a till](../docs/guide/paying.md#at-a-point-of-sale) signs until its proof is checked, as the median / the most. It must stay within 10 s. Twenty tills, half Rust and half TypeScript, paid beside a run of five real validators
(`tools/bench_till.mjs`). Their first validator was honest, dead, silent or lying, or they had a line of 4 Mbit/s. None of their 1,133 answers was wrong. Each row is the range over those ten kinds.

| the chain | a yes | a no | a no at 4 Mbit/s | good payments that expired |
|---|---|---|---|---|
| `bench-till-liars`, seed 5: 500/s on five continents; 19% withhold their blocks, and 19% die | 610 to 804 / 2,520 | 4,735 to 5,739 / 7,383 | | none of 713 |
| `bench-till`, seed 2: 59,000/s, 21,000 a block, no delays; 19% pause three times and die; a sixth of the slots skipped | 2,016 to 4,100 / 7,756 | 4,688 to 6,152 / 8,989 | 6,410 to 6,794 / 9,619 | 8 of 99 |
| the same, seed 4, short of processors: 17,000 a block, and a third of the slots skipped | 4,813 to 5,777 / 7,193 | 5,557 to 9,733 / **10,791** | **10,822 to 10,851 / 11,229** | 9 of 29 |

One run each, in a debug build, with the data in memory, on a machine whose 32 threads had a load of 30 to 40. Seed 2 ran on `93038a1`, and the others on the clients of `f43e442`. The proof of a no took 450 kB.
Both runs with full blocks fell behind their load, and **missed the lab's own limits**: 50,779 and 33,427 a second against 57,000, with transfers unanswered, and outcomes after up to 2,165 and 3,056. In the second the generator ran late. [The journal](till.md) has more.

## What does running for years cost?

The [archive](../docs/design/archive.md), [snapshots](../docs/design/snapshots.md), [block times](../docs/design/time.md) and the [follower](../docs/guide/follower.md) are in all figures from `7bc0931` on.

| case | must reach | measured | |
|---|---|---|---|
| `bench-steady` on `3fde481`, alternately with `988be20`, which has none of them; 10 validators without AVX-512, seeds 7601 to 7603 | p99 up by under 3%, processor by under 5% | medians of 814 and 815, and of 1.93 and 1.91 cores; two fifths more memory, and more disk before blocks are dropped | met; with AVX-512 the share would be larger |
| [`fleet-join`](../reports/16-join): an empty disk, ten million accounts, 48,000/s, and 15% who serve false snapshots | a vote within 60 s | 21.6 s | met, on `8c3a991` † |
| [`fleet-archive`](../reports/16-archive): 48,000/s for 20 minutes, 300 blocks retained | flat memory | no validator grew by over 8.3 MB in the last 400 s; 602 MB at most | met, on `4a535a1` † |
| the same | the largest disk grows by under a third of `e9ce567`'s 167 bytes a transfer | 47.5 bytes | met |
| the same | a full archived block within 2 s | 257 full ones, the slowest in 736 ms | met |
| `bench-follower`: 60,000/s, four validators | the follower keeps up on two cores | confined to two: 0.99 cores, 553 MB; 59,558/s, and 449 / 1,180 | met, on `41aa900` in the debug build, on a busy machine with AVX-512 |

† One run, of 16 validators on eight rented machines of 4 cores, with no delay between them. Between two continents an archived block takes a few round trips more.

## Do the simulator's seeds pass?

**Not all.** Three of the last 105,000 failed, and each is [a known issue](../README.md#known-issues) that is still open. Another 178 were late, or skipped an honest leader, with syncs that outlast a slot, which is [printed as a miss and not counted as a failure](../docs/testing.md#what-the-checks-let-pass). None failed a check of safety.

| commit | seeds | failed | late with syncs that outlast a slot |
|---|---|---|---|
| `54e2549` | 20,000 from 94000000 | 94013658: an old transfer is `unavailable` after a leap over a long stretch (38) | 29 |
| `74a4c8b` | 20,000 from 95000000 | 95001717, 95004396 and 95009443: a late outcome, where some had voted to skip ahead (41). 95000690: a transfer waits, with syncs of 900 ms (43) | 42 |
| `bbe1497` | 8,000 from 96000000 | 96000875: an honest leader is skipped, with syncs of 900 ms ([41](bugs/bug-41-other-misses.md#a-word-that-waits-for-two-syncs)) | 11 |
| `014f945` | 20,000 from 97000000 | none | 47 |
| `a947bfe` | 100,000 from 124000000 | 124047106: a late outcome, where one had voted to skip ahead, with syncs of 900 ms ([93](bugs/bug-93-two-rounds-after-a-pause.md#on-slow-disks-beside-a-liar)). 124062470: an honest leader is skipped after a liar's two blocks ([108](bugs/bug-108-leader-not-told.md)) | 169 |
| `a947bfe` | 5,000 from 2800000, whose liars mangle | 2801974: blocks stay empty after a long partition ([105](bugs/bug-105-empty-after-a-partition.md)) | 9 |

A run on `17c577e` was not finished. It found 2700463, 2700497 and 123001685, which are bugs 104 to 106. The three that fail on `a947bfe` fail in the same way on `15cec84`, before the fixes of 104 and 106.

The oracle did not time outcomes before, so these counts are not comparable with [the earlier ones](checks-that-bite.md#what-seeds-still-find), of about one in 20,000.
