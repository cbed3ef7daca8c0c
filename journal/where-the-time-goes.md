# Where the time goes, among 1,200

## The questions

These were written before any machine was rented. [The forecast](uneven-machines.md#how-true-it-is) lacks some delay that the real fleet had, and one machine cannot carry this load among more than about 30. So only 240 machines can answer them.

1. At 48,000 a second, when do half, nine tenths and all of the validators end each phase of a block?
2. Do the first nine tenths compute, send, sync or wait, and for what? What else takes their machines' time?
3. Why are the last tenth last?

A rehearsal on a few machines first tries the scripts.

## Before the work on slow validators

`b6936e42` ran [`fleet-steady` for 40 s](../reports/1200-phases/before) on 240 machines of 8 cores with AVX-512, five validators to each, with ten million accounts. It ran once, with every distance of the profile and `tcp_rto_min_us` at 20 ms.
The hosts stole a median of 10% of the machines' time, 19% or more of a quarter, and 30% or more of one in ten. They stole half the time of Frankfurt's load generator, which ran 20 ms late, **so the lab calls these times void.** The phases are the validators' own, and do not depend on it.

All 48,000 a second were carried, and every promise held. One leader in 25 lost its window. Times are in ms.

| | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait,** typical and at the p99 | **450; 730** | **886** | | **2,110** | |
| From a typical block's close: it is held | about 108 | 189 | 243 | 2,939 | 2,696 |
| it is checked and executed | 2 more | 212 | 302 | 3,594 | 3,292 |
| the vote is synced and sent | | 226 | 319 | 3,594 | 3,275 |
| it is final | 180; 295 at the p99 | 412 | 459 | 3,594 | 3,135 |
| The same in the worst block | | 634 | 889 | over 4,979 | |

The limit is `tools/floor.py`: light in the profile's wires, two hops of relaying, the votes, and an even wait for a close every 400 ms. The time to hold a block and the stages' limits are from the same model, and the 2 ms are about 700 last signatures at 2.3 µs. **So the typical wait is 2.0 times the limit, and the p99 2.9 times.**

| what a validator did from the close to finality | the first nine tenths | the last tenth |
|---|---|---|
| waited for pieces | 191 (47%) | 400 |
| computed: checking and executing, with the wait for a core | 25 (6%) | 82 |
| was on disk: a sync | 2 (0.5%) | 8 |
| waited for the witnesses' words, and signed | 10 (2%) | 8 |
| waited for votes | 179 (44%) | 127 |
| **all the while, in cores:** computing; sending and receiving; writing | 0.41; 0.10; 0.03 | 0.63 in all |
| threads that could have run, and had no core | 0.72 | 2.36 |
| its machine: busy; of that, stolen | 63; 11% | 85; 35% |
| its machine's dropped datagrams a second | 160 | 2,015 |
| its stake | 0.084% | 0.081% |

| a transfer's stages | submitting | holding | forwarding | until the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|---|---|
| the limit | 0 | 0 | 60 | 200 | 108 | 2 | | 87 | 0 |
| the median | 37 | 0 | 106 | 226 | 193 | 17 | 11 | 173 | 50 |
| the slowest 1% | **1,222** | 37 | 204 | 351 | 249 | 32 | 24 | 194 | 114 |

**Why the last were last: slower machines.** They had the same stake and work as the rest, and no fault. Their hosts stole three times as much.

- **The p99 is a slow home.** The slowest 1% spent half their wait before the validator that answered had them, for a client turned to another only after 1.5 s. So their work must be moved or repeated.
- **The seconds with a median over 1 s each follow one slow leader.** It closed blocks of 3,700 to 16,000 where 19,200 had come, or was skipped. Blocks of 24,000 then took two to four seconds over the backlog.
- **The rest mostly wait, and for the network, which here is also work.** The machines' network is a tunnel on their own cores, which sent 79,000 TCP segments a second for 34,000 datagrams. Distribution and voting each take twice their limit, where 40 validators on nine such machines took 121 and 134. A relay's piece is 1,199 datagrams in a row, and votes queue behind it.
- **A snapshot doubles the work of all at once.** The mean validator went from 0.45 cores to 1.04 for three seconds, and stayed near 0.62 to the end.

We lost this run's profiles, by freeing the machines too soon. In the rehearsal's, waking other threads seemed to take a fifth of one machine's busy time, and fresh pages a twentieth.

## A rehearsal among 150

These questions were written beforehand. One machine has no stolen time of its own making, and cannot carry this load among 150, which are about the fewest that take the paths of 1,200.
Do trailing, half signatures and the flat ledger work together on uneven hosts, beside 0.3.0? Do they at 200 ms, and at 84,000 a second?

The new build was worse than 0.3.0 there, so a second start asks which change costs what. Each is switched off by itself, with the same leaders on the same hosts.
