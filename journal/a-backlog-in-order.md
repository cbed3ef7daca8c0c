# A backlog in order, and an overload that levels off

**The problem.** Among 1,200 the largest part of [each tail](where-the-time-goes.md#the-last-runs-among-1200) was being served out of order, with up to 511,000 `busy` answers. And four validators offered 450,000 a second carried half of their best ([bug 1047](bugs/bug-1047-an-overload-collapses.md)).

**The overload now levels off, and lost time turns few clients away. The order itself is no better:** the p99 of a backlog is still 1.2 to 1.6 times an orderly queue's.

Reports now have `p99_in_order_ms`: the p99 if the same receipts had gone to the transfers in the order in which they were offered.

## The overload

A refused line costs 2.5 µs. What hurt was all that was *not* refused:

1. **A full node checked whatever came until the next verdict,** after each pause of half a slot. And it seldom counted as full, for an eighth of its room is kept for light senders.
2. **It held seconds of work.** On short wires forwarders pause at a queue of half a slot, so the leader seldom reports the whole slot that means congestion. Each then took up to three full blocks.
3. **So clients raced what was only queued,** and each copy was checked, forwarded and answered again.

Once the machine is full, the API now asks it eight times a slot for a **ration**, which keeps two blocks' share waiting. It checks that many lines, and refuses the rest unchecked, until none has been refused for two slots. Single requests are always checked, and find the room that the ration leaves.

Real processes on 32 virtual cores of an EPYC, which the load generator shares, without LTO. The builds took turns, on seeds 1 to 3. The later one also had that day's other changes. Rates are thousands a second.

| | 0.4.0 | with rations |
|---|---|---|
| four validators, slots of 200 ms, blocks of 100,000: offered 220 for 8 s | 134; 221; 221 | 221; 221; 221 |
| then offered 450 for 12 s | 87; 174; 153 | **205; 207; 197** |
| unanswered 16 s later | 2,373,530; 5,610; 557,941 | **none** |
| mean wait at the forwarder, in ms | 1,564; 1,091; 1,487 | 459; 230; 306 |
| ten on three cores, as in `bench-overload-steep`: the better of 14 and 18 offered | 16.6; 15.8; 13.7 | 16.4; 12.6; 14.8 |
| then offered 66 for 18 s | 15.5; 12.5; 10.4 | 15.9; 11.8; 15.9 |
| that as a share | 93%; 79%; 76% | **97%; 94%; 108%** |

The four kept 89 to 94% of the 221, but their best was not searched for, and may be higher: 0.4.0 carried 212 of 300 offered. **So 300,000 was not shown on this machine.** The generator was 16 to 493 ms late in those runs, so their waits are void. The ten vary too much by seed for three runs to settle it, and their scenario was shortened and had no drain.

| tried on the four, once each, offered 450 for 14 s | carried |
|---|---|
| 0.4.0 | 107 |
| rations of all the room that the machine has | 115 |
| that, holding one share and a quarter of an equal share | 142 |
| that, with congestion from half a slot and an earlier pause | 178 |
| the third, with clients that race only after 9 s | 214 |

The last showed that racing was the cost. Clients were left as they are, for a till cannot tell a queue from a censor. Short rations keep waits under their patience instead.

**To stop reading was not built.** A line that is unread looks unanswered, and is raced. By our reckoning each transfer is then read three or four times, and a copy that is already paid costs a check and a receipt from the archive. `busy` is the cheaper answer, and it ends the race.

**After [the fix of the ration](bugs/bug-1240-one-client-uses-up-the-ration.md),** `bench-overload-steep` ran as written, with LTO, on a busy Xeon. It kept 85% of its best on seed 1 and 100% on seed 2. 0.4.0 kept 85% on seed 1, at the same time on other cores. So that scenario shows no gain. Four validators that were offered 450,000 for 10 s, on an idle EPYC, carried 251,000 to 264,000 in three runs, against 193,000 to 236,000 for 0.4.0.

## The backlog

Forecasts with roaming clients and blocks 80% full, as geometric means of six seeds' p99 in ms. `stall` and `loiter` have 60 validators and 6 clients, so that each home has eight equal shares, as among 1,200. One has a partition of 2 s, and the other 19% of loitering liars. `uneven` is the partition among 16, with homes of 7 to 40%. There was no placebo.

| | switches | `stall` | `loiter` | `uneven` |
|---|---|---|---|---|
| an orderly queue | | 2,779 | 2,284 | 2,907 |
| unchanged | | 4,065 | 3,259 | 3,828 |
| a forwarder sends its oldest first | `X_SORT=1` | 4,095 | 3,242 | 3,779 |
| nobody is told `busy`, as in all rows below | `X_USUAL=100 X_EQUAL=1000` | 3,963 | 2,990 | 3,689 |
| credit by the backlog | `X_CREDIT=1` | 4,099 | 3,157 | 3,843 |
| that, and clients never race | `X_PATIENT=20000` | 4,442 | | 4,551 |
| a leader serves each forwarder's oldest first | `X_SORT=1 X_AGE=1` | 3,940 | 3,024 | 3,777 |
| every second turn goes to the oldest of all | `X_SORT=1 X_AGE=2` | **3,345** | **2,665** | **3,476** |
| every turn does | `X_SORT=1 X_AGE=1000` | 3,258 | 2,649 | 3,378 |

The switches are in [a patch](patches/oldest-first.patch) for `0a9ba09e`. It takes ages from a table that only a forecast can have.

**We had guessed that `busy` was the disorder. Here it is a quarter of it at most.** The rest is that leaders serve forwarders in turn, so one with a short queue overtakes one with a long one. Racing helps: it gives the oldest a second queue.

**What shipped is arrears.** A forwarder counts the slots that the chain has lost, and each block makes up for an eighth of one. Until then a leader's queue turns nobody away. That ends as soon as the forwarder is full, or its oldest has waited over twice what was lost.

| | `busy` answers, unchanged; with arrears | p99; the worst seed's |
|---|---|---|
| `stall` | 7,546; 0 | 3,963; 4,685, against 4,458 |
| `loiter` | 13,215; 1,909 | 3,100; 5,918, against 6,669 |
| 50 real validators in the stall, three seeds | 7,000 to 9,000; under 1,000 | 5,093, 3,603 and 3,521, against 4,597, 3,821 and 3,538 |

So it saves work and not waiting, unless processors are as short as on the fleet, which has not been measured. **It applies only among more than 128,** and these rows were taken before that limit. In small committees it deepened the backlog of an overloaded line, even when it gave way at any sign of congestion: one seed of each of two tests then skipped 9.4% and 12.4% of its slots, against limits of 8 and 12.

A bound of some shares for each lost slot failed: a validator that a client has just turned to has no share yet, and still refused half as many.

**Serving the oldest of all did not ship.** Only a forwarder knows a transfer's age. Liars who claim the greatest would take half of every block, and so would a flood from many senders at one honest forwarder. Today either gets one forwarder's turns. That is what stands in the way, and `nobody_waits_much_longer_than_the_backlog_is_deep` is expected to fail. A double turn for those who are behind would bound the harm, and has not been tried.

**Liars** can keep arrears up with empty windows. A forwarder then holds up to three full blocks, for up to 11 s, before it refuses as before. They could already do so for a while by reporting no queue.
