# Memory under floods, and in a long stall

Every queue had a limit, and the simulator counts the validator's entries. But no real process had been measured under a flood.

`scenarios/floods.toml` and `long-stall.toml` bound two figures of the honest validators: the most memory (1,000 MB), and how
far the mean rose from the middle third of the run to the last (30 MB). Both were set before the first run.

| run, 7 validators | machine | most | rise | else |
|---|---|---|---|---|
| a stall of 176 s, with 450,000 transfers offered | shared Xeon | 268 MB | 11 MB | all final after the heal; final again in 900 ms |
| the same, with the new allocator (`0efbb7f`) | shared Xeon | 235 | 11 | the same; 1,194 ms |
| all floods, 90 s (`e3e191e`) | shared Xeon, overloaded | 167 | 17 | all final, but **38% of honest slots skipped, and the victim broke the two seconds ten times** |
| all floods (`815943f`) | quiet AMD | 107 | 5 | no violation, none skipped; p50 728 ms, **p99 19 s** |
| all floods (`0efbb7f`) | quiet AMD | 167 | 11 | the same; p99 17 s in the victim's region, and 1.4 to 2.2 s elsewhere |
| all floods, with the pool's limit on far slots taken out | shared Xeon, overloaded | 324 | **78** | so the check can fail |

Each honest validator got about 300,000 messages a second from the two flooders. The stranger sent 70 MB/s on the AMD, and 170
on the Xeon, whose loopback is faster.

**Memory held. Time did not always.** Shorter runs on the Xeon took the floods apart:

| flood | honest slots skipped | p99 |
|---|---|---|
| client | none | 714 ms |
| validators | none | 2,108 ms, for the flooders lead too, and their blocks never leave |
| stranger | none | 1,104 ms |
| stranger and validators | 29% | 4,126 ms |

The last two together fill the victim's one receiving thread, at about 650,000 datagrams a second. The kernel then dropped votes
and pieces with the rest, and the victim's windows were skipped.

**The fix: more sockets on the one port,** opened only once a flood is seen, so that each flood overflows a buffer of its own.

| all floods, 90 s, on the otherwise idle Xeon | honest slots skipped | p99 | |
|---|---|---|---|
| a connected socket for each loud sender | 42% | 7,886 ms | failed: the stranger changes its port every 64 datagrams |
| and one more, to which the kernel steers every address that is not in genesis | none | 2,140 ms | passed |

A connected socket for every validator would need no steering, but older kernels search such sockets one by one. Steering
needs Linux and IPv4. A flood that forges the addresses of many validators still shares their socket.

**Fixed.** Every ping got a pong, and pongs go ahead of blocks. A validator that pinged fast enough could have kept its victim
from leading or relaying. Pongs now have a budget (`815943f`).

**A mistake.** The first flooder began at its start, drowned its own greetings, and never came to vote.

## One client's flood

With the sidings, the victim's region still had a p99 of 20 s in one run on the AMD, and 31 in another. We had guessed that
the flood's 500 connections used up the HTTP thread's time. That was half right. The Xeon showed the same once it was built
without AVX-512, as the AMD runs, so the search was made there (shared and busy, 45 s of load, one run each).

- The victim's `http` thread was over 80% busy, most of it in signature checks: about 16,000 a second. Yet `/metrics` came
  in under 30 ms. So connections were not starved of the thread.
- After 25 s it had given 1,097 receipts, of the 10,000 that its region had asked for, and over 500,000 refusals.
- The checks had one queue, first come first served. Each connection put one HTTP chunk into it, and waited behind the 200 others.
  The flooder's chunks hold 16 transfers. A merchant's hold one, so its stream fell further behind without end.
- The merchants did not leave, for heartbeats and a trickle of receipts kept coming. They sent late transfers again to the only
  other validator of the region, which is a flooder.
- By reading: refusals that nobody reads held their seats, so four streams could take them all and make everyone else `busy`.

| | the region's p50 | p99 |
|---|---|---|
| before | 24.2 s | 41.1 s |
| connections take turns, and those whose transfers are refused go last (`7686f00`) | 11.2 s | 24.2 s |
| and checks for those take at most half of the thread's time (`5bcd234`) | 0.62 s | 2.3 s |

**A fair queue alone failed.** The merchants' transfers were first in the queue, but did not reach it. The HTTP library hands
over one chunk for each round of the thread's tasks, and every round held a full batch of checks. Counting showed the victim reading
50 to 100 chunks a second from a merchant's stream. With the pause it read about 160, all that was sent. The floods were weaker
in that last run, for the machine was busier, so the AMD had to decide.

| all floods, 90 s, on the quiet AMD, three runs each, alternately | the region's p50 | its p99 | other regions' p99 | most memory |
|---|---|---|---|---|
| before (`34ddb38`) | 9.2, 18.6, 8.4 s | 27.6, 49.4, 25.3 s | 1.4 to 2.2 s | 171 MB |
| after (`5bcd234`'s changes on top of it) | 513, 511, 523 ms | 2,196, 2,204, 2,207 ms | 1.4 to 2.2 s | 208 MB |

The second run of the old code failed the scenario: nine transfers got no receipt. The 2.2 s that remain are what the flooding
validators cost alone (above). The scenario now limits the p99 to 3 s, over all and in that region. The limit was set before these runs.
The last runs of both sides lost some processor time to the host's other tenants.

It costs nothing that we can measure. Four validators on the AMD, offered 66,000 transfers a second for 15 s, three runs each:
both sides carried 59,999 a second, with a p99 of 2.6 to 2.8 s before and 2.6 to 2.7 s after. The `http` thread took 0.64 to 0.69 of a
core before, and 0.64 to 0.65 after.

Not built: a limit for each address, for the lab's flooder and merchants share one, as all clients do behind a proxy. Checking
funds before signatures, for a flooder would then forge transfers of the rich. A thread for the checks, which would give a
flood one more core and every batch two more wake-ups.

Not fixed, and not measured: a flooder with funds. One that sends other requests and reads the answers is in [crowds.md](crowds.md).
[docs/design/node.md](../docs/design/node.md#threads) still advises a proxy.
