# Benchmarks of the second design

Windows of two slots, leaders that were paused, and the first runs on many machines. "Now" on this page means the commit named beside it, none later than `25def5c`'s mends. [BENCHMARKS.md](../BENCHMARKS.md) has the present figures.

*Xeon* is a virtual machine of 32 threads with AVX-512. *AMD* is one of 32 threads without. On one machine, the validators,
the load generator and the software that delays their datagrams all share those threads and one disk.

## One machine, against e9ce567

e9ce567 is the last commit before lean pieces, [witnesses](../docs/design/witnesses.md) and the present [flow control](../docs/design/flow.md). [Earlier figures](first-benchmarks.md) are in the journal.
Each figure is one run on real processes, with 1 million accounts for 60 s unless its scenario says otherwise. Times are in ms. Bytes and datagrams are
what a validator received for each final transfer. No run had a violation, or a transfer without a receipt.

**The targets are for 16 validators on the Xeon, as the worst of three seeds. Nothing here ran on the Xeon.** All ran on the AMD, which cannot carry
16 validators at 48,000/s. So the heavy cases have 10 validators and one or two seeds, and "within" means only that those runs were within the target.

### Heavy load: 10 validators

| case, scenario | target | e9ce567 | now | commit, seed | |
|---|---|---|---|---|---|
| **48,000/s**, `bench-steady`, alternately | ≤ 180 bytes | 456 | 169 | 0eea6fc, 21 | within |
| | ≤ 0.14 datagrams | 0.342 | 0.139 | | within |
| | p50 ≤ 520, p99 ≤ 830 | 492, 769 | 514, 783 | | within |
| | ≤ 0.8 of e9ce567's cores | 1.89 | 1.81, or 0.95 | | **missed** |
| **20% crash**, `bench-crash` | p99 ≤ 1,400 | 800 to 1,390 † | 1,639; 908 | a0eb1e9, 21; 0eea6fc, 22 | **missed** on one |
| | p99 ≤ 1,050 from 10 s after | | 913; 917 | | within |
| | no honest leader skipped | | none | | within |
| **3% loss**, `bench-loss` | p99 ≤ 1,000 | 796 † | 846 | a0eb1e9, 21 | within |
| **66,000/s offered**, `bench-full-blocks` | 59,000 final a second | 60,066 † | 59,678 | a0eb1e9, 21 | within |
| | ≤ 1.25 cores | | 2.20 | | **missed** |
| the same, `bench-new-receivers` | 59,000 final a second | | 50,115, at 253 bytes | 0eea6fc, 21 | **missed**; the generator was 59 ms late |
| **120,000/s for 20 s**, `bench-surge` | 55,000 a second throughout | missed on one seed of three † | 41,910; 54,143 on average | a0eb1e9, 21 | **missed** |

† An earlier measurement with 16 validators, not repeated here.

Where the wait went in the first row, as mean / mean of the slowest 1%. "Syncing" now includes the wait for witnesses.

| | forwarding | waiting for the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|
| e9ce567 | 73 / 146 | 202 / 384 | 70 / 132 | 19 / 17 | 4 / 4 | 105 / 102 | 19 / 9 |
| 0eea6fc | 66 / 133 | 202 / 376 | 95 / 149 | 15 / 19 | 20 / 29 | 96 / 99 | 19 / 10 |

Of the 1.81 cores, 1.20 are the workers, which mostly [check signatures](processor.md), 0.26 the API and 0.17 the core thread.

### 48,000/s: 16 validators, which saturate the machine

`bench-steady`, alternately. Each cell is e9ce567 / the commit named. **Both miss the targets for the wait in every run.**

| commit, seed | final a second | p50 | p99 | cores | bytes | datagrams |
|---|---|---|---|---|---|---|
| 975ca1b, 21 | 43,127 / 42,680 | 2,284 / 2,122 | 28,827 / 18,256 | 1.62 / 1.58 | 469 / **182** | 0.352 / **0.147** |
| 975ca1b, 22 | 47,962 / 48,026 | 759 / 725 | 1,334 / 1,515 | 1.64 / 1.62 | 457 / 171 | 0.337 / 0.135 |
| 975ca1b, 23 | 47,947 / 48,164 | 635 / 638 | 1,067 / 1,148 | 1.60 / 1.60 | 461 / 169 | 0.340 / 0.133 |
| a0eb1e9, 23 | 42,287 / 41,344 | 2,649 / 2,796 | 28,913 / 21,443 | 1.61 / 1.51 | 474 / **188** | 0.355 / **0.158** |

In the first and last rows both fell behind, bytes and datagrams passed their targets, and the generator was late enough to void e9ce567's times.

### Faults: 16 validators

90afe18 still had windows of four slots. Runs of `bad-links` went three at a time, and those marked ‡ two at a time, which took three quarters of the machine.

| case, scenario | target | e9ce567 | now | commit; seeds | |
|---|---|---|---|---|---|
| **20,000/s, 19% dropping pieces, 20% crash** ‡, `bench-drop-pieces` | no more bytes than e9ce567 | 397, 396 | 171, 170 | 90afe18; 21, 22 | within |
| | no honest leader skipped | none | none | | within |
| | p99 | 1,192, 1,368 | 930, 945 | | |
| **20,000/s, 19% lying, 20% crash** ‡, `bench-liars` | p99 ≤ 3,000 on ten seeds | 7,252 on one † | 1,669, 2,610, 1,498, **7,277, 3,895, 3,004** | 90afe18; 21 to 26 | **missed** |
| | | | **5,759**, 2,888 | a0eb1e9; 24, 25 | **missed** |
| the worst of those seeds, with the machine to itself | | | 2,674, and a p50 of 739 | 0eea6fc; 24 | within |
| **slow and lossy links**, `bad-links` | p99 ≤ 2,500 | 2,200 to 11,000 † | 2,184, **3,201**, 2,108, 2,428, 2,327, 2,038 | 90afe18; 1, 21 to 25 | **missed** |
| | | | **2,910, 2,690, 3,021** | a0eb1e9; 1, 21, 23 | **missed** |
| | | | **3,091, 3,503, 5,496** | 0eea6fc; 1, 21, 23 | **missed**, and worse |
| **24,000/s, a stall of 10 s**, `bench-stall` | p99 under 1,000 from 10 s after the heal | | 943 over all that time; 1,300 in its first second | 90afe18; 21 | within, barely |
| **22,000/s on ten threads** ‡, `bench-overload` | no slot over 2,000 | 2,900 † | 957 | 90afe18; 21 | within |
| | 90% of the best steady rate | | 14,569 a second | | **not shown** |

- With bad links nobody was told "busy", and the slowest transfers spent most of their wait on the way to a leader.
  Part of the worsening came with 2ef4c5f. On seeds 1 and 21 to 23, four at a time, it gave 3,288, 3,470, 5,840 and 5,267, and its parent 2,990, 2,733, 3,320 and 3,425.
- On b3c6752, each alone on a machine of 8 cores, `bad-links` gave 3,118 on its own seed, and 3,068, 2,915, 2,376, 2,502 and 3,286 on seeds 9101 to 9105. That is still a miss.
  There `junk` and `junk-funded` **failed**, as memory grew by 32.4 and 31.8 MB. That is a step when a validator first leads, and a smaller queue did not lessen it.
  The limit is now in `junk-long` and `junk-funded-long`, which run for 180 s and so allow a third of the leak. They grew by 14.4 and 20.8 MB, in the runs of someone who checked that change.
- With junk that lasts to the end, and its limit of 2 s [restored](audit-of-0.1.0.md#checks-that-were-loosened-after-they-had-failed), both **miss**, in one run each on 71289d9 on a busy machine. `junk-funded` has a p99 of 2,466 ms, and `junk-funded-long` 2,496.
  Without the time that a client gives the liar they have 1,513 and 1,525. The long one's memory grew by 32.0 MB, against 30 (`reports/junk-funded` in commit `692cd68`).
- The ten threads held 15,000/s, the highest steady rate tried, at a p99 of 909. They worked off the backlog at 19,093 a second, of which 14,569 is 76%.
- On 0eea6fc, with seed 21 and eight threads each, `overspender` and `junk` passed. `junk-funded` **failed**: an honest validator's memory grew by 31.3 MB, and 30 are allowed.
- On ef34c0b, with seed 7 on a busy machine and junk that lasts to the end, `junk-funded-long` **missed** its p99 of 2,000 with 2,742. Timed from when a client turns to an
  honest validator it was 1,668. Memory grew by 25.4 MB. `copies`, `deaf`, `hoarder` ([figures](seats.md)), `overspender`, `floods` and `empty-forwards` passed, the last at a p99 of 786.

## Many validators on one machine

The Xeon, one run each; 1cb9262 unless named. See [the journal](scale-one-machine.md).

| validators | slot | load | p50 ms | p99 ms | cores | memory MB | |
|---|---|---|---|---|---|---|---|
| 300 | 400 ms | 1,000/s for 60 s | 538 | 849 | 0.08 | 56 at most | 6a09e91, with collectors; met the target of 1 s |
| 300 | 400 ms | 1,000/s for 30 s | 592 | 914 | 0.09 | 40 | met the target of 1 s; an earlier run beside other work gave 5,056 |
| 1,200 | 6,000 ms | 50/s for 60 s | 5,384 | 9,505 | 0.02 | 59 | all final; times void, for the generator ran late |

## On real machines

### 150 validators, with the present design

`tidewater-lab fleet` on 31 rented machines of 8 cores with AVX-512, about five validators to each, and five more that offer the load. They were in five sites, whose network added the profile's
round trips, jitter and loss. These are the `fleet-*` scenarios with 150 validators and 60 clients, one run each. The targets are those for 1,200. [The journal](first-blocks.md) has the steps between.

| case | workers | target | measured | bytes, datagrams | cores | commit | |
|---|---|---|---|---|---|---|---|
| 48,000/s for 30 s | 2 | p50 ≤ 650, p99 ≤ 950 | 630, 1,031 | 174, 0.140 | 0.70 | 56be8b4 | **missed** |
| the same | 2 | | 640, 1,101 | | | 6951ab3 | **missed** |
| 48,000/s for 60 s | 1 | | 732, 2,292 | 177, 0.142 | 0.73 | 62516a3 | **missed** |
| 66,000/s offered | 1; 2 | 57,000 final a second | 49,536; 53,205 | | | 6951ab3 | **missed** |
| 48,000/s, a fifth loses power and returns † | 1 | p99 ≤ 2,000 | 5,249; no honest leader skipped | 198, 0.159 | 0.76 | b3c6752 | **missed** |
| 24,000/s, two partitions, and power lost on all † | 1 | no violation | one slot of 3,252 ms | 191, 0.171 | 0.47 | b3c6752 | **missed** |
| 24,000/s, 19% telling the mix of lies ‡ | 1 | no violation | none; p99 2,197 | 196, 0.176 | 0.46 | ed3ad60 | within |

No run broke a promise of safety, or left a transfer without a receipt. † The faults were inflicted later than declared, so the checker failed these runs as such, and may have timed a slot
that a fault excused. ‡ With `late` at 400 ms. The repair storm passed too, but no liar's block was seen to be withheld, so it shows nothing.

### Up to 1,200 validators, with the earlier design

Rented AMD EPYC virtual machines of 5 cores, in five sites with the standard profile's round trips, jitter and loss. Their network
is a tunnel (MTU 60,000; our datagrams fit 1,500) that takes nearly as much processor as the validators; `cores` leaves it out.
One run each, in steps of 7 to 20 s; 100,000 accounts; relay cap 120%; at most 120 clients. Cores, memory and upload are the mean
validator's. Commit `9b72861`; rows marked † also have `8978bd2`. See [the journal](scale-real-machines.md), which also has an
earlier attempt, and `reports/` in commit `692cd68` for each run's tuning.

![Latency, processor, memory and upload against the number of validators](../docs/scale.svg)

Validators to a machine: one at 16 and 80, three at 240, two at 480, and five at 1,200. That is why 240 fared worse than 480.

| validators | machines | load | p50 ms | p99 ms | cores | memory MB | upload Mbit/s | the checker found |
|---|---|---|---|---|---|---|---|---|
| 16 | 16 | 12,000/s | 508 | 799 | 0.32 | 62 | 44 |  |
| 16 | 16 | 48,000/s | 525 | 794 | 0.77 | 155 | 164 |  |
| 80 | 80 | 12,000/s | 494 | 760 | 0.25 | 60 | 43 |  |
| 80 | 80 | 48,000/s | 526 | 786 | 0.75 | 147 | 172 |  |
| 80 | 80 | 60,000/s, full blocks | 525 | 784 | 0.91 | 202 | 213 |  |
| 240 | 80 | 12,000/s | 530 | 828 | 0.23 | 62 | 47 |  |
| 240 | 80 | 48,000/s | 695 | 1,517 | 0.67 | 179 | 170 |  |
| 480 | 249 | 12,000/s | 586 | 878 | 0.27 | 67 | 49 |  |
| 480 | 249 | 48,000/s | 629 | 927 | 0.76 | 167 | 173 |  |
| 480 | 249 | 60,000/s, not held | 3,629 | never | 0.84 | 239 | 213 | slots over 2 s; unanswered |
| 1,200 | 249 | 100/s | 498 | 777 | 0.07 | 42 | 4 |  |
| 1,200 | 249 | 6,000/s | 539 | 835 | 0.16 | 58 | 28 |  |
| 1,200 | 249 | 12,000/s | 582 | 852 | 0.23 | 74 | 52 |  |
| 1,200 | 249 | 18,000/s | 646 | 957 | 0.31 | 95 | 75 |  |
| 1,200 | 249 | 24,000/s | 772 | 1,523 | 0.41 | 123 | 89 |  |
| 1,200 | 249 | 30,000/s, not held | 3,583 | never | 0.41 | 153 | 88 | slots over 2 s; unanswered |
| 1,200 | 249 | 12,000/s, all-to-all votes | 722 | 1,141 | 0.31 | 88 | 59 |  |
| 1,200 | 249 | 18,000/s, all-to-all, not held | 3,066 | 6,943 | 0.37 | 122 | 82 | slots over 2 s; unanswered |
| 1,200 | 249 | 12,000/s; a fifth away and back | 707 | 4,188 | 0.27 | 105 | 63 | a slot of 3.1 s |
| 1,200 | 249 | 12,000/s; the same † | 682 | 1,083 | 0.27 | 96 | 53 |  |
| 1,200 | 249 | 6,000/s; power cuts, partitions, a pause | 679 | 12,065 | 0.20 | 86 | 32 | a slot of 2.3 s |
| 1,200 | 249 | 6,000/s; the same † | 659 | 9,700 | 0.20 | 86 | 30 | a slot of 2.3 s |
| 1,200 | 249 | 6,000/s; 19% lying | 592 | 2,192 | 0.17 | 70 | 29 |  |
| 1,200 | 249 | 18,000/s; repair storm | 3,220 | 14,243 | 0.32 | 110 | 67 | slots over 2 s; unanswered |
| 1,200 | 249 | 18,000/s; the same † | 2,690 | 11,072 | 0.35 | 116 | 74 | slots of up to 2.5 s |
| 1,200 | 249 | 6,000/s; repair storm † | 604 | 1,568 | 0.18 | 69 | 24 |  |

**The target of 1,200 validators at 48,000/s was missed.** Five to a machine, they held 12,000/s within p50 600 ms and p99 900 ms, and carried
24,000/s. Datagrams a second through a shared machine ran out, at about 40,000 each way. The most validators that held 48,000/s were 480, at
p99 927 ms; within 900 ms, 80. No safety promise broke, but the two-second promise did. The fixes for that
have **not** run on real machines at this size: see [shared machines](#shared-machines) below.

## Simulated

All rows are simulated (`tidewater-lab forecast`), five continents, one seed, 1.6 to 2.4 s at each load, so not long-run percentiles.
Commit 294ee38 unless named. Stand-in signatures charged at measured AVX-512 cost; no kernel or switch drops; memory not meaningful.
Capped = 1 Gbit/s for all, `--relay-cap-percent 400`. By stake = no cap, `--link-mbit-per-percent 3500` (at least 1 Gbit/s).
Scenarios: forecast-steps (standard), forecast-steep. See [the journal](scale-simulated.md).

| validators | where | stake, links | p50 / p99 at 1,000/s | at 48,000/s | at 60,000/s | cores at 60,000/s | mean / busiest upload | leader, full block |
|---|---|---|---|---|---|---|---|---|
| 1,200 | simulated (781643d) | standard, capped | 449 / 707 ms | 511 / 784 | 567 / 833 | 0.87 | 227 / 998 Mbit/s | 2.93x |
| 1,200 | simulated (781643d) | steep, capped | 378 / 692 | 386 / 741 | 557 / 795 | 0.84 | 220 / 998 | 2.93x |
| 1,200 | simulated | standard, capped | 451 / 695 ms | 474 / 755 | 554 / 819 | 0.90 | 225 / 986 Mbit/s | 2.92x |
| 1,200 | simulated | standard, by stake | 494 / 781 | 483 / 757 | 495 / 770 | 0.88 | 217 / 2,413 | 2.92x |
| 1,200 | simulated | steep, capped | 373 / 682 | 357 / 699 | 518 / 736 | 0.92 | 231 / 987 | 2.92x |
| 1,200 | simulated (446f90c) | steep, by stake | 296 / 652 | 311 / 658 | 317 / 661 | 0.88 | 229 / 6,423 (one sending thread saturated) | 3.01x (before 7a86083) |

Cores exclude the API and the disk. All but the first two rows sent every vote to all: 9 to 13 Mbit/s and under 0.1 core a validator.
[Collectors](vote-collectors.md) have since made that 1.6 Mbit/s, certificates included.

| case (simulated, capped) | stake | result | met |
|---|---|---|---|
| 20% leaves at once under 24,000/s, returns 12 s later (forecast-leave-and-return; 446f90c) | standard | repair < 0.1% of live while away; no honest leader skipped; every slot decided within 1,465 ms; caught up within 2.2 s | yes |
| the same (781643d) | standard | < 0.1%; none skipped; within 635 ms; caught up within 2.2 s | yes |
| the same (forecast-steep-leave-and-return) | steep | < 0.1%; none skipped; within 595 ms; caught up within 1.8 s | yes |
| full blocks kept from 39% (forecast-storm; 200b0cc) | standard | held after p99 710 ms, most 877; at most 1.6 MB/s to a peer, 15 to all (budgets 24, 32); no honest leader skipped; every slot decided within 962 ms | yes |
| the same (forecast-steep-storm; 200b0cc) | steep | p99 494 ms, most 523; 1.7 and 14 MB/s; none skipped; within 802 ms | yes |
| the same, 400 validators (forecast-steep-storm-400; 200b0cc) | steep | p99 492 ms, most 501; 1.8 and 10 MB/s; none skipped; within 804 ms | yes |

On 3b9607f the forecast of `hiccups` **missed** its limit of 10,000 ms for a slot's outcome with 10,438, during its faults ([the audit](audit-of-0.1.0.md#the-changed-checks-reviewed)).

### Shared machines

Simulated: 1,200 validators, five behind each queue of 2,000 datagrams that drains at 60,000 a second. This is [a rough model](shared-machines.md) of the
rented machines, on which the old code fails as it really did. a98750e against 85f9ed0; one run each. On f74b615 the first three slowest outcomes were 749, **2,125** and 1,801 ms, with no honest leader skipped, and their p99 was 9,978, 3,157 and 5,770.

| case | honest leaders skipped, before / after | slowest outcome, ms | p99, ms | unanswered |
|---|---|---|---|---|
| a partition healed, at 6,000/s | 1 / 0 | 2,118 / 890 | 10,120 / 9,469 | 0 / 0 |
| the repair storm at 18,000/s, seed 1 | 5 / 0 | 3,594 / **2,014**, a liar's slot | 14,368 / 3,492 | 114,411 / 0 |
| the same, seed 2 | 6 / 0 | 4,423 / 1,891 | 17,026 / 6,041 | 115,180 / 0 |
| steps up to 30,000/s | 5 / 0 | 5,657 / **2,908** | 6,851 / 2,120 in the last step | 138,424 / 0 |
