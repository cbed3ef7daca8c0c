# Real machines

There were two attempts. [The second](#the-second-attempt) has the current figures. A third [brought none](#the-third-attempt).

## What ran

Rented virtual machines (AMD EPYC with AVX-512), in five sites. Between them: the standard profile's round trips, up to
4 ms of jitter on a round trip, and 0.1% loss each way. Inside a site: 10 ms. The lab put in no delay of its own, so two
validators on one machine had none between them. Each site had one more machine for its clients.

The machines' network is a tunnel that runs on their own cores. It took nearly as much processor as the validators. Its
MTU was 60,000, which spares the tunnel work; our datagrams fit 1,500 regardless. Machines of one size differed in speed
by up to a half. `relay_cap_percent` was 120. There were at most 120 clients, at home on each region's largest
validators. Every signature was checked and every vote synced. Each figure is from one run, and a step lasted 8 to
30 s. The reports are in `reports/` of commit `692cd68`.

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

## The second attempt

Machines of 5 cores, in the same sites with the same conditions; 100,000 accounts; 865 core-hours in all. Since the first
attempt, votes had moved to [collectors](vote-collectors.md), leaders had learnt to size their blocks, and a bug in pacing had been
found: a leader's own pieces could wait for the next send. Every paced run above had that bug. Blocks were no longer capped.
Each figure is from one run unless it says otherwise, and a step lasted 7 to 20 s. The checker read every record. The records
themselves were too large to keep. No safety promise broke in any run.

### On 51 machines

**The pacing had been far too slow.** A test program sent fan-outs to 1,200 addresses, as a relay does. Unpaced, 99% of a
run of two pieces had arrived within 20 ms, and about 0.5% was lost. At 40,000 a second it took 57 ms (on six machines), and at the 18,000 of the
first attempt it would take 133. Runs of four saved a fifth of the processor, but lost 5%. So the large runs were paced to 100,000.

**What breaks first is the leader's own machine.** Its send queue overflows, and takes a whole slice. That led to
[echoes](lost-slices.md), and to fewer checking threads on a shared machine.

**Collectors against all-to-all,** on 360 validators at 12,000/s, three runs each, alternately (`e3e191e` with echoes):

| | p50 ms | p99 ms | votes, certificates and pings a second, a validator | median machine busy |
|---|---|---|---|---|
| collectors | 533, 535, 534 | 812, 811, 806 | 715 | 52% |
| all-to-all | 529, 541, 554 | 807, 822, 837 | 1,900 | 57% |

At this size it hardly matters. Three rehearsals were spoiled by our own haste: two were stopped before the audit, which the checker
said (one is the third with collectors), and in one, two regions' clients started too late, which it did not say.

### How many validators carry 48,000/s

`9b72861`, closing slices not tripled, two checking threads. [The benchmarks of that design](earlier-benchmarks.md#on-real-machines) has the table.
With a machine each, 80 validators held 48,000/s and then full blocks, with p99 786 ms. With two to a machine, 480 held 48,000/s
for 20 s with p50 629 ms and p99 927, and gave out at 60,000/s. With three, 240 carried it with p99 1,517. So what counts is how many share
a machine, more than how many there are.

### 1,200 validators on 249 machines

Five to a machine, with one checking thread each. The plan was to grow to 400 machines, but starting one costs as much as holding
all the others for over 2 s, and the rest of the budget went to the failures below instead. Three to a machine had already missed the target at 240.
A few machines, never the same for long, lacked links to many others. They were left in.

| offered | p50 / p99 ms | paced to 50,000, closing slices not tripled | all-to-all votes | cores a validator | datagrams a second, a machine |
|---|---|---|---|---|---|
| 100/s | 498 / 777 | 543 / 817 | 542 / 875 | 0.07 | 6,400 |
| 6,000/s | 539 / 835 | 560 / 844 | 602 / 955 | 0.16 | 15,800 |
| 12,000/s | 582 / 852 | 623 / 911 | 722 / 1,141 | 0.23 | 25,900 |
| 18,000/s | 646 / 957 | 673 / 1,048 | not held | 0.31 | 34,300 |

**The target of 48,000/s was missed again. The highest load within p50 600 and p99 900 was 12,000/s,** where the first attempt had 100/s.
A longer run without tripled closing slices had p99 877 at 12,000/s, 915 at 15,000, 954 at 18,000 and 1,523 at 24,000. At 30,000/s it
collapsed, with slots of 3 s and unanswered transfers, although leaders now shrink their blocks. Full blocks were not reached at 1,200.

What ran out was still datagrams through a shared machine, and now they are pieces. At 24,000/s the median machine sent 40,000 a second
and was 71% busy, two fifths of that in its network. The mean one dropped 1,100 a second from its send queue, and the slowest had no processor left.

- **Votes.** Nearly idle, a validator took 0.07 core in all, and 0.14 with all-to-all votes, leaving out the tunnel. Votes, certificates and pings were 1.1 Mbit/s against
  7.5. From a vote to finality took 131 ms early in the run and 150 ms at its highest load. In the steady runs with liars it rose by 5 to 7 ms.
- **Leaders** sent 2.9 times their blocks' bytes without tripled closing slices, and 3.2 with them, for these blocks were small. For blocks at or near full, among 80
  and 480 validators, it was 2.7 and 2.9.
- **Relays.** The median one sent what its stake and the cap predict. In the longest run, 98 in 100 sent from 0.79 to 1.19 times that.

### Faults at 1,200: the two-second promise broke

| run | `9b72861` | again, with `8978bd2` |
|---|---|---|
| a fifth of the stake away for 15 s, at 12,000/s | **one slot took 3.1 s**; p99 4,188 | no violation; p99 1,083; every slot final within 754 ms |
| power cuts, partitions and a pause, at 6,000/s | **one slot took 2.3 s** | **one slot took 2.3 s** |
| 19% telling the mix of lies, at 6,000/s | no violation; p50 592, p99 2,192; no honest slot skipped | not run |
| the forced repair storm, at 18,000/s | **slots of up to 3.8 s, and 107 unanswered** | **slots of up to 2.5 s** |
| the same storm at 6,000/s | not run | no violation; p99 1,568; no honest slot skipped |

Every slot was certified within 1.6 s. What came late was the irrevocable outcome, which for a skipped slot waits for the next final block.

**The first failure** began two seconds before anyone was killed. A leader's machine dropped 22,000 datagrams, and the block's last slice with them, although
the leader repeated four slices. The next leader's machine dropped 29,000. A little later a relay on the machine of a leader in São Paulo was given over ten times
its usual share, because closing slices go through the few relays near the leader. So a repeated slice is now watched like any other, and near relays get a bounded share.
The second run passed. That is one run of a failure that comes by chance, so it does not show that the failure is gone. The change also failed the
test of a busy link, because it forgot the first dealing's late echoes. `7dfe655` mends that, and has not run on real machines.

Repair was at most 0.12% of live traffic while the fifth was away, and 11% in the 16 s of its return. The second report counts three honest leaders in a row as skipped. All three
were among those returning. Their windows had been skipped ahead 1.5 s before they voted again, and no time was lost. They probably lay before
their leaders' fences, but the traces could not say. Now they can, and the report counts a returning leader's slots from its fence on.

**The second failure was not fixed then** ([what came later](shared-machines.md)). Both times it began within a second of the heal of the 47% against 53% partition. In the second run, whose traces were read, the backlog
reached three leaders in turn, whose machines each dropped over 15,000 datagrams in two seconds. One lost its last slot, and the next lost three. Blocks
that start small after a stall might cure it. The first attempt, at a quarter of the load and with capped blocks, did not show it.

| fault | p99 in the worst second: first run, second run |
|---|---|
| power cut on a fifth, for 10 s | 1.3 s, 1.4 s; their return was hardly seen |
| Tokyo cut off for 5 to 7 s | 6.8 s, 4.9 s |
| 47% against 53% for 5 to 7 s | 9.9 s, 12.0 s |
| a fifth paused for up to 4 s | 1.5 s, 2.1 s |
| power cut on all | 14.2 s, 10.5 s; back unaided |

All 599,617 transfers were final both times. Faults are marked as before, so times after a heal may be up to 2.5 s too kind. In the second run 8.7% of honest slots were
skipped. Leaders who were cut off had 14 of those 18 slots, and the other four were the failure. In the first, one more leader lost its window as Tokyo came back. The fifth's return cost none.

**Nor was the storm at 18,000/s.** That load leaves these machines no room, and the storm tipped them over: a fifth of honest slots were skipped. At 6,000/s,
twelve blocks of 1,500 to 4,100 transfers were kept from 39% of the stake. Every honest validator held each within 833 ms, and the busiest served 4.8 MB/s of its
budget of 32. That lighter run does not replace the one that failed, and no full block was stormed on real machines.

## The third attempt

Two rehearsals on 8 machines found, and then did not find, [stale answers after a power cut](receipts-and-power-cuts.md).

The faults and the storm were then to be repeated among 1,200 validators on 242 machines, with [the fixes](shared-machines.md). The machines took nine
minutes to start, where we had planned on three and a half, and that used up what could be spent on them. No validator was started. With their
set-up and release it cost 234 core-hours, and measured nothing. **So the last word from 1,200 real validators is still the failures above.**

To repeat: `reports/1200-faults-again` and `reports/1200-storm-again`, in commit `692cd68`, have the scenarios. Allow 450 core-hours, of which half may go before
the first command runs.
