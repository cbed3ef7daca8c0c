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

It is still so with the sidings: on the AMD the victim's region had a p99 of 20 s in one run, and 31 in another. There the client's flood filled the victim's HTTP thread, which shares its time among connections. The victim's region
has only one other validator, a flooder. We take that to be why its clients waited so long. [docs/node.md](../docs/node.md) advises a
proxy that limits each address.

**Fixed.** Every ping got a pong, and pongs go ahead of blocks. A validator that pinged fast enough could have kept its victim
from leading or relaying. Pongs now have a budget (`815943f`).

**A mistake.** The first flooder began at its start, drowned its own greetings, and never came to vote.
