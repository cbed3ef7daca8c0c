# Ten validators, against 0.1.0

The target for 0.2.0 is that ten validators on one machine, at 48,000 transfers a second, take half the processor time of 0.1.0 (`1a4f1dd`), with AVX-512 and without.
The [signatures](signature-sum.md), [the rest of a transfer](cost-of-a-transfer.md) and [the datagrams](datagrams.md) were each tuned on a busy machine with AVX-512. This page measures whole validators on a quiet one.

## How it was measured

Each comparison had an otherwise idle machine of 32 cores to itself. Two release builds ran alternately, three times each, the older first and with no warm-up:

    unshare -n sh -c 'ip link set lo up; target/release/tidewater-lab run --scenario scenarios/bench-steady.toml \
        --validators 10 --seed 39417 --protocol 1 --out out/steady'

Nothing was tuned to that seed. `--protocol 1` gives the same leaders as 0.1.0, which lacks the flag. The machines were virtual, with an AMD EPYC that has AVX2 and the SHA instructions, but neither AVX-512 nor GFNI.

Every run is listed, in order. Times are in milliseconds, cores are the mean validator's, memory is the largest validator's, and lag is the generator's p99, which voids a run above 10.
A figure in bold misses the scenario's limit of 520 / 830, which was set for 16 validators. No run had a violation or a transfer unanswered.

## The signatures by themselves

| commit | cores | p50 / p99 | memory, MB | lag |
|---|---|---|---|---|
| before, `81715cf1` | 1.911; 1.854; 1.835 | **534** / 812; **532** / 808; **532** / 810 | 529; 514; 528 | 5.4; 5.4; 5.5 |
| after, `0f0ce3d6` | 1.255; 1.265; 1.298 | **528** / 803; **528** / 803; **530** / 803 | 521; 529; 533 | 4.6; 4.7; 4.7 |

The ratio of the medians is 0.68, a gain of 0.59 cores. The threads that check blocks fell from 1.04 cores to 0.52, the workers from 0.18 to 0.14, and the core thread from 0.17 to 0.15.

## Hashing in batches and balances by account number, by themselves

These runs had `--seconds 40`, for lack of time.

| commit | cores | p50 / p99 | memory, MB | lag |
|---|---|---|---|---|
| before, `69482015` | 1.976; 1.908; 1.892 | **538** / 810; **534** / 803; **534** / 807 | 426; 420; 420 | 5.4; 5.4; 5.5 |
| after, `50dac73b` | 1.844; 1.848; 1.841 | **531** / 801; **531** / 802; **532** / 799 | 431; 435; 434 | 5.4; 5.5; 5.4 |

The ratio is 0.97, a gain of 0.06 cores, for 14 MB more memory. Every run after is below every run before, but the gain is smaller than the range of the runs before, 0.08.
What is clear is the core thread, which fell from 0.20 to 0.17. The threads that check blocks hardly moved, from 1.05 to 1.04.

## All the changes together

The first comparison was spoiled. For four of its six runs the host took processors away, and the generator ran so late that they are void. Among the runs above, processors never waited for the host for more than 4 s in all.

| commit | cores | p50 / p99 | memory, MB | lag | seconds waited for the host |
|---|---|---|---|---|---|
| 0.1.0 | 1.721; 1.945; 1.864 | **6,693 / 36,570; 1,140 / 12,065; 537** / 816 | 566; 571; 518 | **175; 16.7**; 5.4 | 1,019; 547; 1 |
| `858dda93` | 1.450; 1.445; 1.266 | **670 / 960; 628 / 983; 530** / 803 | 536; 531; 526 | **13.1; 10.5**; 4.8 | 742; 545; 1 |

The ratio of the medians is **0.78**, and that of the one quiet pair **0.68**. In its void runs 0.1.0 carried only 34,226 and 44,471 a second, and the first also missed the limits on bytes, with 184, and on the block interval, with 411 ms. The new build carried the load.

So the comparison was made once more, on a fresh machine. The new build had `TIDEWATER_NO_AVX512=1` and the old one `TIDEWATER_PORTABLE_SIGNATURES=true`, which change nothing on this processor. Both times the logs said `avx2` and `portable`.

| commit | cores | p50 / p99 | memory, MB | lag | seconds waited for the host |
|---|---|---|---|---|---|
| 0.1.0 | 1.953; 1.918; 1.959 | **539** / 816; **536** / 813; **544** / 821 | 526; 534; 528 | 5.4; 5.4; 5.2 | 4; 5; 43 |
| `858dda93` | 1.249; 1.302; 1.262 | **528** / 802; **531** / 804; **530** / 803 | 516; 515; 523 | 4.7; 4.9; 4.8 | 1; 1; 1 |

**The ratio is 0.65, which misses 0.50.** The three pairs give 0.64, 0.68 and 0.64. The old build waited more for the host here, and took only 1.86 cores in its quietest run, so 0.65 may be a little kind.
**With AVX-512 nothing was measured,** for no idle machine had it.

## Where the time goes

These are cores, as medians of that last comparison.

| threads | 0.1.0 | `858dda93` |
|---|---|---|
| checking blocks | 1.04 | 0.52 |
| HTTP | 0.27 | 0.27 |
| core | 0.20 | 0.16 |
| workers | 0.19 | 0.14 |
| receiving and sending | 0.08 | 0.08 |
| archive | 0.05 | 0.03 |
| the lab's emulated links | 0.04 | 0.04 |
| disk and votes | 0.02 | 0.02 |

- **Nearly all of the gain is the signatures':** 0.59 cores of 0.69.
- **The changes after the signatures show no gain in the total here.** `0f0ce3d6` took 1.265 cores and `858dda93` 1.262, though on different machines and not alternately, and runs of one build differ by 0.05.
  Those changes are the archive's coding from memory, GFNI, snapshots made from the last one, the hashing of slices and the socket's reads. Only the archive's thread is seen to fall, by 0.01 to 0.02. This processor has no GFNI, and a run is little longer than one interval between snapshots.
- **Half would be 0.98 cores, so 0.29 more must go.** Checking blocks and HTTP are 0.79 of the 1.26. Each of ten validators takes a tenth of all transfers from clients, so HTTP weighs far more here than among 1,200.

## With signatures in floats, and cheaper leaders and API

The same comparison on such a machine, with `--seconds 30` for lack of time. So neither build took a snapshot, and the table of known keys was still filling.

| commit | cores | p50 / p99 | memory, MB | lag | seconds waited for the host |
|---|---|---|---|---|---|
| 0.1.0 | 1.799; 1.837; 1.811 | **2,417 / 14,810; 557 / 835; 544** / 814 | 401; 377; 376 | **175**; 5.6; 5.3 | 318; 47; 19 |
| `84a65d0f` | 0.958; 0.921; 0.908 | **524** / 789; 517 / 783; 518 / 783 | 392; 384; 390 | 4.2; 3.9; 3.7 | 30; 8; 3 |

**The ratio of the medians is 0.51,** and both valid pairs give 0.501. The old build waited more for the host, which may flatter that. Checking blocks fell from 1.00 cores to 0.39, HTTP from 0.26 to 0.16, the core from 0.19 to 0.13,
and the workers from 0.18 to 0.10. Memory is about 10 MB more.

With AVX-512 there is only a small stand-in: three validators at 14,400/s for 25 s, on five cores of a busy Xeon. 0.1.0 took 0.52 and 0.51 cores, and `acdae2cb` 0.33 and 0.36, which is **0.67**. Their own clients weigh far more there than among ten.

## With larger signature jobs, for a minute

`8ddd76ca` also has the new congestion control, checks of a whole slice at once, and the epochs' boundary. Their shares were not measured apart. In three alternating runs of 60 s, on seed 52907, it took 0.90, 0.87 and 0.87 cores, and 0.1.0 1.86, 1.89 and 1.82.
That is **0.47** by the medians, and 0.496 for our worst run against its best. Memory rose, from 524 to 530 MB to 541 to 553.
Signatures take 0.35 cores, the API 0.16, the core 0.12, the workers 0.09 and the links 0.05. The mean reply fell from 17 ms to 9, some of which is the cheaper load generator and not the product.

## Ten million accounts

These runs had `--validators 5 --accounts 10000000 --seconds 55`. The first of 0.1.0 is void, and the host took processors away during it.

| commit | cores | p50 / p99 | memory, MB | lag | seconds waited for the host |
|---|---|---|---|---|---|
| 0.1.0 | 2.145; 1.896; 1.846 | **2,188 / 10,311; 536** / 808; **534** / 805 | 1,184; 1,202; 1,208 | **6,555**; 5.4; 5.4 | 349; 6; 1 |
| `858dda93` | 1.433; 1.450; 1.357 | **534** / 802; **536** / 808; **532** / 803 | 1,199; 1,148; 1,167 | 4.9; 4.9; 4.7 | 8; 54; 1 |

The ratio of the medians is **0.76**, and that of the quietest pair 0.74. Each of five validators has twice as many transfers from clients, so HTTP takes 0.40 cores, nearly as much as checking blocks at 0.43.
Memory is no more than 0.1.0's. But in both builds it was still growing, with an `honest_rss_growth_mb` of about 140, so a longer run is needed to show where it levels off.

After [the second pass](one-among-1200.md#a-second-pass), in three alternating runs of 60 s on seed 71193, a validator took 0.91, 0.85 and 0.90 cores, and one of 0.1.0 took 1.98, 1.89 and 1.88.
**Memory was more than 0.1.0's:** 1,179, 1,182 and 1,171 MB, against 1,116, 1,158 and 1,150. That build kept a million known keys, so we went back to half a million, which saves 17 MiB. The replay window was only 60% full, so a longer run may close the gap.
A comparison of ten validators with AVX-512 was tried at a load average over 200, and none of its six runs finished.

`bench-crash` was not compared, for lack of time. Nor was protocol 2, which new chains use.

## Before 0.1.0

Earlier builds ran the same scenario on machines without AVX-512. The second and third rows ran alternately.

| machine | validators | commit; seeds | the three runs | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|---|
| without AVX-512 | 10 | `3fde481`; 7601 to 7603 | **534** / 815; **536** / 818; **530** / 808 | 1.86 to 1.97 | 533 MB | 167, 0.128 |
| the same | 10 | `7bc0931`; 7101 to 7103 | 516 / 793; **538** / 817; **542** / 821 | 1.86 to 1.89 | 451 MB | 168, 0.128 |
| the same | 10 | `25def5c`; the same | **532** / 812; **526** / 798; 520 / 787 | 1.84 to 1.96 | 359 MB | 170, 0.139 |

The fixes after `136a673` ran alternately with it, on seed 1.

| validators | commit | the three runs | cores | memory | bytes, datagrams |
|---|---|---|---|---|---|
| 10 | `136a673` | **530** / 814; **525** / 807; **525** / 805 | 1.83 to 1.93 | 525 MB | 167, 0.128 |
| 10 | `a165e02` | **525** / 806; **525** / 806; **527** / 809 | 1.85 to 1.90 | 521 MB | 167, 0.128 |
| 10, on another day | `136a673` | **545** / 829; **527** / 807; **526** / 806 | 1.85 to 2.02 | 530 MB | 167 to 168, 0.128 |
| the same | `ad51ba5` | **527** / 810; **528** / 811; **527** / 809 | 1.88 to 1.92 | 529 MB | 167, 0.128 |
| 10, on a third | `136a673` | **537** / 822; **527** / 807; **531** / 811 | 1.90 to 2.01 | 523 MB | 167, 0.127 to 0.128 |
| the same | `e47e454` | **530** / 813; **528** / 810; **529** / 811 | 1.90 to 1.94 | 531 MB | 167 to 168, 0.128 |
