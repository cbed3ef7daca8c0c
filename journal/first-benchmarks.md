# Benchmarks of the first design

Sixteen validators, from the first working commit to the last before pieces became lean. [BENCHMARKS.md](../BENCHMARKS.md) names the machines, and has today's figures.

## The baseline: a178768

The first commit that did the whole job and had a checker. 16 validators, 1 million accounts, 60 s.

| load | machine | p50 | p99 | one round | unanswered | cores a validator | scenario |
|---|---|---|---|---|---|---|---|
| 5,000/s | AMD | 496 ms | 763 ms | 100% | 0 | 0.34 | `baseline`, with `--accounts 1000000` |
| 5,000/s, 30% killed after 20 s | AMD | 594 | 966 | 33%, the time before the crash | 0 | 0.35 | the same, with `--crash-percent 30` |
| 48,000/s, worst of three | Xeon | 518 | 787 | 100% | 0 | 1.21 | `bench-steady` |
| 66,000/s offered | Xeon | 1,674 | 25,743 | 100% | 0 | 1.48 | `bench-full-blocks` |

Its highest sustained rate, in that last run, was 59,462 final a second: every block full.

## 16 validators, against the baseline

1 million accounts and 60 s, unless said. Figures are for seeds 1, 2 and 3, on the Xeon. The first three cases alternated the
baseline with 81b4696. The liars alternated it with 77304df, on the AMD. Those marked † are on d8857b9: see below.

| case | target | floor | baseline | now | |
|---|---|---|---|---|---|
| **48,000/s** | p50 ≤ 520 ms | 450 | 521, 508, 504 | 518, 478, 478 | met |
| | p99 ≤ 850 | 730 | 792, 782, 766 | 803, 759, 755 | met |
| | a block every 400 ± 8 | | 400.8, 400.2, 400.2 | 401.5, 400.1, 400.5 | met |
| | 99% in one round | | 100% | 100% | met |
| **48,000/s, 20% crash** | p99 ≤ 2,000 | | 857, 873, 851 | 809, 1,390, 801 | met |
| | p99 ≤ 1,050 from 10 s after | 822 | 869, 878, 858 | 823, 816, 812 | met |
| | irrevocable within 2,000 | | 611, 592, 595 | 569, 1,554, 567 | met |
| | under 1% of honest slots skipped | | 0 | 0 | met |
| **48,000/s, 3% loss** | p99 ≤ 1,100 | | 829, 826, 830 | 788, 796, 793 | met |
| **20,000/s, 19% lying, 20% crash** | p50 ≤ 1,200 | 539 to 694 | 664, 697, 605 | 644, 681, 549 | met |
| | certified within 2,000; all answered | | 872, 1,036, 679 | 902, 949, 659 | met |
| | p99 | 822 to 981 | 2,420, 3,949, 1,700 | 2,744, 3,185, 1,875 | |
| | slots irrevocable only after 2 s, of about 200 | | 1, 12, 0 | 0, 6, 0 | |
| **66,000/s offered** † | 59,000 final a second | | 59,736, 59,711, 59,355 | 59,781, 59,716, 59,783 | met |
| | ≤ 1.25 cores a validator | | 1.40, 1.44, 1.48 | 1.37, 1.36, 1.38 | **missed** |
| **120,000/s for 20 s, then 30,000/s** † | 55,000 final a second throughout | | 57,264, 54,973, 56,025 | 54,144, 56,709, 58,041 | **missed** on one seed |
| | p99 under 1 s within 5 s of the backlog's end | | at once | at once | met |
| **48,000/s, 10 million accounts, 5 minutes** † | p99 ≤ 900 | 730 | 775 | 774, 748, 742 | met |
| | ≤ 2,000 MB a validator | | 900 | 889, 892, 888 | met |
| | and flat: MB more in the last third than in the middle one | | | 9, 7, 6 | |

No run above had a violation, or a transfer without a receipt.

- † The two overload cases alternated the baseline with earlier commits, whose runs [left transfers unserved](full-blocks.md).
  After the fixes only the new side was run again. The long case ran the baseline once, after the first new run.
- Compiling took up to four of the threads during the runs at 48,000/s and the first crash runs, most of all with seed 1.
  In the baseline's surges the generator was 22 to 27 ms late, which voids their latencies.
- In one crash run of the six the chain paused for 1.5 s, as it does when the crash catches a leader at work.
- Odd seeds' liars equivocate, and even seeds' withhold. p99 is [a little better](withholding.md) than the
  baseline's against those that withhold, and a little worse against the others.
- The surge's figure is its slowest ten blocks in a row.
- Of the 1.37 cores, about 0.8 check and decode slices, 0.2 are the core thread, and 0.15 the API. Each signature is now checked
  once, which is [at least 0.6 core](full-blocks.md) on threads that share their cores.

**Since then,** leaders have become [more careful with a backlog](shared-machines.md#what-it-costs). Four cases were run again on the quiet Xeon,
34ddb38 and 6a09e91 alternately. None had a violation, or a transfer without a receipt. The other cases were not repeated.

| case | | before | now | |
|---|---|---|---|---|
| 48,000/s | p50 | 466, 469, 470 | 467, 466, 469 | met |
| | p99 | 741, 750, 744 | 742, 747, 743 | met |
| 48,000/s, 20% crash | p50 | 510, 520, 503 | 509, 518, 504 | |
| | p99 | 804, 1,359, 800 | 801, 1,165, 801 | met |
| 20,000/s, 19% lying, 20% crash | p50 | 536, 621, 509 | 592, 632, 530 | met |
| | p99 | 1,625, 2,358, 1,482 | 2,447, 2,827, 1,489 | **worse** |
| the surge | slowest ten blocks, a second | 57,019, 57,580, 57,502 | 55,996, 56,595, 53,740 | **worse, and missed** on one seed |

That care is now kept for committees of over 128. The four cases were run once more, bc94fbc and f74b615 alternately. The Xeon's speed drifted:
in the first surge, both took 1.36 cores a validator, and in the others 1.12 to 1.24. No run had a violation, or a transfer without a receipt.

| case | | before | now | |
|---|---|---|---|---|
| 48,000/s | p50 | 470, 465, 465 | 468, 464, 466 | met |
| | p99 | 745, 746, 740 | 744, 745, 740 | met |
| 48,000/s, 20% crash | p50 | 509, 518, 505 | 509, 520, 506 | |
| | p99 | 800, 1,317, 801 | 802, 1,264, 801 | met |
| 20,000/s, 19% lying, 20% crash | p50 | 607, 659, 532 | 572, 636, 510 | met |
| | p99 | 2,635, 2,602, 1,518 | 3,360, 2,910, 1,372 | **worse** on two seeds |
| the same, *simulated*, mean of 16 seeds | p50 / p99 | 573 / 1,789 | 555 / 1,679 | p99 better on 14 |
| the surge | slowest ten blocks, a second | 42,340, 55,109, 51,841 | 40,277, 57,015, 56,021 | **missed** on one seed |

![p50 and p99 against load](../docs/load.svg)

The points are from f74b615: 16 validators on the Xeon, single runs of 20 s. The first seconds weigh more in those, so at 48,000/s they gave 523 and 787 ms.
[`tools/plot_load.py`](../tools/plot_load.py) drew it, as that was in `0d26b7ed`. Where the wait went on an earlier commit, at 48,000/s with seed 2, in ms:

| | forwarding | waiting for the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|
| mean | 71 | 203 | 71 | 16 | 2 | 100 | 15 |
| slowest 1% | 145 | 382 | 133 | 12 | 1 | 100 | 11 |

Without AVX-512, the AMD machine carried 16 validators at 30,000/s with a p99 of 798 ms, and at 40,000/s with 995 (2076992).

**Catching up** (`bench-catch-up`, d8857b9, one run). Among 10 validators at 59,000/s, two of them lying in repair, one that had lost
its disk fetched 134 blocks, nearly all full, in 7.7 s from its start: seven times as fast as the chain grows.
