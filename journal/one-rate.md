# One rate for the chain

**The problem.** The chain spent capacity that it had never shown. Validators that came back were served whatever "24,000 less the live block" left, about five times the live traffic, and that burst was then taken for the capacity. So most of the tail of a fifth's absence was its return.
And rules undid rules. A stall halved the limit down to 250, so transfers expired, so urgency overrode the limit, so a flood could lift it.

**Only the share and the rarer gauges are in the validator.** The ramp, the cuts for loss and the cadence are [a patch](patches/ramp-and-loss.patch), and "kept" below means kept in it.
With it, `a_sudden_overload_costs_no_two_leaders_in_a_row` failed, with two in a row, though none in the first 16 s of any seed. We do not know which part is to blame, or whether the changes to forwarding that came just before are. It had passed with only a ramp and the share. The known issue of a flood after an outage did not show with it.
The patch's last change, a ramp that doubles, has not been run, and it has not been built on the routing around slow validators.

All figures are forecasts on five continents, in ms unless they say otherwise. They ran on a crowded machine, which changes no forecast but left time for few seeds.

## The rules

| gone | in its place |
|---|---|
| The slow start, its halving in a stall, and the test for a stall that anyone opposes | **The ramp.** For 4.4 s after a stall or a restart, a block holds at most twice the largest of the last eleven, or the assured block. |
| Urgency: sampling lives at leaders, forwarders and in final blocks; the urgent limit; its suspension, backoff and overflow | After a stall for lack of voters, forwarders get credit for one such block, and turn nobody away for as long. No limit is lifted. |
| A budget for old blocks that followed the room left, and the state of congestion | **The share.** It is a twelfth of the budget beside full blocks, and less beside smaller ones, down to a quarter of that in these runs. |

The congestion window and the measure of the workers stay as the circuit breaker, and overrule all of these.

| 60 validators, twelve to a machine, at 12,000/s; a fifth is away for 12 s | p50 | p99 | slowest outcome | the last has caught up |
|---|---|---|---|---|
| before, on seeds 1 and 2 | 655; 777 | 2,502; 2,998 | 1,143; 2,071 | 2,896; 2,732 |
| the share with the ramp, the cadence and the rule for dealing again, on seeds 1 to 4 | 613; 647; 624; 628 | **934; 1,852; 939; 949** | 590; 1,744; 681; 689 | 9,261 to 9,986 |

Nothing stalls there, so the ramp is idle. The share was not run alone here; among 132 its first sketch took the p99 from 1,675 to 3,047 down to 907 to 957.
The aim was 1,400, so seed 2 misses it.

**As it stands,** with the share beside half signatures and the routing around slow validators, seeds 1 and 2 have a p99 of 921 and 1,415. But the last has caught up only after 13,895, and on seed 2 not within the run's 18 s. We have not found what made that slower. So the least share was then doubled, to half of that beside full blocks, which [was still too little](bugs/bug-702-too-small-a-share-to-gain.md). It is now a twelfth at any load.

## Where it departs from [the sketch](patches/one-rate.patch)

- **The ramp follows only a stall or a restart.** The main job goes from nothing to 19,200 a block at once, and a standing ramp from 6,000 took that step's p99 from about 800 to over 1,490. So every chain would have had to assure its whole limit, which is no ramp.
- **So the assured block is a twelfth of `block_transfers`, and no parameter of its own.** The limit is the one number to choose, and no format changes.
- **It remembers eleven blocks that were not empty,** and not any four. One censor's window would have sent a full chain back to the assured block.
- **A small committee keeps its whole budget,** and a snapshot that of full blocks. The sketch took a small validator's return from 1.2 s to 14.

## What failed

- **A ramp after every overdue certificate.** Among 36 with liars who withhold, on seeds 1 to 3, it took the p99 from 1,931; 908; 5,073 to 1,556; 908; 5,471, and seed 2 above had 1,543. For that, any late leader could hold back a load that is rising.
- **An assured block of a quarter of the limit.** After a stall of 30 s on links of 10 Mbit/s, three seeds of four lost a window, and outcomes took 1,800. With a twelfth they take 721 to 805, and before they took 960 to 1,120. **The price of ending urgency is there:** of transfers that live for 13 blocks, 3,473 to 6,514 expire, where 3,192 to 4,325 did.
- **No credit for a backlog.** In `the_backlog_of_longer_stalls_in_a_row_does_not_expire`, 2,745 transfers expired.
- **Growth by half, with credit for only the assured block,** let some expire in that test too. The figures for thin links above are of that variant.
- **Credit for every backlog,** to spare the test for an outage. On links of 5 Mbit/s the forwards buried each leader in turn, and 14 in a row were skipped.
- **A ramp does not end a collapse.** Forty validators on recorded machines that are far too weak carried 4,569; 6,576; 3,671 of 12,000 before, and 3,958; 6,640; 3,722 after. Half the slots are skipped either way, which is [the slow leaders' doing](slow-validators.md).

## What loss adds

[The rented fleet](uneven-machines.md) received 0.202 datagrams for each final transfer, where a calm chain has 0.13. Its counters say where the 0.07 went. This is arithmetic on what was sent, which is 6% more than arrived.

| | a transfer | calm |
|---|---|---|
| pieces of blocks that closed and were skipped: 2.12 million transfers closed, and 1.82 became final | 0.019 | none |
| spare pieces, 346 slices that were dealt again, and blocks that never closed | 0.033 | none |
| votes, words, pings and asks: 1,030 a second for 700, and over fewer transfers | 0.034 | 0.015 |
| repair | 0.007 | none |
| the links' own probes | 0.005 | 0.003 |

So pieces are most of it. Asks were 1.4 a second at each validator, and votes went to all once in twelve seconds.

Each cut ran by itself among 30 validators, five to a machine that sends 8,500 datagrams a second, which is just too few for the 12,000/s that were offered. These are transfers a second, on seeds 1 to 6.

| | | mean |
|---|---|---|
| none | 8,779; 7,276; 7,646; 6,561; 8,051; 8,470 | 7,797 |
| **20 points of loss add no spare pieces in an overload** (kept) | 9,269; 9,327; 8,365; 7,378; 8,505; 9,244 | 8,681 |
| **the first relays speak for all only if most of them are silent** (kept) | 8,784; 8,873; 8,780; 6,888; 10,082; 8,628 | 8,673 |
| no slice is ever dealt again | 8,193; 8,201 | |
| a backlog's closing slices are not doubled | 7,349; 7,787; 6,538; 8,685, on seeds 3 to 6 | no gain |

The first then took any reported capacity for an overload. It now also asks that blocks be near that, so that an old hiccup takes no pieces from a light load.
**This is not levelling off.** A fifth of the slots are still skipped there. That machine's queue holds 235 ms, so blocks are held ever later for six seconds before anything is lost, and the window goes on growing. A signal of delay would see that, and was not built.

## A late first block

A first block cannot close until its parent is notarized. The next block made up for a quarter of a slot, and the rest was lost for good: the fleet's windows took 1,770 ms. Now each later block makes up for a quarter, so up to three quarters of a slot cost no capacity.

| ten validators at 92% of the limit; seeds 1 and 2 | between blocks, before | after | p99 before | after |
|---|---|---|---|---|
| 200 ms slots, syncs of 120 ms | 219; 220 | **204; 206** | 3,976; 3,729 | **1,001; 1,005** |
| 400 ms slots, syncs of 240 ms | 409; 409 | 401; 401 | 1,401; 1,347 | 1,357; 1,333 |

Where parents are on time, nothing gains. These are 40 validators at 12,000/s and 200 ms, on seeds 1 and 2, each change by itself.

| | p50 | p99 | datagrams a transfer |
|---|---|---|---|
| none | 418; 414 | 649; 640 | 0.194; 0.193 |
| later blocks make up the time, by 30% each or all at once | 418; 414 | 647; 640 | the same |
| a full block closes as soon as the cadence allows | 418; 414 | 649; 640 | the same |
| **no doubled slices while the block waits for its parent** (kept) | 419; 414 | 649; 640 | 0.192; 0.191 |
| only the slices of the last 35 ms are doubled, not 70 | 421; 417 | 649; 643 | 0.190; 0.189 |

**The wait itself remains.** The first block's slices already leave before the parent's certificate, the next leader is already a collector of its votes and words, and relays already serve it first. What is left is the wires: the seal, the words, their sum and the votes. A sum of words cannot stand in for the certificate, for a word is given without the block. A smaller last slice was not tried.

## A slot's fixed datagrams

Among 1,200 at 1,000/s, the mean validator receives 1,136 a second in a forecast, and real links add about 130 gauges of the MTU and their answers.

| pieces | votes | pings and pongs | words | certificates | heartbeats | sums of words |
|---|---|---|---|---|---|---|
| 352 | 241 | 212 | 133 | 111 | 44 | 41 |

**The idle validator's 0.11 cores have not come down to 0.07.** Each large part has a price.

| cut | datagrams a second | its price |
|---|---|---|
| 32 collectors, or 24, and not 48 | 109 or 168 fewer among 300, with a p99 of 792 or 801 for 809 | Fewer peers hold a validator's votes for its restart, and small regions more often have no collector. Not taken. |
| **gauges of the MTU a third as often in a large committee** (kept) | up to 88 fewer, by arithmetic | Among 1,200, a path that silently shrinks is found within 90 s, and not 30. |
| pings in turn at every second tick | 50 fewer, by arithmetic | One that nobody hears takes 15 s longer to say so. Not taken. |
| a quiet leader's slice every 140 ms, not 110 | 80 fewer, by arithmetic | It may lose two slices and not three. Not taken. |

Half the pings go to validators that are too far to be in any certificate, and so seem out of contact.
