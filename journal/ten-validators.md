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
