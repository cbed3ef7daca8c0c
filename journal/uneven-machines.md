# Uneven machines in a forecast

**The problem.** [1,200 real validators of 0.3.0](../reports/1200-uneven) carried 30,442 of 48,000 a second, and skipped a third of their slots. No forecast showed it. Slow workers or a short queue made a forecast late, but skipped nobody.
Flow control had been rebuilt four times against those forecasts. [The next page](slow-validators.md) has the causes and the remedies.

## The model

All of it is off unless a scenario asks for it. Four earlier scenarios, with a partition, restarts and a change of committee among them, printed the same bytes before and after.

| what was lacking | how it is played |
|---|---|
| shared cores | Processor sharing. The threads that ran in one step of 5 ms set each one's share in the next. Checkers have a tenth of the weight, and the pools are the node's. |
| stolen time | Time is cut into bursts, and a hash says which a thread loses. The share is a real machine's stolen time over its busy time, second by second. Fewer machines are the real ones' quantiles. |
| drops | The way out is a queue of 2,000, emptied by a thread that is robbed like any other. On the way in are the socket and the node's four classes. |
| the cost of `busy` | Each attempt costs a signature and 5 µs, which is an estimate. |
| real clients | They share `routes.rs` and `retries.rs` with `run`: one signature, a second validator after 1.5 s, and a bound on retries. |

A machine's validators are played one after another, so real cores with a queue each would have let the first take them all. That is why shares lag by a step.
Snapshots, the archive, TCP's losses and handshakes are not played.

## What was fitted

| key | value | from |
|---|---|---|
| `cost_factor`, `sync_ms` | 1.55, 12 | read off the real threads' time and the real syncs in `steady` |
| `burst_ms` | 8 | **fitted** to the idle step of `short-slots`. With differing cores, 6 gave 611 / 1,041, 10 gave 644 / 1,329 and 20 gave 904 / 2,569, against 565 / 1,033 |
| `cores` | 4.5 of the 8 | **fitted** to `steady`'s throughput |
| `machine_datagrams_per_s` | 150,000, before the cost factor | **fitted** to its loss of about 5%, and badly: 1,200 lose about 12% |

The two stand-ins have 3.8 cores and 130,000 datagrams, which is a fit of their own. We had seen the first fit's results for `away` and the loaded steps of `short-slots` before we made the second, but tuned nothing to them.

## How true it is

Each row is one run, unless it has several figures. The leaders differ from the real run's, and twenty seconds are only a dozen windows, so a share of skips is good to about ten points.

| run | | carried a second | honest slots skipped | between blocks | datagrams a transfer |
|---|---|---|---|---|---|
| `steady` | real | 30,442, and 32,211 in its first 25 s | 32% | 564 ms | 0.202 |
| | 1,200 for 25 s, the first fit | **20,058** | 24% | 484 | 0.189 |
| | 1,200 for 25 s, as it is now | 31,591 | **3.5%** | 446 | 0.163 |
| | `-small` for 20 s, seed 11 | **22,298** | 25% | 521 | 0.178 |
| | `-tiny` for 20 s, seeds 11 to 13 | 31,414; 28,576; 25,421 | **4; 15; 8%** | 457 to 484 | 0.154 to 0.166 |
| `away`, not fitted | real | 32,689 | 30% | 568 | 0.207 |
| | as `-tiny` | 26,224 | **22%** | 556 | 0.173 |
| `short-slots` at 24,000 and 48,000/s, not fitted | real | 23,624 and 28,303 | 11% | 280 | 0.230 |
| | as `-tiny` | **12,141 and 19,176** | **17%** | 312 | 0.221 |
| `uneven-third-crowded` | real, on an EPYC | 11,449; 14,624; 13,526 | 9; 0; 0% | | |
| | with `roaming_clients`, and a `cost_factor` of 1.5 that was set before those runs | 13,930; 13,947 | none | | |

**The aim was both figures within a quarter among 1,200, and neither fit meets it.** The first had the skips, and this one has the throughput. Each run took 80 minutes of a core, so there was no third.

**The good run stays good.** 500 validators with 4.3 cores to five, no stolen time and `cost_factor = 1` carried all at 537 / 805, and skipped nobody. The real ones had 597 / 925. That ran on the first fit's code.

**Where it is wrong.** It loses its throughput to small blocks, where the fleet lost more of it to time. The real blocks stayed near 19,000, and were certified about 700 ms after their close. The stand-ins' fall to 12,000 to 16,000, and take 350 to 470 ms.
Their workers are behind three to ten times as often. And it collapses at 24,000 a second with short slots, which the fleet carried. So the fleet had some delay that we lack, perhaps in its network's own queues, and the fit makes up for that with too few cores.
**Confirm a remedy on real processes.** One that saves processor time will look better here than it is, and one that spares timeouts worse.

## What failed

- **Long bursts on eight cores.** Among 150, 40 ms gave the collapse well (36,652 a second, 29% skipped, 0.195 datagrams), but an idle chain's p99 of 3,753. Bursts that lengthen with the load might give both, and are the next thing to try.
- **The first fit** took the kernel's cores off after the stolen time, which left the worst machines half a core. And a checker's job kept the share of the very burst in which it began. Mending those did little for how often workers are behind.
- **A faster forecast.** Its profile is flat, and no function has 6%. Huge pages and an allocator that keeps its memory won about a tenth, and are not in. So we made `-tiny`, with 60 validators on a large committee's paths.
  On a busy EPYC, a simulated second takes 7 s of one core there, 8 to 17 s in `-small`, and about 200 s among 1,200, which need 30 GB.

## Weak machines in a run

A group's `machine` confines its processes to a few cores, stops them with signals, or tells them of each sync late. Control groups would need privileges and a layout that we cannot count on. The `uneven-*` scenarios are built on it.
`fleet-all-clients` has a client at each of 1,200 validators, and has not been run.
