# A slow validator should cost no more than a dead one

**The problem.** Twenty validators carry 48,000 a second with a third of the stake dead, and collapse if that third is alive and short of processor. [1,200 on uneven machines](uneven-machines.md) collapsed too.

**There are two faults.** Where a minority is slow and the rest have room, the sketch below carries all the load. The rented fleet, as the forecast has it, had no room at all, and no routing helps there.

Times are p50 / p99 in ms. [The last part](#what-was-built) has what is in the validator, and the rest is the sketch that led to it.

## Today, and with the sketch, on real processes

An otherwise idle virtual EPYC with 32 cores ran each on seeds 6101 to 6103, the two builds in turn. `bench-overload` ran beside the others, on seven cores of its own. Today is the validator of about `8c266388`.
The sketch is [`trailing-validators`](patches/trailing-validators.patch), with `X_RESIGN`, `X_RELAY`, `X_QUORUM`, `X_SHED`, `X_CADENCE` and `X_EAGER` set to 1.

| scenario | figure | must reach | today | the sketch |
|---|---|---|---|---|
| `uneven-third-crowded` | carried a second | all | **11,449\*; 14,624; 13,526** | all; all; all |
| | p50 / p99 | 1,400 | **never** | 812 / **6,016**; 1,971 / **14,675**; 921 / **8,957** |
| | blocks final in one round | | 100% | 22; 26; 20% |
| | slowest outcome, at any validator | 2,000 | **2,147**\*; 856; 1,038 | **15,717; 18,688**; 922 |
| `uneven-crowded` | p99 | 1,400 | not run | **1,450; 4,365; 1,570** |
| | slowest outcome | 2,000 | | **2,432; 8,071**; 629 |
| `bench-region` | the others' p99 as it fails | 3,000 | **16,713\*; 9,891; 11,141** | **3,478; 7,058**; 2,043 |
| | while it is dead | 1,200 | **22,202\*; 10,287; 8,999** | 1,088; **2,482**; 1,054 |
| | as it returns | 1,200 | **25,324\*; 2,617; 1,528** | 1,096; 1,084; 1,032 |
| `bench-hot-senders` | the others' p99 | 1,000 | **2,824; 2,662; 2,765** | **2,753; 2,729; 2,787** |
| `bench-ordinary-day` | p99 | 970 | **1,184; 1,721**; 942 | not run |
| `bench-overload` | its overload, of its best step | 90% | **70\*; 75; 72%** | **67\*; 88; 67%** |
| | unanswered | none | **893,491\*; 296,662; 522,711** | **698,951\*; 240,943; 287,922** |
| | slowest outcome | 2,000 | 1,882\*; 1,721; 1,175 | 1,467\*; 1,086; 1,811 |

\* The generator ran late, so that run's times are void. Today's `bench-region` left 31,985 unanswered on that seed. No answer was wrong in any run.

**`bench-overload`'s rates were a wrong guess.** Its three cores carry 9,000 to 15,000 a second, so it offers four to seven times that, and its backlog cannot end in time. It has since been set to three times.
The ordinary day's limit is 200 ms above a calm p99 of 771, which is from another machine.

## The causes, where a third is slow

These are forecasts of `uneven-third-crowded` for 14 s, with `cost_factor = 1.5` and `roaming_clients`, on seeds 21 and 22. Each cell is transfers a second. Over 48,000 means that a backlog is being worked off.

| remedy | alone | all four but this one |
|---|---|---|
| none | 13,930; 13,947 | |
| the slow do not set the block's size (`X_QUORUM`) | 19,650; 22,934 | 19,074; 30,220 |
| they relay nothing (`X_RELAY`) | 13,458; 13,984 | 26,041; 30,880 |
| they resign their windows (`X_RESIGN`) | 14,924; 14,040 | 39,111; 39,786 |
| they send their clients away (`X_SHED`) | 20,098; 25,740 | 44,786; 53,610 |
| **all four** | **53,450; 52,982** | |
| keeping the cadence after a late first block (`X_CADENCE`, `X_EAGER`) | 13,796; 13,945 | |
| [`one-rate`](patches/one-rate.patch) | 12,708; 15,426 | |

**The slowest quarter's reports are the first cause, and hide the others.** They hold blocks at 6,000. Once blocks are large, slow relays make them late, and slow leaders lose their windows. So no piece shows its worth alone.
Clients at slow homes add to it, probably because each `busy` takes processor time from the very validators whose reports set the size.

## The causes, on the fleet

These are `forecast-uneven-tiny` for 20 s, on seeds 11 to 13, or the first two. An oracle names the quarter of the stake on the worst machines. One change moves a seed by about 3,000 either way, by chance.

| change | carried a second |
|---|---|
| none | 31,414; 28,576; 25,421 |
| oracle: the slow are killed | 33,113; 33,668; 29,384 |
| oracle: their windows are skipped ahead | 29,810; 31,391; 29,131 |
| oracle: they neither relay nor collect | 24,469; 34,384; 31,734 |
| oracle: their reports are ignored | 27,913; 28,434; 23,983 |
| oracle: they have no clients | 29,184; 33,040; 26,778 |
| those four together | 28,680; 32,362 |
| the four remedies | 26,119; 27,602; 25,381 |
| the cadence is kept | 25,434; 32,203; 27,625 |
| the whole sketch | 26,080; 34,226; 27,922 |
| loss adds no spare pieces (`X_CODE=150`) | 30,558; 33,155 |
| `one-rate` | 28,349; 28,278 |
| **the way out is no limit, and costs nothing** | **39,969; 37,086; 34,196** |
| no limit on blocks (`X_FLOOR=24000`) | **11,299; 21,949,** with 46 to 60% skipped |
| the same with the whole sketch | **7,364; 11,387** |
| **work costs a third less, and the way out takes half as much again** | **47,636; 46,202,** all answered, with a p99 of 1,488; 2,631 |
| the same with the four remedies | 47,704; 47,768, with a p99 of 1,255; 2,468 |

**Even to kill the slow quarter gains only an eighth.** The median machine is at its limit too, so work that is routed away overloads the next. The way out, with its loss, is the largest single cause, and the rest is processor time. This stand-in skips fewer leaders than the fleet did, so it understates what their timeouts cost.
In part that is [how the forecast was fitted](uneven-machines.md#how-true-it-is). But the real median machine was 70% busy at 30,000 a second, and dropped datagrams. **So that fleet needs a cheaper transfer and fewer datagrams, and not only new rules.**

## What failed

- **An assured block above what machines carry** is the worst thing that we tried. The circuit breaker must stay.
- **Keeping the cadence** gained nothing. A first block waits for its parent's votes, so the change of leader is a symptom. On the fleet it took 470 to 640 ms, and with cheaper work 425.
- **Routing around the slow when all are slow** loses a little. It lost 14 to 33% of the slots, against 4 to 15%.
- **Not measured:** racing clients alone (`X_RACE`, which took one run's p50 from 3,880 to 2,738 together with the cadence), collectors apart from relays, repair apart from loss, and any remedy among more than 60.
- **A lead.** With bursts of 25 ms, one seed of `-tiny` stayed at blocks of 2,040, and carried 5,896 a second on idle workers. We suspect that loss in the load's first second cut the capacity to the usual size, which was nothing. The ramp should end that.

## The design

**One fact: a validator *trails* if blocks are notarized before it has executed them.** The sketch takes a moving mean over eight blocks, on above 0.4 and off below 0.2. It needs no clock and no peer's word.
Whoever a certificate waits for does not trail. So if liars stop voting, the slow are needed again, and their reports count again.

| piece | what to build | files |
|---|---|---|
| 1. The fact | The measure, in the status and the metrics. Count by leader, so that no two windows decide. A trailing validator reports only that it trails. That needs a field of `Report`, where the sketch borrows a loss of 255. | new `validator/src/trailing.rs`; `machine.rs`, `message.rs`, `status.rs`, `flow/reports.rs` |
| 2. Relays | A leader deals nothing to those who trail, up to two fifths of the weight with the absent. It must choose by stake or at random, where the sketch goes by number. | `leader/dealer.rs`, `peers/presence.rs` |
| 3. Leaders | One who trails resigns, by the vote that lagging leaders already cast. That replaces `lagging_since`. It keeps a window if the last few were all resigned. | `consensus/mod.rs`, `machine/timers.rs` |
| 4. Clients | One who trails refuses at once, before any signature is checked, and says so on its streams and in `/health`. Clients leave with all that it owes them, and race a second node when a receipt is late. | `server/desk/intake.rs`, `forwarder/mod.rs`, the four clients, `scenario/src/routes.rs` |
| 5. Keeping up | One who trails checks no signatures and waits for notarization, but for an overdue block and a sample that shows when it has recovered. **Not sketched.** | `blocks/executor.rs`, `backlog.rs` |
| 6. One rate | [`one-rate`](patches/one-rate.patch), with the assured block as a parameter, and the breaker kept. | `flow/`, `repair/mod.rs`, the chain's parameters |
| 7. Hot senders | Admit and serve by sender, at the forwarder and the leader. **Not sketched.** | `forwarder/outbox.rs`, `leader/intake.rs` |
| 8. Room | A third less processor time for a transfer, and fewer datagrams. | `net`, `rotor`, `ledger` |

Piece 1 comes first. 2 to 5 can then be built side by side, and must be measured together. 6 to 8 need none of them.
We think that the sketch's tail is the backlog of its first seconds, before anyone trails, and what slow homes still owe. Pieces 4 and 5 are for that.

**The price.** With 35% trailing, only a fifth to a quarter of the blocks are final in one round. With 19%, all still are. And **the slow fall up to 19 s behind,** where today the chain waits for them, so they break the promise of two seconds at their own API.
Piece 5 shortens that. A machine that cannot even execute the blocks will never keep the promise, so either it holds only for validators that call themselves healthy, or the chain must keep to their pace. We choose the first. The promise already allows a fifth of the stake to be down, and one that trails counts among those, as long as it says that it is unhealthy and sends its clients away. To keep its pace is the collapse that we set out to end.

### What 19% of liars can do

| they | and so |
|---|---|
| say that they trail | They are spared relaying and leading, as the dead are. They can use up half of the two fifths. |
| never say so, and drop pieces | Their share of the relaying rises from 19% to 29% if 35% are left out. That nearly uses up the code's third, so spare pieces must follow the seated weight. |
| vote at once for large blocks | Certificates then need only 41% of honest stake, and up to 40% trail. If they then stop, blocks are too large until reports count again. That takes about six blocks in the sketch, so an overdue slot should end trailing at once. |
| report a small capacity | A quarter of the whole stake must still agree, so nothing changes. |
| keep their own blocks from a victim | Four such blocks in a row reach 0.41, so **one window makes the sketch's victim resign.** That is why piece 1 counts by leader. |
| flood a coming leader, or all that are slow | The liars lead more: 29% of the live windows if 35% resign, as when those are dead. |

Among 40 at 300 a second, on seed 31, `withholding` and `last-moment` had the same p99 with the four remedies as without (1,525 and 1,457), and `mix` 1,364 for 1,380. No lie is yet aimed at trailing, and the table is reasoning only.

## What was built

Pieces 1 to 5 are in the validator, and [the manual](../docs/design/flow.md#a-validator-that-trails) has the rules. They differ from the design above where a measurement said so.

- **A block that is merely notarized first is not late.** On one machine three of four validators always beat the fourth. So it is late only if our oldest job or our inbox has waited 260 ms, or most links are lossy, or it is still lacking a slot later with the blocks of a fifth of the stake or of six leaders.
- **One late block discounts the report for 16 slots.** At first only trailing did. The slow then asked for blocks of 6,000, were on time with those, and took 4 s to trail. To silence it outright was [a bug](bugs/bug-710-the-late-were-not-heard.md).
- **One late block also excuses relaying.** Slow relays' late echoes made fast leaders throttle themselves to 1,000.
- **Strikes go up and down by one.** A probation that doubles was rejected on paper: where each block is late at a random two fifths, all would end up trailing.
- **Signatures are skipped by every validator,** trailing or not, once the slot is notarized. The slices make that block or none, and [a rival's are closed](bugs/bug-700-a-rival-holds-up-the-fetch.md). A vote for it still rests on the others' checks, [as before](unchecked-blocks.md).
- **A leader gives way,** which the design lacked. See below.

### Where the tail came from

It was neither the slow homes nor the first seconds as such, but **one slow leader's window.** Blocks have a quarter to spare at this load, so what is lost in one second delays everybody for four.
A leader that finds itself slow closes its remaining blocks at once. That skips no slot and waits for no timeout.

| how it knows | result |
|---|---|
| its speed through a backlog of 200 ms | Almost never fired. A slow leader had lowered its own limit, so its blocks seemed full, or had not even read the forwards. |
| that, or its own limit, at any moment | Mended `uneven-stolen`. On real processes sound leaders throttled themselves beside the slow, and gave way 17 times in 20 s, often with an empty first block. The p50 doubled, to 1,773. |
| a block that has closed small on a backlog | Kept. It costs the slow leader's first block. |

### Forecasts, change by change

These are p99s in ms, of 14 s with `cost_factor = 1.5` and `roaming_clients`. A start that lasts 2 s weighs twice what it does in the benchmark's 30 s. "Before" ran for 20 s.

| | `third-crowded`, seed 21 | seed 22 | `crowded`, 21 | `stolen`, 21 | `lossy`, 21 | `slow`, 21 |
|---|---|---|---|---|---|---|
| before | never; 14,061 a second | | 4,574 | 1,801 | 1,513 | 861 |
| pieces 1 to 5, and racing clients | 10,638 | 2,461 | 4,060 | 1,742 | 941 | 864 |
| and silence for 16 slots, and giving way at any moment | 8,226 | 1,718 | 2,680 | 917 | | |
| and no relaying after one late block, and empty last blocks | 6,472 | 1,606 | 1,954 | | | |
| **as built:** giving way only after a small block, the inbox's wait, and the cheaper transfers that came meanwhile | not run | **971**, and 1,534 on seed 23 | **2,143** | **1,020** | not run | not run |

On seed 21 the first four windows all have slow leaders. With the same third dead its p99 is 2,681, and 2,584 without racing, for three windows' leaders die together.
With 35% trailing, 33 to 38% of the forecast's blocks were final in one round on seeds 22 and 23, and 91 to 100% once transfers were cheaper. On real processes it was 7 to 29%. With 19% all were.
Ten validators on three cores at 66,000 a second carried 11,156 for 11,198 before. At 19%, `rush`, `forestall`, `swamp` and the new `shirk` made no block late anywhere, before the inbox's wait counted.

### What real processes showed

The machine was shared, so these times are provisional, and in all but the last the generator ran late. Each is `uneven-third-crowded` for 20 s, on seed 23. All was answered.

- **The slow took 4.5 to 7 s to trail.** Their workers had no backlog, for their core threads never got as far. With the inbox's wait as evidence they took 2.2 to 2.9 s.
- **At 16 s they all stopped trailing,** and blocks fell to 5,000, for a p99 of 9,286. They were 32 slots behind, no longer voted, and so saw no late block. A validator that sits out now keeps its verdict.
- **Sound leaders throttle themselves** beside the slow: 39 blocks in one run. Repair to the slow was a fifth of all relaying. That is open.
- **As built it took 792 / 1,805,** with no violation. All seven trailed within 2.5 s. The first four seconds had a p99 of 1,900 to 2,300, behind a slow first leader, and each later one 950 to 1,130.

**Still open:** the p99 of 1,400 where a slow leader meets the start, or leaders die in their turns; `bench-region` and `bench-ordinary-day`, which have not been run; anything among more than 40 validators; and a liar who floods a victim's inbox while it withholds its own window, which can make it trail for 2 s.

## Details of the design as built

A block is **late** at a validator if it is notarized while that validator is far from done with it. This counts if its own inbox or workers explain it. On a line that is not congested, so do lossy links, or the late blocks of several leaders. Whoever a certificate waits for is never late.
