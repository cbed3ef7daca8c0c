# Benchmarks before release 0.4.0

This is [the page of benchmarks](../BENCHMARKS.md) as it stood before the last measurements of 0.4.0.

Each question has its latest figure, with the build that gave it. **"Before 0.1.0" marks a figure that has not been measured again since.** Every miss is in bold, and no limit was moved.
The journal has every run of [the first design](first-benchmarks.md), [the second](earlier-benchmarks.md) and [release 0.1.0](benchmarks-of-0.1.0.md).

## Method

Latency runs from a client's *scheduled* send to its *verified* receipt, open loop, retries included. Times are in milliseconds, and a pair is p50 / p99. Cores are the mean validator's, and bytes and datagrams are what it received for each final transfer.
On real processes every signature was checked, every vote was synced, and [the checker](../docs/testing.md#the-checker) judged the run. A [forecast](../docs/reference/lab.md#forecasts) runs the same validator in simulated time.

Distances were emulated: [five continents](../profiles/five-continents.toml) with round trips of 10 to 315 ms, 2 ms of jitter and 0.1% of loss. A client had no delay to its own continent, so add yours.
Those distances and the slot clock alone cost 450 / 730, and 539 / 822 with a fifth of the stake down.

A name such as `bench-crash` is a file in `scenarios/`. After `cargo build --release --workspace`:

    target/release/tidewater-lab run --scenario scenarios/bench-crash.toml --validators 10 --out out/crash
    target/release/tidewater-lab forecast --scenario scenarios/forecast-shared-steady.toml --seed 7301

The `fleet-*` scenarios run on [several hosts](../docs/reference/lab.md#several-hosts). These are the machines, all virtual:

| name | what it is |
|---|---|
| AMD | an EPYC with 32 cores and AVX2, but no AVX-512 |
| Zen 4 | an EPYC with 32 cores and AVX-512 |
| Xeon | 32 threads with AVX-512, often shared with other work |
| fleet | rented machines of 8 cores, with five or six validators each unless a figure says otherwise. Their network adds the delays, and runs on their own cores. They differ in speed up to twofold |

## Does 0.2.0 take half the processor time of 0.1.0?

**Without AVX-512 it takes 0.39. With it, 0.52, which just misses the target of 0.50.** Those are ratios of medians. Ten validators carried 48,000/s among a million accounts for 60 s, and each older release ran alternately with 0.2.0 (`1cc6d27a`). `--protocol 1` gives the leaders of the older ones, which lack that flag.

    unshare -n sh -c 'ip link set lo up; target/release/tidewater-lab run --scenario scenarios/bench-steady.toml \
        --validators 10 --seconds 60 --seed 83659 --protocol 1 --out out/steady'

| machine | release | cores for each validator | p50 / p99, against 520 / 830 | memory, at most | datagrams |
|---|---|---|---|---|---|
| AMD | the first version, `a178768` | 2.15; 2.08; 2.09 | **535** / 804; **526** / 793; **533** / 799 | 376 MB | |
| | 0.2.0 | 0.79; 0.71; 0.74 | 508 / 786; 506 / 782; 507 / 784 | 527 MB | 0.124 |
| AMD | 0.1.0, `1a4f1dd` | 2.02; 1.90; 1.91 | **577 / 888**; **533** / 811; **533** / 814 | 535 MB | 0.128 |
| | 0.2.0 | 0.76; 0.75; 0.73 | 507 / 784; 507 / 786; 505 / 783 | 526 MB | 0.124 |
| Zen 4, seed 77031 | 0.1.0 | 1.32; 1.39; 1.23 | 509 / 790; 520 / 801; 500 / 784 | 517 MB | 0.130 |
| | 0.2.0 | 0.68; 0.70; 0.61 | 485 / 764; 488 / 767; 480 / 762 | 530 MB | 0.124 |

These ran alternately on the AMD too. The last row is on protocol 2.

| case | 0.1.0 | 0.2.0 | target |
|---|---|---|---|
| `--validators 5 --accounts 10000000`: memory, MB | 1,241; 1,183; 1,187 | 1,149; 1,163; 1,138 | no more: met, though it still grows after 60 s |
| the same: cores | 2.04; 1.80; 1.85 | 0.81; 0.82; 0.81 | |
| `bench-crash`, in which a fifth dies, for 30 s: p50 / p99 | 635 / **1,680**; 632 / **1,765**; 633 / **1,714** | 600 / 1,302; 601 / 1,277; 597 / 1,163 | p99 1,400, set for 60 s |
| cores with no fee, and with `--fee 3`: median and range of six runs of `3e52cce7` | | 0.773 (0.722 to 0.810), and 0.764 (0.723 to 0.821) | under 3% more: 1% less, but runs differ by 13% |

No run had a violation or a transfer unanswered. The host withheld processors in 0.1.0's first round on the AMD. Each release has its own load generator, which accounts for some of the gain in latency. [The journal](ten-validators.md) has what each change gained.

**With 16 validators** on the Xeon, for 60 s, the worst of three runs was [510 / 794](../reports/bench-steady) on 0.79 cores, before 0.1.0. The first version had 518 / 787 on 1.21 cores.

## Does this version take 0.70 of the processor time of 0.3.0?

**No: 0.89,** as a ratio of medians. On the AMD, ten validators carried `bench-steady` for 20 s on seed 40417, the two builds in turn. They draw different leaders, which is worth about 10 ms.

| build | cores | p50 / p99 | datagrams |
|---|---|---|---|
| 0.3.0, `0d26b7ed` | 0.80; 0.83; 0.74 | 521 / 790; 522 / 791; 517 / 784 | 0.125 |
| `707b1369` | 0.74; 0.70; 0.71 | 498 / 779; 492 / 778; 493 / 775 | 0.100 |

## What does one validator among 1,200 pay?

**Too much still.** These are three runs of 8 s of `1cc6d27a`, with [scripted peers](../docs/reference/lab.md#one-validator-among-many), on the Zen 4 at a load average of about 6. The older releases were not measured in this way.

| load | cores | target |
|---|---|---|
| 48,000/s among a million accounts | **0.47; 0.44; 0.47** | 0.30 |
| the same without AVX-512 | **0.63; 0.65; 0.58** | 0.30 |
| 1,000/s among 200,000 | **0.112; 0.110; 0.113** | 0.07 |

[The journal](one-among-1200.md#where-it-stands) has each thread against its roofline.
The target of 0.11 datagrams a transfer is **missed** in these runs. With [half-aggregated signatures](half-aggregation.md), a forecast of 150 validators on protocol 3 has 0.099.

## Do 1,200 real validators carry the load?

**Yes, but too slowly.** The target is 600 / 900 on 0.30 cores, at 48,000/s for 60 s with ten million accounts, five to a machine. On uneven machines it is a p99 of 1,400.
240 rented machines with AVX-512 ran `dd4bef6b` and 0.3.0 (`0d26b7ed`) in turn. Their hosts stole a median of 6 to 9% of their time, and 30% or more of one in ten. Each row ran once, with a relay cap of 120% and `tcp_rto_min_us` at 20 ms, and the builds drew different leaders. All were paid, and no answer was wrong.
[The reports](../reports/1200-phases) have the scenarios, and [the journal](where-the-time-goes.md) shows where the time goes. On [worse machines](../reports/1200-uneven), 0.3.0 carried only 30,442 a second.

| at 48,000/s | must reach | p50 / p99 | slowest outcome | cores | datagrams |
|---|---|---|---|---|---|
| `fleet-steady` for 40 s | 600 / 900; uneven, 1,400 | **759** / 1,353 | 1,764, without 25 that trailed | **0.52** | 0.108 |
| the same on 0.3.0 | | 884 / **3,008** | **18,238** | **0.54** | 0.152 |
| slots of 200 ms for 30 s, among a million accounts | 450 / 700 on sound machines | **699 / 1,876** | 970 | 0.42 | 0.131 |
| a fifth dies for 12 s of 42, among a million | 1,400; all vote within 20 s | 811 / **2,001; 40 s** | 1,215 | 0.41 | 0.123 |

Among 150 on such machines it is no faster than 0.3.0, and **it carried only 52,235 of 84,000 a second.**

**On 100 sound machines, 0.2.0** gave the full load to 500 validators, and less to 1,200.
Each ran once on `1cc6d27a`, with 200,000 accounts, seed 4417, a relay cap of 120% and `tcp_rto_min_us` at 20 ms. No run had a violation or a transfer unanswered. [The journal](twelve-hundred-on-0.2.0.md#the-second-start-on-the-last-code) says what ran out.

| validators | offered, for 8 to 20 s | the target for 1,200 | measured |
|---|---|---|---|
| [500](../reports/500-avx512), five to a machine | 1,000/s | 0.07 cores | 543 / 816 on **0.12** |
| | 48,000/s | 600 / 900 on 0.30 | 597 / **925** on **0.35** |
| | 57,000/s | p99 1,000 | 608 / 893 on 0.38 |
| [1,200](../reports/1200-avx512), twelve to a machine | 1,000/s | 0.07 cores | 609 / 906 on **0.11** |
| | 20,000/s | | 618 / 903 on 0.19 |

On 240 other machines with AVX-512, 1,200 validators of 0.1.0 had 804 / 1,537 on 0.75 cores at 48,000/s.

| fault among those 1,200, **at 12,000/s** | must reach | measured |
|---|---|---|
| `fleet-away`: a fifth dies for 12 s | at 48,000/s: p99 1,400, no running leader skipped, all vote within 20 s | **1,525; one skipped; 46 s,** and 85% within 20 s |
| `fleet-faults`: two partitions, and a kill of all | no promise broken | met, with a p99 of 942 once settled |
| its restart of all | a block within 3 s, and all vote within 15 s | **4.0 s; 26 s,** and 99.5% within 15 s |
| `fleet-liars`: 19% tell the mix of lies, for 25 s on protocol 2 | no promise broken | met, but at 828 / **3,492** |
| `fleet-change`: a change of committee | no promise broken | met, with a p99 of 1,005 around the boundary. A lost slot long before it took the run's to **3,087** |

These questions were last asked of earlier builds of 0.2.0, once each:

| what ran | the target for 1,200 | measured |
|---|---|---|
| [1,200 on 240 machines without AVX-512](../reports/1200-avx2), `9bbb2ca6`, at 32,000/s | | 699 / 1,042 on 0.62 cores |
| the same with two workers for four, at 32,000/s | | 848 / 1,998 on 0.65. There 0.1.0 carried only 24,982, on 1.00 |
| with two workers, at 48,000/s | 600 / 900 | **it carried 35,921** |
| [150 on 31 machines with AVX-512](../reports/150-avx512), `07e6a78c`: `fleet-steady`, with ten million accounts for 60 s | 600 / 900, on 0.30 cores and 1.2 GB | **627 / 1,310, on 0.66** and about 1.0 GB, with **a peak of 1.4.** One slow machine made most of the tail |
| `fleet-double`: 72,000/s, and then 96,000/s | p99 1,000 | it carried the first, and **only 38,817 of the second, with 352,587 unanswered.** The machines' datagrams ran out |
| `fleet-away` at 48,000/s | as above | met: 1,160, none skipped, and 12.9 s |

**A forecast** of 150 at 48,000/s for 20 s, on `1cc6d27a`, gives **538 / 808; 523 / 799; 558 / 840** on seeds 8101 to 8103, against an aim of 510 / 790 ([its flags](latency-and-the-leader.md#small-changes-to-the-way-of-a-transfer)). Its [costs](one-among-1200.md#the-forecasts-costs) are those of a running validator. 0.1.0 gave 535 / 809, on seed 1 and with kinder costs.

## What is the ceiling?

**About 260,000 a second without AVX-512, as for 0.3.0.** The targets are twice that, and 500,000 with AVX-512, which has not been measured. On the AMD, four validators with slots of 200 ms, blocks of 80,000 and no distance were offered steps of 4 s, the two builds in turn.

| build | p99 at 200,000/s | at 260,000/s |
|---|---|---|
| 0.3.0 | 677; 664; 551 | **6,173; 1,265**; 763 |
| `707b1369` | 586; 593; 561 | 943; **1,477**; 933 |

[Thirty real validators](../reports/150-uneven/30-in-steps) on five continents, one to a machine, took 495 / 733 at 150,000 a second, and **865 / 2,083** at 200,000. That was one run, whose generator fell behind at 300,000. A hundred must reach 300,000 with a p99 of 750.
**Too much load does not level off:** [a fifth is lost](the-ceiling.md).

## What do slow validators cost?

**Time, but no longer throughput.** [150 validators on 30 rented machines](../reports/150-uneven) carried 48,000/s for 30 s among a million accounts, `03c4b7f7` and 0.3.0 in turn. The builds drew different leaders. The hosts stole a median of 9 to 12% in this version's runs, and 13 to 17% in those of 0.3.0.

| seed | this version, against a p99 of 1,400 | 0.3.0 |
|---|---|---|
| 3101 | 637 / 971 | 1,066 / **6,128** |
| 3102 | 606 / 903 | 711 / **1,619** |
| 3103 | 645 / 1,127 | 732 / **2,556** |

Once each on those machines, slots of 200 ms took 590 / 1,071, and of 84,000/s only **65,267** were carried. Sixteen validators, one to a machine, took **413 / 693** at 200 ms against 350 / 560, and **536 / 802** at 400 ms against 475 / 760.

These ran on `a8854bba`, on the idle AMD, with seeds 225127, 201608 and 212638. The host withheld processors in the first. All was carried. [The journal](slow-validators.md) has the causes of the earlier collapse.

| scenario | the p99 must reach | measured |
|---|---|---|
| `uneven-third-crowded` | 1,400 | **1,427**; 1,024; 959 |
| `uneven-crowded` | 1,400 | 846; 876; 879 |
| `bench-region`, the worst of the others: as it fails | 3,000 | 1,968; 1,069; 1,423 |
| while it is dead | 1,200 | **1,226**; 1,032; 1,040 |
| as it returns | 1,200 | **1,668**; 1,010; 1,061 |
| `bench-ordinary-day` | 970 | 911; **1,648**; 915 |
| `bench-hot-senders`, for the others, on `91ff9723` with other seeds | 1,000 | 822; 782; 776 |

`bench-overload-steep` offers four to seven times what its cores carry, and must carry 90% of their best. It has not run since `8c266388`, which carried **70 to 75%, and left up to 893,491 unanswered.**

## What does a sudden overload cost?

These are forecasts of eight validators on seeds 21 to 24, just before the last changes to [congestion control](congestion-control.md#figures), beside the controller that it replaced.

| case | leaders skipped in a row | slowest outcome | before |
|---|---|---|---|
| `burst-shared`: 6,000/s on a shared link of 28 Mbit/s | 1 | 1,200 to 1,400 | 4 to 6; **up to 6,100** |
| two workers turn slow | 1, and **once 2** | 1,300 to **2,400** | 12; **up to 12,900** |
| a Byzantine leader floods a shared link | **1 to 3** | **2,500 to 5,100** | 1 to 4; **up to 6,400** |

## What do faults cost?

These ran before 0.1.0, once each, on the AMD. [The audit](../docs/audit.md) has the delays that this release shows under faults.

| scenario | validators | p50 / p99 | against its own limits |
|---|---|---|---|
| `bench-loss`: 3% of datagrams are lost | 10 | 534 / 853 | met |
| `bench-drop-pieces`: 19% drops pieces, and a fifth dies | 16 | 581 / 892 | met |
| `bench-liars`: 19% lies, and a fifth dies | 16 | 578 / 1,571 | met |
| `bench-stall`: 10 s without a quorum | 10 | 642 / 11,768 | met, with a p99 of 772 once settled |
| `bench-full-blocks`: 66,000/s offered | 10 | 1,647 / 24,856 | 59,278 a second, but on **2.30 cores, against 1.25** |
| `bench-new-receivers`: the same, to new accounts | 10 | | **57,294 a second, against 59,000** |
| `bench-surge`: 120,000/s for 20 s | 10 | 2,484 / 39,015 | **54,149 a second at the slowest, against 55,000** |
| `bad-links`, on six seeds | 16 | p99 2,237 to **3,233** | **three missed 2,500** |

## What can Byzantine validators cost?

These are the p99 of forecasts at 300/s, with 19% Byzantine and 20% crashed. The limit is for the median of seeds 7311 to 7316 among 40. 0.2.0 was run on the first two of those.

| `--lie` | limit | 40, on 0.2.0 | 40, before 0.1.0: the median | 1,200, before 0.1.0 |
|---|---|---|---|---|
| `equivocating` | 1,700 | 1,150; 1,272 | 1,143 | 1,188 |
| `drip` | 2,600 | 1,633; 2,101 | 2,195 | 1,913 |
| `withholding` | 2,600 | 1,847; 2,505 | 2,279 | 2,630 |
| `mix` | 2,600 | 1,681; 1,933 | 2,010 | 2,061 |
| `censor` | 4,500 | 3,397; 4,973 | 3,927 | 3,818 |

Before 0.1.0, [the aimed attacks](benchmarks-of-0.1.0.md#what-can-liars-cost) met their scenarios' limits, but for these: `mislead` had a p99 of **up to 7,087** against 2,500, and `mirage` **up to 5,991** against 3,000.
`hiccups`, `empty-forwards` and `relapse` each **missed on some seed or machine.**

## What does each call take?

Milliseconds, as the median (the worst) of 3 to 21 calls; a lone figure is one call. All are from one run of `tools/bench-calls` on `3bc73b2c`, on four of a virtual AMD EPYC's 32 cores, while other work gave the machine a load of 35 to 50.
The receipts are of full blocks, each signed by a new random 80% of equal validators. The first includes opening a genesis that has passed before, and `tidewater` is timed as a whole process.
The other calls go over loopback to one validator with 99% of the stake, or to its follower, so they show the client's cost and not a committee's.

| validators | call | `tidewater` | Rust | Python | Node.js | Chromium |
|---|---|---|---|---|---|---|
| 16 | check the genesis | 31 | 18 | 17 | 540 | |
| | the first receipt | 9.5 (11) | 1.6 | 1.5 | 100 | 92 |
| | a later block's receipt | | 1 (1.2) | 1 (1.2) | 20 (36) | 18 (24) |
| | another of the same block | | 0.004 (0.006) | 0.008 (0.015) | 0.59 (1.3) | 0.7 (**1.9**) |
| | a balance | 14 (24) | 1.2 (7) | 1.4 (1.9) | 9.1 (14) | 15 (19) |
| | pay one | 400 (400) | 400 (400) | 400 (400) | 390 (400) | 380 (420) |
| | pay 100 | 390 (410) | 220 (400) | 310 (400) | 390 | 370 |
| | pay 1,000 | 400 (410) | 410 (410) | 410 (410) | 1,800 | 1,300 |
| | pay 10,000 | 770 (780) | 570 (580) | 490 (490) | | |
| | a statement's newest 10 | 280 (510) | | | | |
| | find one among 10,000 | 240 (280) | | | | |
| | watch 100, each paid once | 18 (26) | 4.2 (4.5) | 6.2 (12) | 71 | 140 |
| | watch 10,000, each paid once | 96 (140) | 82 (92) | 110 (120) | 990 | 840 |
| 1,200 | check the genesis | 540 | 1,800 | 1,800 | 36,000 | |
| | the first receipt | 24 (26) | 42 | 44 | 1,100 | 340 |
| | a later block's receipt | | 2.6 (10) | 2.6 (10) | 49 (55) | 22 (38) |
| | another of the same block | | 0.016 (0.03) | 0.025 (0.056) | 0.73 (8.3) | 0.8 (**1.6**) |
| | a balance | 26 (33) | 1.2 (1.8) | 1.9 (6.9) | 8.3 (16) | 16 (20) |
| | pay one | 400 (420) | 400 (400) | 400 (400) | 390 (1,500) | 380 (590) |
| | pay 100 | 400 (400) | 300 (400) | 390 (390) | 410 | 390 |
| | pay 1,000 | 400 (420) | 410 (410) | 410 (410) | 2,600 | 1,400 |
| | pay 10,000 | 890 (910) | 490 (560) | 800 (810) | | |
| | a statement's newest 10 | 310 (680) | | | | |
| | find one among 10,000 | 310 (1,200) | | | | |
| | watch 100, each paid once | 45 (52) | 11 (14) | 12 (18) | 1,200 | 570 |
| | watch 10,000, each paid once | 130 (130) | 86 (88) | 97 (100) | 2,200 | 1,500 |

The aims are 50 for `verify` and `balance`, 3,000 for 10,000 lines, and in a browser 1,000, 50 and 1 for the three kinds of receipt.
**In a real committee of 1,200, a current balance misses its aim.** Its [read barrier](../docs/reference/api.md#up-to-date-reads) must hear 60% of the stake: by arithmetic 0.5 to 1 s, and 1.2 s back to back. A statement needs one too. `--min-height` needs none.
The newest 10 are slow here because pages go only forwards, and the last few blocks hold 10,000 of that account's transfers. TypeScript skips the check of a genesis whose chain id it is given.

With full blocks, and a million of ten million accounts watched, the Rust client had checked the last of a block's payments 65 ms after the follower had the block (p99 152, most 180). The aim is 200.
That is one run of `full_blocks`, the follower's benchmark, in the release profile: 200 blocks, with the follower on two cores, on a saturated machine. Sending the list and reading its first block took 0.64 s.

## What does one node's API take?

| question | figure | method |
|---|---|---|
| transfers a second at one validator | 174,000 to 184,000 of 180,000 offered, at a p99 of 546 to 617 ms | `validators = 1`, `clients = 8`, `block_transfers = 100_000`, for 9 s on 20 idle cores; three runs |
| the API's processor time for each | 31 to 33 µs | two validators that take 4,800 a second each, on four idle cores; the sum of the `http` threads in three runs |
| a receipt from the log | 0.7 ms at a validator, and 0.8 at a follower | the median of 100 requests on loopback, in blocks of 16,000, with the files cached |
| `tidewater balance` back to back, on protocol 2 | 15 ms among 4, and 49 among 16 | the mean of 40 against a devnet, on a busy machine |

## How long does a till wait?

This runs from before [a point of sale](../docs/guide/paying.md#at-a-point-of-sale) signs until its proof is checked, as the median / the most, and must stay within 10,000. `tools/bench_till.mjs` ran twenty tills beside five validators, before 0.1.0, once each, in a debug build on the busy Xeon.
Each row is the range over both clients, with a first validator that was honest, dead, silent or lying, or with a link of 4 Mbit/s. None of 1,133 answers was wrong.

| the chain | a yes | a no | good payments that expired |
|---|---|---|---|
| `bench-till-liars`: 500/s; 19% withholds its blocks, and 19% dies | 610 to 804 / 2,520 | 4,735 to 5,739 / 7,383 | none of 713 |
| `bench-till`: 59,000/s offered, with a sixth of the slots skipped | 2,016 to 4,100 / 7,756 | 4,688 to 6,794 / 9,619 | 8 of 99 |
| the same, short of processors, with a third skipped | 4,813 to 5,777 / 7,193 | 5,557 to **10,851 / 11,229** | 9 of 29 |

The last two runs **fell behind their load,** and left transfers unanswered.

## What does running for years cost?

These ran before 0.1.0, once each. The first three rows had 16 validators on eight rented machines of 4 cores, with no delay between them.

| case | must reach | measured |
|---|---|---|
| [`fleet-join`](../reports/16-join): an empty disk, ten million accounts, 48,000/s, and 15% who serve false snapshots | a vote within 60 s | 21.6 s |
| [`fleet-archive`](../reports/16-archive): 48,000/s for 20 minutes, with 300 blocks retained | flat memory, and under 56 bytes of disk a transfer | at most 8.3 MB more in the last 400 s; 47.5 bytes |
| the same | a full archived block within 2 s | 736 ms at most, of 257 |
| `bench-follower`: 60,000/s, in a debug build on the busy Xeon | a follower keeps up on two cores | 59,558 a second on 0.99 cores and 553 MB |

## What does a change of committee cost?

These are forecasts of [`forecast-boundary`](../scenarios/forecast-boundary.toml), on about 3903b794, at 20,000/s on five continents, for the transfers within 2 s of the boundary. No leader was skipped, and the mean upload rose by a tenth for one second among 300.

| validators | flags | must reach | p99 |
|---|---|---|---|
| 16 | `--replace 1`, seeds 1 to 8 | 1,300 ms | 715 to 776 ms |
| 300 | `--validators 310 --replace 10 --relay-cap-percent 100`, seed 1 | | 791 ms, and 798 over the whole run |

On real processes, the three changes of [`bench-change`](../scenarios/bench-change.toml) have a `boundary_p99_ms` of 779 against 1,300, with nothing unanswered. The whole run's p99 is 775. That is one run of `1cc6d27a` on the Zen 4, with seed 77031.

The archive then moves this much among 1,200, **for each year of full blocks.** `cargo run -p tidewater-archive --example handover` adds up the cells. Shards take 954 TB before and after each change. Volumes from before protocol 3 take 795 TB with equal stakes, and 849 TB with stakes as 1/√k.

| change | shards, equal stakes: copied | stakes as 1/√k | before protocol 3, equal stakes: copied, and kept afterwards | stakes as 1/√k |
|---|---|---|---|---|
| one stake by a unit | 0 | 0 | 794 and 1,589 TB | 837 and 1,686 TB |
| replace a key | 0.8 TB | 0.6 TB | 0.7 and 795 TB | 0.6 and 849 TB |
| admit one | 0.8 TB | 0.8 TB | 795 and 1,589 TB | 1,101 and 1,698 TB |
| remove one | 0.8 TB | 0.6 TB | 794 and 1,588 TB | 837 and 1,686 TB |
| replace a tenth | 95 TB | 94 TB | 791 and 795 TB | 1,693 and 1,731 TB |

`tidewater enact --dry-run` checks 1,201 approvals in 0.07 s, or in 3 s if 240 are forged ([method](changing-the-committee.md#measurements)).

## Do the simulator's seeds pass?

**Not all.** On 1cc6d27a, 23 of 100,000 fresh seeds of `tidewater-lab sim` failed. Half were from the range that changes the committee. All of those were to pass, and **17 did not.**
No seed forked the chain, had an honest validator sign a conflict, or gave a wrong answer. Each failure has since been [mended in whole or in part](README.md#the-bugs), and [the known issues](../docs/known-issues.md) have what is left:

| failure | seeds | for example |
|---|---|---|
| The chain stops for newcomers who cannot sync. Each seed passes if leavers stay until their release | 17 | 3713134 |
| An honest leader loses a slot, for an unknown cause | 2 | 2734100 |
| Nothing is final for four minutes while datagrams take up to 5 s | 2 | 1733591 |
| A validator resumes voting two blocks before it has caught up | 1 | 3717802 |
| A validator keeps 253 entries of state, against a bound of 250 | 1 | 7732020 |

Another 68 were late with syncs that outlast a slot, which is [printed as a miss](../docs/testing.md#what-the-checks-let-pass). The run used a faster build of the simulator, whose `--digest` matched the release's on the 36 seeds that we compared.
[The journal](seeds-of-0.2.0.md#counts) has the ranges, and 33,810 more seeds on earlier commits.

## The parts

One thread of the Xeon, while it was busy; the rows with liars are medians of three on the AMD. `cargo bench -p tidewater-votor`, `-p tidewater-rotor` and `-p tidewater-ed25519`.

| | target | measured | |
|---|---|---|---|
| a slot's votes at 1,200, into certificates | ≤ 10 ms | 5.9 ms | met |
| the same, with 19% sending bad signatures, over 50 slots | ≤ 40 ms | 22 ms; the first such slot takes 0.8 s | met on average |
| the same, with five more liars coming out each slot | ≤ 40 ms | 37 ms | met |
| a 4 MB block checked, decoded and coded again | ≤ 30 ms | 18.4 ms | met |
| a transfer's signature, with AVX-512 | ≤ 12 µs | 3.1 µs, or 2.5 if its sender is known; 8.7 and 7.2 with AVX2, in [the fastest rounds on a busy Xeon](signatures-in-floats.md) | met |
| the same, with 5% forgeries | no more than 0.1.0 | 0.88 of it; 0.81 with AVX2 | met at 256; 1.08 in batches of 8 and 16 with AVX-512 |

The trade-offs are in the journal: [slice width](slices.md), [coding rate](lean-pieces.md),
[the transport](transport.md), [the verifier](signature-verifier.md), [skipping ahead](dead-leaders.md),
and [200 ms slots](slot-clock.md).
