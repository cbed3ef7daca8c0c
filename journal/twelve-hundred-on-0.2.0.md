# 1,200 real validators, on 0.2.0

## The questions

These were written before any machine was rented. One machine runs at most 400 idle validators, and a forecast has no handshakes, kernel or neighbours. So only 240 machines can answer them.

1. A validator among ten now costs half of what it did. What are the p50, the p99 and the cores among 1,200 at 48,000 and 57,000 a second, and what runs out at 96,000?
2. Do ten million accounts and a full minute change that?
3. Does the new congestion control throttle a healthy chain on machines that drop bursts?
4. Has the storm gone when a fifth returns, and when all restart?

A rehearsal on a few machines first tries the scripts.

## The rehearsal

Fifty validators of `9bbb2ca6` ran on eleven machines of 8 cores with AVX-512, with two workers. Only three of the ten long distances were set, so its times are too kind. No promise broke.
A validator took 0.14 cores at 1,000/s, 0.48 at 48,000/s, and 0.54 and 1,111 MB with ten million accounts. At 96,000/s the p99 was already 2,347 ms, and the waits were in front of the leader.

## The first start

240 machines of 8 cores held five validators each, and nine more offered the load. **None had AVX-512.** They were Zen 3 threads, on which a signature cost 10 to 15 µs, against about 3 in the rehearsal. We could not choose, and the targets were set on machines that had it.
So questions 1 and 2 got no answer that compares. We found that these machines do not carry 48,000/s, dropped the runs with ten million accounts and with 96,000/s, and spent the time on lower loads and on a control.

All runs had 200,000 accounts, seed 808, a relay cap of 120%, every distance of the profile, and `tcp_rto_min_us` at 20 ms. Each ran once, in this order, and [the summaries](../reports/1200-avx2) are kept. No answer was wrong.
The start cost 690 core-hours, a third of that before the first validator ran.

| run | workers | p50 / p99 ms | cores | what else |
|---|---|---|---|---|
| `fleet-peaks`: 1,000/s | 2 | 608 / 998 | 0.19 | |
| then 48,000/s and 57,000/s | 2 | 3,691 / 17,359, then worse | 0.76 | **It carried 35,921 and 31,278 a second. 178,827 were unanswered, four leaders lost slots, and two outcomes took just over 2 s.** |
| a fifth away at 48,000/s | 2 | | | stopped by us after a few seconds, once we had seen the row above |
| steps of 12,000, 24,000 and 32,000/s | 2 | 588 / 870; 704 / 1,148; 848 / 1,998 | 0.33; 0.49; 0.65 | |
| a fifth dies at 7 s and returns at 19 s, at 24,000/s | 2 | 826 / 1,319 | 0.54 | No running leader was skipped. The last voted after 23 s. Files were being copied to the machines in its first 9 s. |
| `fleet-restart` | 2 | | 0.39 | A block closed 3.7 s after the start. 1,173 voted within 6 s, 24 more within 22 s, and three after 35 to 47 s. One leader later lost its window. |
| the steps on 0.1.0 | 2 | 644 / 924; 754 / 1,198; 1,957 / 6,158 | 0.55; 0.92; 1.00 | It carried 24,982 of the 32,000, and skipped nobody. |
| the steps, with an allocator that never returns memory | 2 | 620 / 883; 683 / 977; 846 / 2,368 | 0.32; 0.49; 0.59 | One leader lost its window. |
| 19% tell the mix of lies, at 12,000/s | 2 | 641 / 1,022 | 0.32 | |
| the steps | **4** | 637 / 928; 661 / 985; **699 / 1,042** | 0.32; 0.49; 0.62 | |

The two runs of the steps with two workers show the noise: 170 ms of p99 at 24,000/s, and 370 at 32,000/s.

### What ran out

- **The leader's threads, first.** At 32,000/s the median machine was 57% busy, yet some leaders closed blocks of 3,800 to 7,400 where 12,800 had arrived. The next ones closed full blocks, and the backlog took seconds.
  Our scenarios gave each validator two workers, by our own advice for shared machines. That advice dated from when more threads overran a machine's send queue. The default of four took 57 ms off the mean forwarding, and halved the p99.
  **This is a gain of the set-up, and not of the code.** The scenarios now leave the default, and the advice is gone.
- **Then the processor, half of it for signatures.** Of 0.49 cores over the steps, checking took 0.26, the core thread 0.06, receiving 0.05, sending 0.03 and the archive 0.03.
- **An overloaded processor did not level off cleanly.** Blocks of 24,000 still went out after 26 s of overload, and took a second to reach half the validators. 0.1.0 kept its blocks under 15,000, though it was offered less above its limit.
- **Bursts of loss throttled no block** in two runs of the steps. Seven were throttled in the one where a leader lost its window, and seven after the restart of all.
- **The storm has gone.** With 0.1.0 and two patches at 36,000/s, a returning fifth was refused repair 3,067,277 times for 9,374 blocks. Now it was 33,998 times for 8,537, and no datagram counted as forged.
  While the fifth was away, votes still bypassed their collectors 38,617 times, and relays went on sending to the dead.
- **The three that took 35 to 47 s shared one slow machine.** They rebuilt every live block, at 2.6 MB/s, and fetched old ones at about 0.35 MB/s. That is the pacer's smallest window.

### What we did wrong

We queued the runs before we knew the processors, and so lost one. We also took the two workers for granted until the last run. The other runs would have been better with four.

### A wrong guess: the scheduler

Twenty checking threads burst on eight cores, and a transfer crosses about thirty threads. We guessed that each hand-over waits out a checker's time slice. A test program passed a message through five threads, each of which worked for 0.2 ms, beside five busy ones on two cores.
It took 2.5 ms with those at the usual priority, 1.4 to 1.6 at the lower one that checkers have, 1.1 to 1.3 with slices of 20 ms as well, and 1.4 to 1.5 under `SCHED_IDLE`. So at most 2 ms of a transfer's wait are left to win there, and we changed nothing.

## 150, after the mends

These questions were written beforehand. One machine cannot carry this load among more than about 30, and 150 are about the fewest that take the paths of 1,200.

1. With leaders' own threads and cheaper signatures, what do five to a machine reach at 48,000, 57,000 and 96,000/s, beside `9bbb2ca6` on the same machines?
2. Do the scenarios that 1,200 have not run work on such machines: ten million accounts, a change of committee, a fifth away at 48,000/s, and partitions?

They ran on `07e6a78c`, on 31 machines with AVX-512 and eight more for the load, for 91 core-hours. The hosts stole about 8% of the median machine's time, and 20% or more of one in ten.
Each is the `fleet-*` scenario of its name with 150 validators, once. [The summaries](../reports/150-avx512) are kept. No answer was wrong.

| run | p50 / p99 ms | cores | `9bbb2ca6` just afterwards |
|---|---|---|---|
| `peaks`: 1,000/s | 543 / 814 | 0.16 | 511 / 780 on 0.14 |
| 48,000/s | 609 / 972 | 0.58 | 589 / 1,194 on 0.55 |
| 57,000/s | 755 / 1,749 | 0.63 | 649 / 1,009 on 0.65 |
| `double`: 72,000/s | 701 / 1,548 | 0.77 | 677 / 1,580 on 0.73 |
| 96,000/s | **It carried 38,817, left 352,587 unanswered, and had outcomes of 3 s.** The generator was 11 ms late, so the run's times are void. | 0.72 | it carried 48,343, and answered all |
| `steady`: ten million accounts for 60 s | 627 / 1,310 | 0.66 | |
| `change` | 622 / 2,074, and 2,767 around the boundary | 0.59 | |
| `away`, with the fifth gone from 7 s to 19 s | 697 / 1,160; nobody skipped; all voting after 12.9 s | 0.58 | |
| `faults` | no promise broke, though each heal was made 2 s before its declared time | 0.40 | |

**The mends show no gain here.** The builds drew different leaders from one seed, and that decided the tail. The cheaper signatures are those without AVX-512, and four workers were already enough for a leader.

- **One host in 31 was the tail.** It was 90% busy where the median was 60%, and dropped thousands of datagrams a second on their way out. When one of its validators led, on either build, blocks closed a quarter to a half short, and at 57,000/s the backlog took ten seconds.
  With ten million accounts its validators fell up to 42 s behind, and one lost its window. The median second's p99 in that run was 924.
- **The boundary itself cost about 100 ms.** That host led 4 s before it, and the six outcomes of over 2 s were all at one of its validators. The new epoch's first block held 9,327, though there was a backlog.
- **At 96,000/s the datagrams ran out.** Machines dropped 2,000 to 14,000 a second once they sent 45,000 to 55,000, where we had reckoned with 60,000. Loss then adds spare pieces and repair, and so more loss.
  Even [half-aggregation](fewer-datagrams.md), at 0.087 datagrams a transfer, would need 42,000 a second.
- **A validator costs about as much among 150 as among 50,** and 0.14 to 0.16 cores when nearly idle. So little of the idle cost comes from the committee's size. The profiles put about half of it in the kernel.

## The second start, on the last code

These questions were written beforehand. We had 197 core-hours left to rent, and 249 machines cost most of that before their first validator runs. So the 1,200 share 100 machines, twelve to each, at a quarter of the load or less.
That cannot answer the headline's question. It can answer those that depend on the committee's size:

1. Does a change of committee work among 1,200, with 1,200 approvals, and what does its boundary cost?
2. Does every promise hold through two partitions and a kill of all? Does every validator then vote within 15 s, and within 20 s when a fifth returns?
3. Do the lies cost more under protocol 2?

Seventy machines then go back, and 150 validators on the other thirty take the full load with ten million accounts.

### What happened

All 105 machines had AVX-512. Each scenario ran once on `1cc6d27a`, with 200,000 accounts and seed 4417, for 181 core-hours in all. [The summaries](../reports/1200-avx512) are kept. No run had a violation or a transfer unanswered.
The runs took longer than we had reckoned. We spent what was left on [`fleet-peaks` among 500](../reports/500-avx512), five to a machine, as nearer to the headline than 150. So ten million accounts did not run on this build.

| run | p50 / p99 ms | cores | what else |
|---|---|---|---|
| `change`, at 12,000/s | 675 / 3,087 | 0.18 | 1,202 approvals took 8.6 s, and `enact` 8.5 s. The p99 around the boundary was 1,005. |
| `faults`, at 12,000/s | 740 / 13,758, and 942 once settled | 0.19 | Each heal was made about 2 s before its declared time. After the kill of all, a block closed in 4.0 s. Nine in ten voted within 6 s, 1,194 within 15 s, and the last after 26 s. |
| `away`, at 12,000/s, from 7 s to 19 s | 753 / 1,525 | 0.18 | One running leader lost its window. 205 of the 240 voted within 20 s, and the last after 46 s. Repair was refused 4,931 times. |
| `liars`, at 12,000/s for 25 s, on protocol 2 | 828 / 3,492 | 0.19 | One slot took 2.5 s. |
| 1,000/s, and then 20,000/s for 12 s | 609 / 906; 618 / 903 | 0.11; 0.19 | Twelve at 20,000/s check as many transfers as five at 48,000/s. |
| 500 validators: 1,000, 48,000 and 57,000/s | 543 / 816; 597 / 925; 608 / 893 | 0.12; 0.35; 0.38 | The median machine was 47% busy, and sent 31,000 and 36,000 datagrams a second. |

These machines were much faster than those of the 150, where the same load took 0.58 cores. We ran no control on them, so **the difference is not a measured gain of the code.**

- **The tail under faults is one large block.** A lost or withheld window leaves a backlog, and the next leader sends it at once, for there is no limit until there has been congestion. In `change` that was 21,773 transfers, to twelve validators behind each link.
  99 of the 100 machines dropped datagrams, 1.5 million in one second. Blocks then fell to 3,600, below the 4,800 that arrive in a slot, and grew by about 3% each. The backlog lasted eleven seconds. Afterwards the median second's p99 was about 900.
  `liars` shows the same after a block of 10,706, so it says nothing of protocol 2 against protocol 1. Five to a machine took blocks of 24,000 with no such episode.
  Two leads, both untried: spread a backlog over a window's blocks, and let the capacity grow faster while it is below what arrives.
- **Starved hosts lost the slots.** In `change` and `away`, the running leader that was skipped was on a machine whose host took 23 to 45% of its time. In `faults` it led 6 s after a heal.
- **The late returners were far away, and crowded.** Nearly all were on the two machines in São Paulo and Sydney that held 17 of the fifth each. The others needed about 14 s. We cannot tell the distance from the crowding.
  The mend of [the shared window](giving-way.md) has not ended slow returns, and each source's own window is the next suspect.
