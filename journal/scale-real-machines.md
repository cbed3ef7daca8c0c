# Real machines

## What ran

Rented virtual machines (AMD EPYC with AVX-512), in five sites. Between them: the standard profile's round trips, up to
4 ms of jitter on a round trip, and 0.1% loss each way. Inside a site: 10 ms. The lab put in no delay of its own, so two
validators on one machine had none between them. Each site had one more machine for its clients.

The machines' network is a tunnel that runs on their own cores. It took nearly as much processor as the validators. Its
MTU was 60,000, which spares the tunnel work; our datagrams fit 1,500 regardless. Machines of one size differed in speed
by up to a half. `relay_cap_percent` was 120. There were at most 120 clients, at home on each region's largest
validators. Every signature was checked and every vote synced. Each figure is from one run, and a step lasted 8 to
30 s. The reports are in [reports/](../reports/README.md).

## 16 validators on 8 machines of 2 cores

The commands for several hosts worked the first time. 24,000/s held, with p99 786 ms. At 36,000/s the machines with three
validators had no processor left. Windows were skipped, and the checker found slots that took over 2 s and transfers
with no answer after a drain of 10 s.

## 60 to 360 validators on 62 machines of 3 cores

**Leaders drowned in small datagrams.** 120 validators failed at 48,000/s, although the median machine was a third idle.
Four windows in ten timed out. Each validator took in 400 transfers a second and waited 1 ms to fill a datagram, so most
carried one or two. By that count the leader got some 35,000 datagrams a second, and answered each. Sixteen validators
never show this, for each has enough to fill its datagrams. Now the wait grows with the committee, to 20 ms.

Three more changes went in with that one, so their shares of the gain are not known:

- `send_datagrams_per_s` paces a validator. A machine's send queue held 2,000 datagrams and was dropping some. Among
  1,200 validators one relayed run is 2,400.
- What goes to all leaves for the farthest peers first.
- Closing slices got three pieces for each one needed.

| 120 validators, 48,000/s offered | before (`b7015be`) | after |
|---|---|---|
| final a second | 32,600 | 44,400 |
| timeouts a second, at each validator | 0.26 | 0.0003 |
| datagrams dropped by a machine's send queue, a second | 50 | 0 |

It still did not hold 48,000/s. A leader that shares three cores with a neighbour and the tunnel built 35,000 to 45,000
a second on the slower machines. With a machine each, 60 validators carried 48,000/s (p99 1,003 ms, from three bad
seconds) and then full blocks at 60,000/s for 8 s (p99 809 ms).

**Past its machines' limit, the chain does not come back by itself while the backlog lasts.** 360 validators held
12,000/s. At 16,000/s the median machine was 86% busy. A late block is skipped, its transfers make the next one larger,
and that is later still. Throughput fell to 5,800/s, and the checker found slots of up to 5 s and unanswered transfers.
No safety promise broke. `block_transfers` now lets operators cap their blocks at what the machines carry. Leaders
have since learned to [find this limit for themselves](overload.md).

**The lab.** The audit asked 16 questions at a time, which took over a minute at these distances. After a power cut a
watched stream stays open for 15 s, and the report took that for a slot of 9.6 s. It also charged streams with heals
from before they began. The checker made neither mistake. All three are fixed.

**Faults,** on 360 validators at 3,000/s, in one run. The checker found no violation, and all 510,172 transfers were final.
Clients were cut off with their sites.

| fault | what happened |
|---|---|
| power cut on a fifth of the validators, for 20 s | p99 was 1.3 s in the worst second; their return cost one second of 1.7 s. Repair was nil while they were away, and 5% of live traffic in the 15 s of their return |
| Tokyo cut off for 10 s | the rest went on; Tokyo's clients waited |
| 47% against 53% for 8 s | the chain stood still; a new final block came within 1.5 s of either heal |
| a fifth paused for 6 s | p99 was 1.3 s in the worst second |
| power cut on all | the longest wait was under 9 s, the 2 s without power included |

With 19% telling the mix of lies, at 2,000/s: no violation, none unanswered, no honest slot skipped; p50 578 ms, p99 2,346.

**Upload.** Leaders sent 2.6 to 2.9 times their blocks' bytes at high load, at every size (3.3 for small blocks with
tripled closing slices). Among 60 validators each relay was within 2% of what its stake and the cap predict.

## 1,200 validators on 242 machines of 4 cores

The plan was two validators on each of 600 machines. The provider could not start that many, so there were five to a
machine, and time for one try at each run (`207aaa5`, 100,000 accounts). So that five would not overrun the send queue
that they share, each was paced to 18,000 datagrams a second: a vote then takes 67 ms to leave for all. That figure was a
guess, and was not tuned. Slices were of 64 pieces, closing slices were not tripled, and blocks were capped.

| offered | p50 ms | p99 ms | cores a validator | median machine busy | datagrams a second, a machine, each way | close to one-round certificate, p50 ms |
|---|---|---|---|---|---|---|
| 100/s | 571 | 862 | 0.10 | 42% | 33,000 | 268 |
| 2,000/s | 642 | 975 | 0.12 | 47% | 34,000 | 303 |
| 4,000/s | 700 | 1,057 | 0.15 | 52% | 37,000 | 348 |
| 6,000/s | 778 | 1,266 | 0.18 | 57% | 39,000 | 415 |
| 8,000/s | 827 | 1,520 | 0.20 | 62% | 42,000 | 467 |
| 10,000/s | 893 | 2,343 | 0.23 | 68% | 45,000 | 510 |

**The target of 48,000/s with p99 within 900 ms was missed.** Only the first step was within that p99. All steps were
carried: no violation, no skipped slot, none unanswered, a block every 404 ms, each with a one-round certificate. Nothing
above 10,000/s was offered, so these blocks were not full. The last step was near the cap of 11,000/s.

What ran short was datagrams a second through a shared machine. Votes alone were 31,000 each way; such machines lose
datagrams from about 45,000, and the send queues had begun to drop. The time went into distribution, which grew from
98 ms to 309, while checking stayed near 10 ms. How much of that is our pacing and how much the tunnel, one run cannot say.

Nearly idle, a validator took 0.10 core in all, against the 0.15 allowed for votes and certificates. That leaves out
the tunnel. From a validator's own vote to the certificate took 170 to 185 ms at every step, with no trend to speak of.

Leaders sent 2.8 times their blocks' bytes. The median relay sent what its stake and the cap predict, and 98 in 100 sent
from 0.79 to 1.27 times that: in 70 s each is drawn only so often.

**Faults,** at 1,500/s, in one run of 100 s. The checker found no violation, and all 149,872 transfers were final. A fault
took up to 3.5 s to reach every machine. The record has it from when that began, and a heal from when it had ended, so
the times after a heal may be up to 2.7 s too kind.

| fault | what happened |
|---|---|
| power cut on 240 validators, a fifth, for 10 s | p99 1.6 s in the worst second, and 1.7 s around their return. Repair was 0.01% of live traffic while they were away, and 3% in the 15 s of their return |
| Tokyo cut off for about 5 s | the rest went on; Tokyo's clients waited up to 5.7 s |
| 47% against 53% for about 5 s | a new final block within 1.4 s of either heal, but transfers waited up to 11.6 s |
| a fifth paused for 4 s | p99 2.0 s in the worst second |
| power cut on all | back unaided; p99 9.2 s in the worst second |

While the two-second promise applied, no slot took over 1.4 s. Of running honest leaders' slots 7.9% were skipped. That
counts leaders who were cut off; whether any was skipped because of the catching up was not worked out. The forced
repair storm was not run on real machines.

**Liars.** With 19% telling the mix of lies, at 1,500/s for 30 s: no violation, none unanswered, no honest slot skipped,
and every slot final within 1.9 s. p50 was 739 ms, and p99 2,475.

**Full blocks,** but only with slots of 2,400 ms, so that these machines could carry them. At 10,300/s for 24 s, blocks of
24,000 transfers were final in one round, under 0.4 s after their close at the median validator. No violation, and none
unanswered. Leaders sent 2.86 times their blocks' bytes. The load began while a few validators, 1% of the stake, were not yet voting.
