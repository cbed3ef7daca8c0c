# The slot's time as a parameter

**The problem.** Slots of 200 ms take about 100 ms off a merchant's wait, but only a genesis could choose them, and every span that is counted in blocks then halved: a transfer lived 30 s, and a day of retention was twelve hours.

## The replay window

| option | verdict |
|---|---|
| Keep it in blocks | No format changes, but 102 s become 51, and so do the delay of a change and every offline signer's time |
| The window of the epoch in which a transfer expires | A longer one would reach back into blocks that were final before it was announced |
| The window of the block's own epoch | When it shrinks, a pending transfer becomes too early again, and the blocks that may hold it have a gap |
| **A block may hold what any earlier block could** | Chosen. `last_expiry` never falls, so each transfer has one run of blocks, and that depends on no later epoch |

The window is not a parameter of its own. It follows from the slot, so nobody can forget it, and memory stays as it was if the block limit follows too, which `propose` sees to.

**A false `expired` was the danger.** A reader checks the blocks of an unknown epoch with the latest committee that it knows. With the same members it would pass a proof over 256 blocks where 512 could hold the transfer. To refuse unknown epochs would not have reached clients of 0.3.0.
So a new window gives the committee a new id, and no reader can check a block without it. Reading for that found two places that worked out the lowest block before they had proven the highest: TypeScript's audit, and Rust's search of whole blocks for a batch. Both now do it afterwards.

## Payouts

Periods that follow the window were the first design. A run may take its place in the chain from its journal, while its nodes hide a change. It would then sign for another period's end than a second copy, and both could be paid.
So periods keep the genesis's length in blocks, and so does their margin. The price: at 200 ms they last 51 s, and under a longer slot than the genesis's a run waits for the part of each period that the window reaches.

## The other spans

They are stated in beats of 400 ms. The tests on real processes have slots of 100 ms and small windows, and would have become four times as slow. A flag for tests was one way out. Instead a genesis's beat is a 256th of its replay window, between its slot and 400 ms: a chain that asks for short spans gets them all.
Chains that began under protocol 1 or 2 have their slot as their beat, so nothing changes for them until they set another.

| follows the beat | stays in slots or blocks, and why |
|---|---|
| snapshots, the delay of a change, retention, a transfer's life, `BEHIND_SLOTS`, `KEPT_SLOTS`, `NEAR_TIP_SLOTS`, `URGENT_BLOCKS`, the registers' grace, polls of sources, clients' patience, and four waits of `Timing` | The fence and the 64 slots beyond finality bound how far votes and liars' windows can reach, and a shorter fence is only a gain. Volumes are numbered by height, which is why a slot stays within a factor of four of the genesis's |

**A wrong guess.** Retention first kept exactly its length in time, so a longer slot kept fewer blocks than `retain_blocks` says. That breaks a promise, and the simulator said so in 11 of its first 60 seeds with changes. It is now never fewer.

Two more of those seeds never ended an epoch: all newcomers had synced from a snapshot, and the leavers were switched off before anyone had the tree of history. That is [bug 643](bugs/bug-643-a-turnover-lost-the-peaks.md), which needs no change of slot.

The congestion window outlives an epoch, and had kept the slot and the transfers a slot of the epoch in which its validator started. It now scales them. That was found by reading.

## What short slots cost

16 real validators on five continents at 48,000 a second for 10 s, on one seed. The machine was 99% busy with other work, and the build had no link-time optimization, so the times are provisional.

| slot | p50 / p99 | cores | bytes, and datagrams, a transfer | distribution, checking, syncing, voting |
|---|---|---|---|---|
| 400 | 532 / 796 | 0.68 | 174, 0.128 | 96, 24, 15, 100 |
| 200 | 415 / 605 | 0.75 | 182, 0.137 | 97, 17, 15, 100 |
| 200, with a small last slice | 415 / 618 | 0.76 | 182, 0.137 | 97, 15, 14, 102 |

Syncs were not counted, and slow disks were tried only in the simulator. Each vote has one, so they double. `slot-changes` passed once, with nothing unanswered and a p99 of 789 ms around its boundaries.

## The targets were missed

They were 350 / 560 at 200 ms and 475 / 760 at 400. The wires and the clock alone cost 354 / 572 and 454 / 741, so the first needs a round fewer, and not quicker stages.
Among 16, distribution is on its wires already. Checking, and the wait for attestations and the sync, take about 35 ms. The log starts its writeback every 64 kB, and a sync took 2 ms. No tick lies on that path.

**A small last slice did not pay.** [The patch](patches/small-last-slice.patch) sends the open slice 12 ms before the close, so that the last is quick to code, check and execute. In forecasts of three seeds it gained 2 to 3 ms of p50 and of p99.
On real processes half of the validators had a block final 6 ms sooner, and the wait did not move. Among 1,200 it would add a doubled slice to each slot, where datagrams run out first.
Not tried: to split the check of a block's last full slice, which is one job of about 1,450 signatures, among the workers.

## Details of the design as built

A block may hold any `expires` that an earlier block could, so a window that shrinks strands no transfer, and a proof of expiry has no gap. A reader who lacks a new window lacks the committee id too, and can check no such proof.
