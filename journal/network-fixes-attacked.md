# The fixes of bugs 430 to 436, attacked

A model that wrote none of them tried them on real processes for half an hour. The machine was crowded, and most figures are of one run.

**Found and mended:** [payments that expired in a client's queue](bugs/bug-545-payments-expired-in-the-queue.md), [a sound follower that was unhealthy](bugs/bug-546-sound-follower-unhealthy-in-an-overload.md), and [a narrow path that lost its offload](bugs/bug-431-offloaded-runs-vanish.md).

**What held.**

- **Connections.** Python paid all of 600 to 6,000 payments, with 256 to 20,000 files, 1 to 12 URLs, stalls of up to 6 s, a silent first URL and a round trip of 100 ms. The receiver's balance matched each time.
- **Names.** Three validators met among 600 silent names, and behind 12 dead records each. One that had moved was back after 14 to 18 s among those names, against 12 s before the fix.
- **Followers.** Stalls, and sources that were paused or restarted, never had a follower blame a loop.
- **Offload.** Runs began to vanish under load, beside three validators of 0.3.0 and with 60,000 routes. One batch took 3.1 s, and all were paid.

Six validators paid 60,000 transfers, while the router lost datagrams and whole runs at random. The change in processor time was within the noise.

| loss | sends, before | after | processor seconds, before | after |
|---|---|---|---|---|
| none | 14,396 | 15,526 | 7.6 | 8.7 |
| 2% | 15,450 | 16,742 | 9.3 | 9.7 |
| 10% | 21,194 | 22,410 | 12.7 | 10.2 |

A later run with no loss, and the shorter gauges, took 13,801 sends and 7.2 s.

**Not tried:** reordering, for the kernel had no `netem`; many clients in one process, which each have their own limits; a path that loses only longer runs; a network that is added beside a large routing table; and any large committee.
