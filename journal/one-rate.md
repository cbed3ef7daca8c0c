# One rate for the chain

**The problem.** The chain spent capacity that it had never shown. Validators that came back were served whatever "24,000 less the live block" left, about five times the live traffic, and that burst was then taken for the capacity. So most of the tail of a fifth's absence was its return.
And rules undid rules. A stall halved the limit down to 250, so transfers expired, so urgency overrode the limit, so a flood could lift it.

[The second attempt](#the-second-attempt) is in the validator. Of the first, which is told here first, only the share and the rarer gauges are. Its ramp, the cuts for loss and the cadence are [a patch](patches/ramp-and-loss.patch), and "kept" means kept in that.
With it, `a_sudden_overload_costs_no_two_leaders_in_a_row` failed, and we ran out of time to find why.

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

## The second attempt

[The manual](../docs/design/flow.md#how-large-a-block-may-be) has the rules. The figures are forecasts, unless they say otherwise.

| gone | in its place |
|---|---|
| The slow start, its halving in each slot of a stall, the test of whether anyone opposes a stall, and that for blocks which may hold no transfers | The ramp: twice the largest of the last 12 final blocks |
| Sampling lives at leaders and at forwarders; the urgent limit, its fading, and its watch on the sizes of unfinished blocks; three kinds of suspension with their backoff | One sample of each final block, and a block of 2,000 until congestion costs a window |
| | One new rule, for accidents |

### Accidents

`forecast-accident` has 24 validators at four fifths of their limit, whose links all lose half for 0.8 s. Seeds 1 to 3:

| | p99 | seconds with a p99 over 1,400 | blocks throttled |
|---|---|---|---|
| before | 3,390; 2,336; 2,227 | 10; 7; 7 | 15; 12; 12 |
| with the rule, and 17 transfers to a piece of halves | **1,901; 1,405; 1,383** | 5; 2; 2 | 2; 2; 2 |
| that with twice the limit, which draws other leaders | 1,554; 1,582; 1,418 | 2; 2; 2 | 2; 2; 2 |

The rule and the count were not run apart. Together they took `bench-region`'s p99, while the region fails, from 3,423 to 1,601.

- **The assured block is measured, and no parameter.** A default near 24,000 would be no floor to trust on the thin lines that need no setting today, and a lower one would not help the main job. We did not run a fixed one. Liars can pull the mean down by their share of the last blocks, which only makes an accident cost a little more.
- **It takes eight blocks to assure anything.** With three, one seed of `a_sudden_overload_…` lost slots of four leaders in a row. A first block of 1,100 is at the very edge there with or without the rule, so that was partly chance.
- **The price is a real overload that begins gently.** Eight validators share 28 Mbit/s, and the load rises by a quarter every 3 s. One leader lost slots in 5 seeds of 12, against 1, and never two in a row. They carried 3% more.

### The ramp

Eight validators have a backlog from a partition.

| | life 13, on own lines of 10 Mbit/s: expired on seed 1 | life 150, on a shared 28 Mbit/s: seeds with two leaders skipped in a row |
|---|---|---|
| before | 6,683 | 0 of 12 |
| a ramp from 2,000 with credit, which the congestion window overrules | 9,537 | |
| 2,000 pass the window after every outage | **0** | 3 of 12 |
| the same, until datagrams are lost, and only final blocks count | 0 | 1 of 4 |
| the same with 1,000 | 4,481 | 1 of 4 |
| only short lives pass it and get credit, but every ramp begins at 2,000 | 0 | 1 of 8 |
| **and other ramps begin at 250** (kept) | 0 | 1 of 12 |

The last two rows of the right column also have a leader that serves its backlog oldest first. We had hoped to do without lives altogether. But a backlog that can wait should not risk a window, and one that cannot should.
Halving at each window that is lost in a stall changed nothing in the seed that we tried it on.

### The share

Half signatures took a quarter off what a server relays, so a sixth of the budget now makes as many bytes in all as a twelfth did before.

| | a twelfth | a sixth |
|---|---|---|
| `forecast-long-absence`: the last has caught up | not in 47 s | **20.8 s** |
| 36 validators, twelve to a machine, a fifth away for 12 s: the last has caught up; the p99 | 2.9 s; 1,427 | 2.5 s; 1,433 |

Each is one seed. A return among 1,200 has not been run with it.

### The default limit stays

Sixteen validators take 48,000 a second. A fifth is down, and 19% give their blocks to a few at the last moment. Seeds 1 and 2, and the limit changes who leads:

| limit | p99 | carried a second | the slowest certificate |
|---|---|---|---|
| 24,000 | 6,351; 2,340 | 40,348; 49,516 | 1,884; 1,050 |
| 48,000 | 4,251; 4,397 | 47,984; 48,483 | **2,018;** 1,919 |

Room clears a backlog, but a liar can use it too. A block that is fetched takes 160 bytes a transfer, however it was packed, and at 24,000 the worst slot already takes 1,992 ms. So any larger default breaks the promise of two seconds.
A chain that trusts its machines can choose one, and `fleet-steady-roomy` has 48,000. Fetching packed blocks would make room for it, and was not built.

### The three benchmarks

Each real run is one, on a crowded machine, so its times are provisional. They ran on earlier forms of the ramp, which is idle in them.

| | forecast | real | the aim |
|---|---|---|---|
| `bench-region`: the p99 as it fails, is dead and returns | 1,601; 1,097; 1,001 | 2,044; 1,059; 1,063 | 3,000; 1,200; 1,200 |
| `bench-ordinary-day`: the p99 | 911, before this work | **1,551,** in 52 s | 970 |
| `bench-overload`, with shorter steps: carried under 36,000 a second; the slowest outcome | its forecast has no shortage of cores | 13,225, where the best step had 14,228; 1,234 | 90%; 2,000 |

The ordinary day's seconds have a p99 of about 920, but for two of its six restarts, which cost two and four seconds of about 2,000. No block was throttled. We think that those validators were leading, or about to.
That overload's run ended before its clients' backlog did. A second had 10 s of overload, and an eighth of the machine's time stolen. It carried **87%** of its best, no outcome took over 1,482, and the p99 was under 1,000 as soon as the backlog had gone.

### What did not help

- **[Repair that follows the capacity](patches/repair-follows-capacity.patch).** After a block that overloaded the shared line, validators offered it three times its rate in repair, for three seconds. Holding each server to two blocks a slot changed little: 9 of 16 runs skipped slots, against 7. The askers' retries are the next suspect.
- **Twenty points of loss with no spare pieces, in place of ten,** changed nothing among 30 on machines of 6,500 datagrams a second, on one seed. A third of the slots are skipped there, as before.
- The other rows under "Under overload" in the known issues were not tried.

## Details of the design as built

**For 12 blocks after a stall or a restart** [the ramp](../crates/validator/src/flow/ramp.rs) has 250 in place of 24,000. If it was no overload, and most transfers have under 24 blocks to live, 2,000 pass both it and the window, and forwarders get credit for a whole block. A window that is lost to congestion ends that.
