# Congestion control

**The problem.** An overload was found by crashing into it. An idle chain believed in full blocks, and learned better only from lost windows. Liars and partitions lose windows too, so the controller had grown a ceiling,
a slow start, two detectors of partitions and 31 constants. A sudden overload still cost 4 to 13 leaders in a row. [The design](../docs/design/flow.md#how-large-a-block-may-be) says what replaced it.

## The options

| design | for it | against it |
|---|---|---|
| a capacity in the config | no skips at all, if it is right | a wrong figure was worse than no figure |
| a window that starts small and grows with use, driven by loss and delay on each link | 3 of 64 overloads broke a promise, where all had | a healthy step to 48,000/s waited 4.8 to 7 s. Its gauge was blind among 1,200, and a flooding leader held it below the load |
| the same, probing with padding | no cost to a healthy step | 4 of 24 overloads broke a promise. And a line can shrink after the probe |
| **no limit until links lose, and then what was delivered** | a healthy chain pays nothing, and a flood only measures the line | the first blocks of an overload are already on their way, so one leader often loses slots |

The second and third are the figures of [an earlier prototype](patches/growing-window.patch), which applies to 0.1.0. A wait of 1.5 s after a step leaves about half a second for a ramp, which is one block. So no window that grows from block to block can meet it, and we started from no limit.

Three things mend the prototype's gauge. Links are pooled, and a short gap after a silence counts, so it sees among 1,200. The fifth that is left out is chosen by its past and not by the present reading.
And it uses no time stamps, so the links' version is unchanged, and validators of 0.1.0 feed it as well as ours do.

## Figures

Forecasts among eight on five continents, with seeds 21 to 24, which it was not tuned on. They ran just before two last changes, to gaps after a silence and to large committees. *Before* is the start of this work.

| forecast | leaders skipped in a row | slowest outcome, s | longest wait, s | with the best fixed limit tried |
|---|---|---|---|---|
| a shared line of 28 Mbit/s, and a burst of 6,000/s | 4 to 6 → 1 | 4.5 to 6.1 → 1.2 to 1.4 | 34 to 35 → 23 to 24 | 29, after a longer lead-in |
| own lines of 10 Mbit/s behind 100 ms of queue | → 0 or 1 | → 1.0 to 1.9 | → 9.6 to 12.9 | **6.2** |
| two workers turn slow (before: seeds 1 to 4) | 12 → 1, and **once 2** | 7.3 to 12.9 → 1.3 to **2.4** | 29 → 13 to 14 | |
| healthy, 100/s to 48,000/s (before: seeds 1 to 4) | 0 → 0 | 0.6 → 0.6 | 1.0 to 1.2 → 1.1 to 1.2 | |
| a leader with 19% floods a shared line | 1 to 4 → 1 to 3 | 2.6 to 6.4 → 2.5 to 5.1 | 7.9, 3.0, 8.1, 7.7 → 6.9, 3.8, **11.5**, 6.9 | |

On own lines the backlog drains at about 55% to 70% of the best fixed limit's rate, where 80% was the aim. That limit loses pieces all the time, harmlessly, and a quarter more collapses.

Large committees ran once each, on that same earlier form. The last change only removes a trigger there, and **has not been forecast among more than 40.**

| forecast | blocks throttled | p50 / p99, ms |
|---|---|---|
| 150 at 48,000/s for 10 s, on shared machines of 40,000 datagrams a second, on a seed that was tuned on | 0 → 0 | → 652 / 978; longest wait 1.5 → 1.4 s |
| 600 at 57,000/s for 4 s, on shared machines of 60,000, with 1% loss, 8 ms of jitter and workers up to four times slower | 1 → **5** | 749 / 1,147 → 753 / 1,192 |
| 1,200 | not known: it ran out of 25 GB as the load rose | |

On real processes, `promises/run` ran twice, on earlier forms and a machine with several times more work than cores:

| scenario | first run | second run |
|---|---|---|
| `burst` | B5, B6, B8 and B14 held; longest wait 13.8 s | void: the generator was 55 s late, and an outcome took 12.8 s |
| `burst-shared` | **B6 broke for 3 blocks of 314**; the others held; 22.9 s | all four held; 26.0 s. The generator was 5 s late, and D46 broke |
| `slow-workers` | all four held; 13.3 s | all four held; 13.1 s. D46 broke |

## What each part gains

These are the forecasts that it was tuned on, with four to eight seeds each, so small differences are noise.

| part | without it | with it |
|---|---|---|
| echoes as a gauge of the leader's own line | own lines of 10 Mbit/s: slowest outcome 0.6 to 2.4 s | 0.6 to 1.3 s |
| a strong brake, at 10 times the loss and not 3 | shared line: two leaders in a row in one to three seeds of four | in none of six |
| two thresholds, with lateness deciding | one at 10%: waits of 9 to 18 s on own lines. One at 20%: up to three leaders in a row, and 3.0 s | waits of 8 to 13 s |
| a few datagrams' credit for each link, and no count of echoes from silent relays | cuts of 0.3 s: waits of 5 to 29 s | 3 to 4 s, as before |
| small slices on a limited line | own lines: waits of 14 to 23 s | 9 to 18 s |
| cutting a small slice's checks in four | slow workers: two leaders in a row in one seed of four | in none of those four, but in one of four fresh ones |
| forwarders' credit follows the capacity | not told apart from noise, for it was turned off together with the row above | |

**The cut in four** is not made for large slices. By the forecast's measured costs, 1,400 signatures take 3.7 ms in one job and 4.3 ms in four, which is 16% more on every block, to save 2.6 ms of waiting.
A slice of 220 takes 0.75 ms and 1.06 ms, or 0.3% of a core more. So slices under 512 are always cut, and larger ones only as the workers' measured speed falls.

## What failed

- **Giving up a block's slices** and closing with one that stands alone changed no outcome in eight runs. The leader learns too late for it to help.
- **Withholding forwarders' credit during congestion** changed nothing.
- **Cutting the capacity by a further 15%** only lengthened the waits.
- **A brake of an eighth at any harmful loss** fired among 150 on machines that lose 5% in bursts, and throttled four blocks there. Among 600 at 57,000/s it fired at 240 validators. It now follows the loss, and in a large committee a late slice is no harm.
- **Counting any gap after a silence as one loss** made each heal look like congestion, for the chain is late then too. Transfers expired in `cuts_and_a_liar_who_withholds_…`.
- **We guessed that the gauge would read the true loss.** It reads 10% to 25% while a policer drops 60%, for a gap shows only when a later datagram arrives. Hence the strong brake.
- **Not built:** relays that forward no more for a leader than a few times their own capacity. A quarter of the stake may be under the followed limit, and with the liars that is more than the code spares.

## Forged gaps and stumbling leaders

A model that had not written the controller then tested it as it had landed, in forecasts only. The figures above were not rerun, but for these:

| forecast, on the landed controller | result |
|---|---|
| own lines of 10 Mbit/s and 6,000/s for 6 s, seeds 23 to 46 | never two leaders in a row; an outcome over 2 s in 2; the longest wait averages 11.8 s |
| a leader floods a shared line, seeds 21 to 24 | 1 to 4 leaders in a row; outcomes of 2.8 to 5.0 s; longest waits of 6.2, 3.9, 8.2 and 6.2 s |
| `liars_who_drop_pieces_do_not_draw_out_…` | all 24 pairs pass. The worst uses 10 ms of the 2,000, so it is no longer luck |
| 600 at 57,000/s, as above | **3 blocks throttled;** 742 / 1,298 ms. The slowest workers had no rest, which may be the cause; it was not traced |

**Liars who forge gaps** (`forged_gaps_ms`) hide all loss, and lose four fifths for 0.4 s in every 4. Among 16, with honest links that lose 0.1% or 3%, no block was throttled. At 6% they are not among the links that usually lose most:
**91 blocks were throttled,** and the p99 went from 2,268 to 3,198 ms. They could not hide a loss of half from the gauge.
**Among 1,200, 120 ms in which one receiver loses everything read as heavy loss,** and a leader heeded its own reading.

| option | forged gaps at 6% | own lines, 24 seeds: over 2 s; two leaders in a row | the tight line, four seeds: over 2 s |
|---|---|---|---|
| as landed | 91 throttled | 2; 0 | 0 |
| [leave out only those that are losing most now](patches/trim-by-present-loss.patch) | none | of four seeds, retuned: 2; 1 | 3, and 2 when retuned |
| that figure confirms the old one | none | 4; 3 | 2 |
| [the same, waived for 10 s after congestion](patches/confirm-loss-in-small-committees.patch) | none | 3; 2 | 2 |

One full line looks just like a liar, so each mend cost small committees something in real overloads. They are left as they were. [A third patch](patches/confirm-loss-in-large-committees.patch) asks for the confirmation in large committees only, whose leaders then follow only the reports unless their own send queue stands.
**It landed, and was taken out again,** for it passed only once the gauge's test allowed 400 ms in place of 200. Large forecasts of both must decide between them. It was measured on the gauge alone, with 1,200 links at full load, and **in no forecast of a large committee under load:**

| | without the patch | with it |
|---|---|---|
| liars forge, and honest links lose 5% | reads 8.7% | 2.8% |
| all is lost for 40, 120 and 200 ms | 5.4%, 18%, 27% | 0.1%, 9.6%, 18% |
| a loss of half reads as light, and as heavy, after | 120 and 280 ms | **280 and 480 ms** |

## What stays open

- A block that is late for some validators and not for others is final without a one-round certificate. That still happens to a few blocks as an overload begins.
- A flooding leader still breaks the two seconds on a shared line, and costs the next leader slots.
- Relays that withhold their echoes cut each leader's own blocks once, until they are its worst fifth. On lossy links, forged gaps hold blocks down. Among 1,200, a leader takes a moment's loss for congestion.
- A deep queue outside the process, with no loss, shows only in the leader's echoes, and so not among more than 128 validators.
- Machines whose fixed traffic is too much ([22](bugs/bug-22-pestered.md) and [24](bugs/bug-24-stall-feeds-itself.md)) gain nothing from smaller blocks.

## Details of the design as built

A validator that hears under 60% of the stake, or whose disk has hung for 10 s, reports nothing, because no smaller block would get its vote.
