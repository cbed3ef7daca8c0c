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

## Among 150, after routing around the slow

These questions were written beforehand. One machine has no stolen time of its own making, and cannot carry this load among 150, which are about the fewest that take the paths of 1,200.
Do trailing, half signatures and the flat ledger work together on uneven hosts, beside 0.3.0? Do they at 200 ms, and at 84,000 a second? The first start found the new build worse, so a second asked which change costs what.

Thirty machines held five validators each, at 48,000 a second. Each row is one run of 28 to 40 s, in this order. The hosts' stolen time changed from run to run, and 0.3.0 draws other leaders. A star marks a late generator, and so void times. No answer was wrong.

| build | stolen: median; ninth tenth | p50 / p99 | cores | datagrams a transfer | what else |
|---|---|---|---|---|---|
| `b15f308e` | 15; 40% | 690 / **1,361** | 0.61 | 0.107 | |
| at 200 ms | | 558 / 1,141 | 0.63 | 0.124 | |
| at 84,000/s, with blocks of 45,000 | 14; 30% | **4,084 / 13,376\*** | 0.76 | | it carried 52,235 a second |
| 0.3.0 | 11; 33% | 625 / 936 | 0.60 | 0.131 | |
| **the second start:** `4ddb3bc3`, with clients that race only after 1.5 s | 17; 28% | 1,106 / **7,964\*** | 0.57 | 0.109 | a window was skipped |
| that with the race at 900 ms | 16; 32% | 643 / 954 | 0.54 | 0.105 | |
| with whole signatures | 10; 42% | 2,004 / **10,042** | 0.59 | 0.183 | three windows were, and a promise broke |
| with an allocator that keeps its memory | 9; 43% | 659 / 1,233 | 0.53 | 0.107 | |
| with checkers at the usual priority | 11; 35% | 653 / 1,094 | 0.53 | 0.107 | |
| with slices of 85 pieces | 16; 48% | 672 / 1,174 | 0.54 | 0.105 | |
| 0.3.0 | 13; 36% | 647 / 1,209 | 0.56 | 0.133 | |
| with larger jobs at the leader, no filling and no passing on | 11; 51% | 780 / **3,998\*** | 0.54 | 0.117 | a window was skipped |
| with blocks of 45,000 | 14; 42% | 660 / 1,033 | 0.52 | 0.104 | |
| as the first | 8; 48% | 656 / 1,406 | 0.50 | 0.104 | a leader gave way |

**Among 150 the new build is no faster than 0.3.0.** It takes a fifth fewer datagrams, and perhaps a twentieth less processor. Its forwarding takes 10 to 25 ms longer, which [the draw of leaders can explain](the-ceiling.md#why-forwarding-seemed-slower). None of the switches shows above the noise, **for one thing decides each run: whether a starved host's turn to lead goes wrong.**

That went so in the worst of them:

1. The leader's host lost two fifths of its time, but it executed others' blocks before they were notarized, so it did not trail. Leading more than doubles the core thread's work, and adds the intake's.
2. Its machine dropped some pieces, and it dealt twelve slices again. The window was skipped.
3. In the next second 29 of the 30 machines dropped 500 to 10,000 datagrams. We think that its pieces left in one heap when the host came back.
4. So 144 validators found a late block and loss together, and cut the capacity. The next blocks held 801, 1,944 and 14,304, and grew by 3% each. A backlog of 1.6 s took twenty seconds to clear.

**A leader can know beforehand.** Of 52 leaders, the 34 whose core thread had waited for a core for under 17% of the two seconds before their turn dealt 20 slices again between them, and none failed. The other 18 dealt 101 again, and had the one skip and the one window that was cut short.

[`starved-leaders-resign`](patches/starved-leaders-resign.patch) has two switches. With `X_STARVED=20`, a leader resigns ahead of time if that share is 20% or more. With `X_LEAN=1`, one episode of congestion only brakes, slow near relays do not have a slice dealt again, and a block that waits for its parent doubles no slices.

| switches, on another seed | p50 / p99 | slots resigned or skipped |
|---|---|---|
| none | 643 / 995; 640 / **1,838** | 0; 4% |
| lean | 630 / 987 | 0 |
| lean, and 20% | 610 / 966; 651 / 996\* | 14; 24% |
| lean, and 14% | 682 / **1,670** | 42% |

That is too few runs to call a gain, and too low a threshold harms. It is a sketch: the simulator has no such signal, the promises do not excuse such a leader, and nobody has attacked it. [Other rules](resigning.md) have since taken its place.

## After, among 1,200

These questions were written beforehand. Datagrams and snapshots bind only at this size.

1. What do the first table's figures become, with 0.3.0 beside them on the same hosts?
2. Does the patch shorten the tail?
3. Do slots of 200 ms now carry the load, and does a fifth that dies come back within 20 s?

240 other machines with AVX-512 ran [these](../reports/1200-phases) in this order, once each, at 48,000 a second. The build is `dd4bef6b` with the patch compiled in and switched off, unless a row says otherwise. The load's five hosts were the less robbed of two in each region, and no generator ran late. No answer was wrong, and none was missing.

| run | stolen: median; ninth tenth | p50 / p99 | slowest outcome | slots skipped | cores | datagrams a transfer | sent again |
|---|---|---|---|---|---|---|---|
| **`fleet-steady` for 40 s** | 9; 30% | **759 / 1,353** | 1,764 | none | 0.52 | 0.108 | 9% |
| the same on 0.3.0, with its own lab | 7; 31% | 884 / 3,008 | **18,238** | 5% | 0.54 | 0.152 | 23% |
| the same with both of the patch's switches | 8; 37% | 703 / 1,569 | 1,162 | 17%, with the resigned | 0.43 | 0.108 | 12% |
| slots of 200 ms for 30 s, among a million accounts | 7; 30% | 699 / 1,876 | 970 | 0.7% | 0.42 | 0.131 | 31% |
| a fifth dies for 12 s of 42, among a million; the last votes after **40 s** | 6; 29% | 811 / 2,001 | 1,215 | none | 0.41 | 0.123 | 12% |

**These do not compare as cleanly as they look.** 0.3.0 drew other leaders, and its clients race only after 1.5 s. The new lab does not time a validator while it trails, and 25 did. Among 150, one build's p99 ranged from 1 to 8 s.
The patch's run started sooner, and so had no snapshot, which explains its cores and probably its median. Its tail is all in the load's first four seconds, before anyone knew that it was starved. After those its median second had a p99 of about 1,000, against about 1,150 without it. So the second question is open.

| the first run | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait,** typical and at the p99 | **450; 730** | **759** | | **1,353** | |
| From a typical block's close: it is held | about 108 | 187 | 225 | 1,281 | 1,056 |
| it is checked and executed | 2 more | 205 | 264 | 1,485 | 1,221 |
| the vote is synced and sent | | 214 | 281 | 1,515 | 1,234 |
| it is final | 180; 295 at the p99 | 383 | 417 | 1,543 | 1,126 |
| The same in the worst block | | 513 | 572 | 4,564 | 3,992 |

**The typical wait is 1.7 times the limit, and the p99 1.9 times.** A block's own way to finality is still 2.1 times.

| what a validator did from the close to finality | the first nine tenths | the last tenth |
|---|---|---|
| waited for pieces | 187 (49%) | 242 |
| computed: checking and executing, with the wait for a core | 23 (6%) | 50 |
| was on disk: a sync | 2 (0.5%) | 6 |
| waited for the witnesses' words, and signed | 11 (3%) | 7 |
| waited for votes | 157 (41%) | 139 |
| **all the while, in cores:** computing; sending and receiving; writing | 0.41; 0.08; 0.03 | 0.59 in all |
| threads that could have run, and had no core | 0.60 | 1.76 |
| its machine: busy; of that, stolen | 59; 10% | 78; 32% |
| its machine's dropped datagrams a second | 36 | 298 |

| a transfer's stages | submitting | holding | forwarding | until the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|---|---|
| the median | 18 | 4 | 104 | 211 | 184 | 13 | 8 | 161 | 25 |
| the slowest 1% | 366 | 35 | 304 | 328 | 208 | 37 | 13 | 155 | 46 |

The last were again last for their slower machines.

## What stands in the way

1. **Starved leaders, with only a quarter to spare.** Four of the five seconds with a p99 over 1,450 follow a block of 9,000 to 15,000. Resigning ahead of time is the lead, with a signal that works before the load comes. So is a larger limit.
2. **Distribution takes 80 ms over its limit,** where 150 validators take 20. A quarter of the datagrams went without shortening it, though the runs with no snapshot at 400 ms had 146. On one machine the tunnel and its helpers took 1.8 cores, and the five validators 2.2.
3. **The first snapshot of ten million accounts** still takes 0.09 cores over the run. From its start the mean validator took 0.6 cores, and before it 0.43. A profile shows it reading rows and sorting addresses.
4. **Short slots do not pay here.** They have as much distribution and voting, a fifth more datagrams, and twice as many changes of leader. Their calmest seconds had about 540 / 800.
5. **A return is slow.** A fifth's death cost three seconds with a p99 of 2.6 s, and the last took 40 s to vote. That build had the smaller share for catching up, which [has since been raised](bugs/bug-702-too-small-a-share-to-gain.md).

## Among 150, after resigning and one ramp

These questions were written beforehand. One machine has no stolen time of its own making, and cannot carry this load among 150. The budget allowed 35 machines, and not 245.

1. Does a starved host show itself before the load comes, and do resigning and the new flow control end the runs with a p99 of seconds? Three seeds run in turn with 0.3.0.
2. Do slots of 200 ms pay now, and are 84,000 a second carried?
3. What do 16 validators, one to a machine, take at 200 and 400 ms? What can 30 carry?

The build is `03c4b7f7`, before the testers' fixes, and before pieces went to the nearest quorum first only among over 128. [The runs](../reports/150-uneven) came in this order, five validators to a machine and a million accounts unless a row says otherwise. All were paid, and no answer was wrong. A star marks a late generator.

| run | stolen: median; ninth tenth | p50 / p99 | windows resigned; given up; in all | trailed | cores | datagrams a transfer |
|---|---|---|---|---|---|---|
| **seed 3101, 30 s** | 12; 36% | **637 / 971** | 3; 0; 22 | 10 | 0.62 | 0.109 |
| on 0.3.0 | 14; 34% | 1,066 / 6,128 | | | 0.64 | 0.160 |
| **3102** | 9; 24% | **606 / 903** | 8; 0; 27 | 4 | 0.57 | 0.108 |
| on 0.3.0 | 13; 34% | 711 / 1,619 | | | 0.61 | 0.134 |
| **3103** | 12; 33% | **645 / 1,127** | 4; 0; 23 | 6 | 0.58 | 0.110 |
| on 0.3.0 | 17; 32% | 732 / 2,556 | | | 0.63 | 0.142 |
| 3101 at 200 ms, 24 s | 12; 29% | 590 / 1,071 | 4; 0; 33 | 6 | 0.65 | 0.121 |
| 84,000/s with blocks of 45,000: 65,267 were carried | 10; 33% | 2,560 / 10,509\* | 9; 2; 22 | 66 | 0.81 | 0.119 |
| 30 validators at 200 ms: 100,000; 150,000; 200,000; 300,000/s | 13; 35% | p99 685; 733; 2,083; 6,002\* | 3; 3; 33 | 1 | 1.2 to 2.1 | 0.107 |
| 16 at 200 ms | 6; 16% | 413 / 693 | 0; 0; 25 | 0 | 0.65 | 0.107 |
| 16 at 400 ms | 3; 22% | 536 / 802 | 0; 0; 13 | 0 | 0.62 | 0.100 |

**No run of this build at 48,000/s had a p99 of seconds, and no window was lost but by resigning.** Above, eight of twelve such runs of the earlier build and its variants had a p99 over 1,127. The changes were not tried apart here, and 0.3.0's runs had more time stolen. Whether an idle host shows its theft was not isolated.

| the worst seed, 3103 | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait,** typical and at the p99 | **450; 730** | **645** | | **1,127** | |
| From a typical block's close: it is held | about 108 | 114 | 163 | 206 | 43 |
| it is checked and executed | 2 more | 141 | 207 | 301 | 94 |
| the vote is synced and sent | | 146 | 214 | 312 | 98 |
| it is final | 180; 295 at the p99 | 294 | 329 | 390 | 61 |

| what a validator did from the close to finality | the first nine tenths | the last tenth |
|---|---|---|
| waited for pieces | 120 (40%) | 138 |
| computed: checking and executing, with the wait for a core | 32 (11%) | 57 |
| synced, waited for the witnesses and signed | 7 (2%) | 11 |
| waited for votes | 142 (47%) | 106 |
| threads that could have run, and had no core | 0.84 | 1.53 |
| its machine: busy; stolen | 61; 13% | 78; 36% |

The typical wait is 1.4 times the limit, and the p99 1.5 times. The last were last for their slower machines. That run's tail is one leader that closed blocks of 8,972 and 12,773 where 19,200 had come.

**What stands in the way now:**

1. **A leader that turns slow in its turn,** with only a quarter to spare. That one cost three seconds with a p99 of 1.1 to 1.6 s.
2. **The processor, at 84,000/s.** Five validators and their tunnel kept the machines 77% busy, and those dropped 1,400 datagrams a second. Checking signatures is the largest part, at 0.23 of 0.62 cores.
3. **Short slots gain 50 ms in the median, and lose 100 in the p99.** A change of leader has [no sound shortcut](change-of-leader.md), and [the commit vote](commit-vote.md) breaks the two seconds.
4. **1,200 have not run this build.** There the fan-outs are eight times as long.

## The last runs among 1,200

These questions were written beforehand. No build with resigning, one ramp or the nearest quorum first has run among more than 150, and one machine cannot carry this load among more than about 30.

1. Do those three hold where the fan-outs are eight times as long, with 0.3.0 on the same hosts? A short first start asks this while a fault can still be mended.
2. Do blocks of 48,000 shorten the tail, by clearing a slow leader's backlog sooner?
3. Is a fifth that dies back within 20 s, now that catching up has its larger share?
4. What does the release itself take, on three seeds, and at 200 ms? What do a hundred carry, one to a machine?

Each row of [the reports](../reports/1200-last) is one run, in this order, five validators to a machine of 8 threads. The load is 48,000 a second for 30 s among a million accounts, unless a row says otherwise. A star marks a late generator, and so void times. No answer was wrong, and this release paid every transfer in every run.

### The first start, without AVX-512

We cannot choose the processors, and these had only AVX2. The build is `60094963`.

| run | stolen: median; ninth tenth | p50 / p99 | carried | windows resigned; in all | cores |
|---|---|---|---|---|---|
| seed 4101 | 3; 12% | 2,083 / 5,755\* | 46,267 | 15; 33 | 0.82 |
| on 0.3.0 | 2; 14% | 4,325 / never | 34,066, with 108,384 unanswered | | 0.66 |
| a fifth dies for 12 s of 42, at 32,000/s | 2; 10% | 882 / 2,671 | all | 14; 50 | 0.59 |

Signatures took 0.38 cores, and the machines were at their limit. A window's first block held about 13,000 where the others held nearly 24,000, so the backlog of the first three seconds never drained.
Only 67 of the 240 that came back had voted 22 s later. That was [bug 975](bugs/bug-975-live-slices-thrown-away.md), which no run among 150 had shown.

### The second start, on the release

240 other machines with AVX-512 ran `96b891f8`. They were as badly robbed as [the fleet on which 0.3.0 collapsed](../reports/1200-uneven), where the figures were 12 and 37%.

| run | stolen: median; ninth tenth | p50 / p99 | slowest outcome | windows resigned; skipped; in all | trailed | cores |
|---|---|---|---|---|---|---|
| **seed 4201** | 15; 38% | **1,330 / 9,053\***, at 44,655/s | 3,080 | 10; 3; 30 | 331 | 0.59 |
| on 0.3.0 | 12; 33% | 7,634 / never, at 33,934/s with 35,746 unanswered | 2,183 | | | 0.49 |
| 4201 with blocks of 48,000 | 11; 28% | 762 / 1,178 | 780 | 16; 0; 35 | 96 | 0.55 |
| a fifth dies for 12 s of 42 | 10; 28% | 1,218 / 4,044 | 1,556 | 23; 8; 58 | 265 | 0.62 |
| **seed 4202** | 13; 34% | **788 / 1,188** | 733 | 11; 0; 30 | 91 | 0.55 |
| **seed 4203,** for 40 s among ten million accounts | 11; 34% | **842 / 1,485** | 1,332 | 14; 0; 39 | 278 | 0.65 |

1. **They hold on two seeds of three.** On 4201 the p99 of each second was 1.2 to 2.4 s until two leaders in a row were skipped, and two more lost their windows within ten seconds. It was the machines' first run and their most robbed, and over a quarter of the validators trailed. We did not trace why those four did not resign.
2. **Open.** The roomy run used blocks of up to 28,365, and had none of 4201's trouble. But it had other leaders, though we first wrote that they were the same: the limit enters the chain's id, which draws them. It lost no window, so it says nothing of how a backlog drains. Less was stolen from it too, and 4202 did as well with the usual limit. So the default stays, and [forecasts](the-tail-in-forecasts.md) take the question up.
3. **No.** 215 of the 240 had voted 22 s after the restart, against 67 before the mend, though at a higher load and on other machines. At least one never did before the run ended.
4. The three seeds are above. **The other two runs were lost by our mistakes.** The launch at 200 ms took 53 s, and the machines' time ran out under its load. The hundred's keeper was a host whose clock was over 100 ms out, so the lab refused to begin.

In the first run and in the one with a death, a validator that had fallen far behind did not serve final blocks when the lab asked. The checker counts that as a broken promise.

| seed 4202 | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait,** typical and at the p99 | **450; 730** | **788** | | **1,188** | |
| From a typical block's close: it is held | about 108 | 164 | 238 | 2,258 | 2,020 |
| it is checked and executed | 2 more | 198 | 279 | 2,641 | 2,362 |
| the vote is synced and sent | | 212 | 289 | 2,641 | 2,352 |
| it is final | 180; 295 at the p99 | 396 | 436 | 2,641 | 2,205 |

| what a validator did from the close to finality | the first nine tenths | the last tenth |
|---|---|---|
| waited for pieces | 177 (45%) | 1,043 |
| computed: checking and executing, with the wait for a core | 26 (7%) | 81 |
| synced, waited for the witnesses and signed | 13 (3%) | 18 |
| waited for votes | 181 (45%) | 123 |
| **all the while, in cores:** computing; sending and receiving; writing | 0.42; 0.11; 0.02 | 0.62 in all |
| threads that could have run, and had no core | 0.78 | 2.55 |
| its machine: busy; stolen | 64; 14% | 85; 38% |

| a transfer's stages | submitting | holding | forwarding | until the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|---|---|
| the limit | 0 | 0 | 60 | 200 | 108 | 2 | | 87 | 0 |
| the median | 27 | 0 | 92 | 196 | 176 | 20 | 12 | 188 | 34 |
| the slowest 1% | 166 | 70 | 159 | 348 | 231 | 37 | 17 | 191 | 71 |

The typical wait is 1.75 times the limit, and the p99 1.6 times. The last were last for their slower machines, and no longer hold up the rest.

**What stands in the way:**

1. **Voting takes twice its limit, and distribution 70 ms more than its own.** A certificate needs 80% of the stake, and so waits for some of the robbed. Over a third of the windows were resigned, so a good part of this fleet is that slow.
2. **A lost window has only a quarter to spare,** and the first block after a change of leader is small just when there is a backlog. Forwarding to the next leader sooner is the lead. It was not tried.
3. **A starved leader can still fail without resigning.**
4. **A validator costs 0.55 cores here, and 0.82 without AVX-512,** against an aim of 0.30. Five to a machine leave little slack.

## After the work on the tail

These questions were written beforehand. One machine has no stolen time of its own making, and cannot carry this load among more than about 30.

Among 150, on 35 machines, which also rehearses the commands:

1. Where does a rented machine's processor go, the kernel's and the tunnel's share included?
2. What were the leaders doing that lose a window, or close short blocks?
3. Do the changes that gain in forecasts gain here, beside 0.4.0 with the same leaders?

Among 1,200, where the fan-outs are eight times as long and a return is slowest:

4. What is the p99 on three seeds, and while a fifth dies, with 0.4.0 on the same hosts? Do all vote within 20 s of their return?
5. Are full blocks carried?

### Among 150 and 240

**Among 150,** before any change, nothing stumbled: 584 / 881, and 672 / 1,030 while a fifth died, with 8% stolen. So the second question got no answer there.
A sound machine was half idle. Of its busy time, signatures took a quarter, the tunnel and its helpers a fifth, and fresh pages about 7%. No other function took over 2%. [Less to do](less-to-do.md) starts from that.

**Among 240,** six or seven to a machine, we meant to compare a trial merge with 0.4.0 on machines without room. **We spoiled that by building the trial without LTO.** `solo` later put that build at 0.42 to 0.46 cores, the same source with LTO at 0.36 to 0.37, and 0.4.0 at 0.37 to 0.41. The trial also had [rules that did not ship](patches/follow-the-needed.patch).

| once each, in this order | stolen: median; ninth tenth | p50 / p99 | cores |
|---|---|---|---|
| a fifth dies: the trial | 4; 21% | 4,331 / **13,387,** with 1,801 unanswered and an outcome of 2,455 | 0.63 |
| on 0.4.0\* | 15; 37% | 966 / 2,723 | 0.55 |
| the trial, with blocks of 32,000\* | 6; 27% | 993 / 3,311, with an outcome of 2,262 | 0.63 |
| steady: 0.4.0 | 7; 38% | 659 / 1,307 | 0.50 |
| the trial | 12; 30% | 964 / **2,556** | 0.62 |

So on such machines a sixth more processor may decide the tail. But these runs do not clear the changes themselves, and forecasts of such machines [are worse with them](room-to-drain.md). **The third question is open for machines without room.**

### Among 1,200

240 machines with AVX-512 ran the validator of `56073213`, five to each, among a million accounts. **This is the first sound fleet that we have had,** so only its own rows compare with each other. One lab, with its clients and judges, played both builds, and they had the same leaders.
[The runs](../reports/1200-tail) came in this order, once each. Every transfer was paid, no generator ran late, and the checker found no broken promise. The later fixes of [the ration](bugs/bug-1240-one-client-uses-up-the-ration.md) and of the archive were not in this build.

| run | stolen: median; ninth tenth | p50 / p99 | in an orderly queue | `busy` | slowest outcome | windows resigned; in all | trailed | cores |
|---|---|---|---|---|---|---|---|---|
| **seed 4202,** 48,000/s for 30 s | 1; 6% | **645 / 954** | 873 | 0 | 612 | 6; 25 | 4 | 0.49 |
| **a fifth dies for 12 s of 42** | 1; 6% | **746 / 1,128** | 1,022 | 0 | 709 | 9; 41 | 68 | 0.51 |
| on 0.4.0 | 1; 5% | 792 / 2,312 | 1,891 | 77,274 | 1,129 | 11; 42 | 52 | 0.52 |
| 4201 on 0.4.0 | 1; 4% | 641 / 972 | 896 | 0 | 676 | 6; 25 | 1 | 0.46 |
| **4201** | 1; 4% | **651 / 994** | 910 | 0 | 617 | 5; 24 | 11 | 0.45 |
| 66,000/s for 20 s: **57,562 were carried** | 0; 3% | 1,300 / 6,644 | 3,409 | 488,657 | 871 | 2; 15 | 11 | 0.55 |
| **4203** | 0; 3% | **602 / 883** | 826 | 0 | 593 | 2; 21 | 1 | 0.44 |

- **The calm path is as it was.** What the steady runs gain over the last fleet's is the machines' doing.
- **The runs with a death part at one window.** After three resigned windows, 0.4.0's leader of slot 125 closed a first block of 9,000 and gave way. Six absent windows followed, and the backlog took six seconds. Here the same leader had begun in time, closed 17,000, and led on. That is the mechanism that [was mended](room-to-drain.md), but one pair of runs cannot rule out luck. This build never filled a block in that run, so the reserve and the held backlog played no part.
- **The fifth was not back within 20 s.** The last voted after 23.2 s, and after 21.4 on 0.4.0. Its peers took 23 ms to read each fetched block, against 33.
- **Full blocks are carried,** for the first time among 1,200.

| while a fifth dies | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait,** typical and at the p99 | **539; 822** | **746** | | **1,128** | |
| From a typical block's close: it is held | about 108 | 130 | 182 | 264 | 82 |
| it is checked and executed | 2 more | 149 | 208 | 351 | 143 |
| the vote is synced and sent | | 216 | 264 | 395 | 131 |
| it is final | | 440 | 463 | 583 | 120 |

| the worst steady seed, 4201 | the limit | half | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **A transfer's wait** | **450; 730** | **651** | | **994** | |
| it is held | about 108 | 146 | 201 | 306 | 105 |
| it is checked and executed | 2 more | 178 | 229 | 389 | 160 |
| the vote is synced and sent | | 189 | 263 | 426 | 163 |
| it is final | 180; 295 at the p99 | 322 | 348 | 444 | 96 |

The limits are `tools/floor.py`, with a fifth of the stake down throughout and with none. **Each p99 is 1.4 times its limit.** Against the limit with nobody down, the first is 1.5 times.

| what a validator did from the close to finality, while a fifth dies | the first nine tenths | the last tenth |
|---|---|---|
| waited for pieces | 138 (34%) | 157 |
| computed: checking and executing, with the wait for a core | 21 (5%) | 26 |
| was on disk: a sync | 3 (1%) | 5 |
| waited for the witnesses' words, and signed | 41 (10%) | 38 |
| waited for votes | 206 (50%) | 225 |
| **all the while, in cores:** computing; sending and receiving; writing | 0.39; 0.10; 0.02 | 0.52 in all |
| threads that could have run, and had no core | 0.42 | 0.63 |
| its machine: busy; stolen | 53; 2% | 58; 6% |

| a transfer's stages | submitting | holding | forwarding | until the close | distribution | checking | syncing | voting | reply |
|---|---|---|---|---|---|---|---|---|---|
| the median | 21 | 1 | 67 | 187 | 138 | 15 | 20 | 205 | 20 |
| the slowest 1% | 46 | 30 | 167 | 321 | 187 | 26 | 45 | 312 | 60 |

Validators mostly waited for the network. The last were only a little later, with the same stake and work, on machines that lost somewhat more time. The slowest transfers came early in their block, and waited longest for pieces and votes.

**What stands in the way:**

1. **Machines without room.** The p99 of 1,400 has not been shown on a robbed fleet, and `forecast-tail-tight` gives 4,209 over twelve seeds, against 2,638 on 0.4.0 and 3,637 with a placebo. Without the early close it gives 3,863, so that is not the cause, and we did not find what is.
2. **A validator's cost,** 0.44 to 0.51 cores against 0.30. [Signatures alone](less-to-do.md#what-stands-in-the-way) take 0.18, and the rest is flat.
3. **600 / 900 on sound machines** is missed by up to 51 and 94 ms. Distribution and voting each take 20 to 50 ms over their limits, and the two ends of a request 45 together.
4. **A fifth of the windows are resigned even here,** for a validator counts as starved if it waits 12% of the time and longer than most. With a fifth dead, that is what makes the long runs of absent leaders. A higher bar has not been tried on sound machines.
5. **A loitering leader** [holds the chain for 1.3 s](room-to-drain.md#what-stands-in-the-way), and a backlog is [not served in order](a-backlog-in-order.md).
6. **A return** has [a floor of about 15 s](a-fifth-returns.md), the fence.
