# Where the time goes after a restart, a pause or a partition

## The problem

B5 asks for every slot within 2 s of a heal, and broke in four scenarios. In `relapse`, thousands of transfers expired. Among 1,200 that were all killed, the first block took about 3.5 s, and the last validator voted after 47 s.
We traced one run of each. Runs on one machine had three cores, beside other work, so they tell causes better than times.

## What each trace showed

| case | where the time went | change |
|---|---|---|
| 1,200 restart | No datagram left for 1.3 s. A start looked up every name, a millisecond apart | A restart goes by where peers last answered, and looks those names up afterwards. With up to 64 names it still waits for them |
| | 27 validators started 1 to 4 s late. Their peers said "starting" for only 1.6 s, so most sat out a fence, and voted 16 to 20 s after the first had started | Peers say so for 16 slots' time, but only to one whose log ends no later than the window in which they resumed. The asker keeps that finding while it catches up |
| | Three on one machine took over 30 s to fetch a dozen blocks | None here. It looks like the download's pacer |
| `pauses` | 1.6 s went on checking old certificates in their order | Of a peer's certificates beyond the horizon, the newest is checked first |
| `pauses`, and seed 481000289 | A snapshot was asked of a peer that had been away too. It kept silent, which cost 660 ms for a tier of the tree | Its attesters are asked first, and one that lacks it says so |
| `split` | A leader equivocated, and then led two more windows, of 0.75 s each | It is suspected until that slot is settled, so the pre-vote skips them |
| `kill-all` | 0.9 s of replay, by eleven processes on three cores, at 1.8 µs a transfer. Links and hellos took 0.4 s, and the next block 0.5 s | None. Hashing is under a third of the replay, and the ids are needed anyway |
| `cut-off` | 0.2 s to hear of finality, 0.6 s for proofs and headers, 1.6 s for 16 MB in slow start, and 0.8 s for one block that came late | None. At 300 ms a round trip, seven round trips already exceed 2 s |

The slowest slot of `split` fell from 2.19 to 1.28 s, and in ten forecasts from at most 2.48 to 1.26 s. That of `pauses` fell from 3.31 to 2.14 and 2.23 s, which still breaks B5. `kill-all` took 1.98 s before and after, and `cut-off` 3.31 s before.
The changes for 1,200 have not run among so many.

Skipping a convicted leader for good was not built. An honest validator that was once rolled back would never lead again, and the liars of our tests would lead only once.

## `relapse`

Only a final block lifted the brake of a stall, and since the new congestion control that brake begins at the usual block, not at the limit. Two wasted windows put it on.
So the 64 slots of the next stretch that may hold transfers held 272 each, while a backlog waited. A window that ends promptly, notarized and unopposed now lifts it too.
At first the window that was open across a partition did so as well, which let the whole backlog go at the heal. `the_backlog_of_a_partition_costs_no_leader_its_window` then failed.

The count depends mostly on how long the liar's stretches happen to be. The build that lost about 5,000 in the audit lost 928 in our run.
In forecasts of seeds 1 to 16, 0.1.0 left transfers unanswered in 13, and the build before this change in one. So we could not show a regression, only this cause.
After the change, two real runs lost 6 and 26,051. In the second the backlog was paid at once, and then one stretch lasted 158 blocks, which is longer than a transfer lives.

## Committing a long stretch

Bug 106 had two causes. A validator took one event between two commits, and now takes all that are waiting. That alone passed the test of four minutes, and none of the eight seeds of two.
A leader also gave up its window because its ledger's tip was behind, though it had executed every block. With that mended, six seeds pass. In the other two, the window was skipped while its leader was still cut off.

## Blocks that must be empty still take heights

| option | verdict |
|---|---|
| Fillers that take no height, as suffix blocks do | Not built. A suffix block can lack a height because nothing of the chain descends from it. A block after a filler needs two parents, one for votes and one for proofs, so the header or every proof changes, and a slip gives a false `expired` |
| Beyond 64 slots, a limit that falls with the square of the distance | Not built. It bounds memory at twice today's, and changes no proof. But a client signs by the last final height, so whatever is sent after 150 blocks still expires. Validators of 0.1.0 would refuse such blocks |

Either needs protocol 2, so neither would mend a chain of protocol 1. They gain only where over a fifth is down and Byzantine validators hold off finality for a minute, and `expired` is then true. That does not pay.

## Known issues that stay

- **141.** To give a block there is to answer before catching up, on an empty disk, which the brief forbids.
- **104 and 107.** A larger bound on kept votes would pass both tests, and leave both faults.
- **A start's reads.** Buffering them would pass that test, and the replay would grow as before.
