# When a fifth dies at peak load

The aim among 1,200 at 48,000/s is a p99 of 1,400 ms, no running leader skipped, and all voting within 20 s of their return. **Among 150, a run of a minute would miss the first in 8 of 32 seeds,** in each of which a dying leader is in play. All figures are forecasts unless they say otherwise.

## The worst 1%

Among 150, with five to a machine of 60,000 datagrams a second, 60 clients, and a fifth away for 20 s, the p99 is 942 to 958 ms (seeds 201 to 203). In those seeds no leader dies just before or in its turn.
One does in 13 of 32 seeds (101 to 132). The chain then stops for a second or more, and that moment holds the whole of the worst 1%. In `forecast-return-storm` two leaders in a row die, and the p99 is 2,093 ms:

| ms | what a transfer waits for |
|---|---|
| 1,430 | the next block: about 1,010 until the first dead leader's window is skipped, and 420 for the pre-vote and the vote against the second |
| 600 to 730 | that block's finality. It is sent in a burst, and 60% of the stake is then all of three regions |
| up to 4 s | the backlog. Blocks of 24,000 clear only 4,800 a slot more than arrives, so a stop takes four times its length to make up |

A leader serves forwarders in equal turns. One that has taken over a dead validator's clients therefore drains last, and its clients wait up to 4.5 s. Forecasts move clients before the load begins, so they leave out the failover itself.

## The floor

A dead leader cannot be told from a slow one before `quiet` has passed. From the last block's close there are about 250 ms to our vote, 500 of timeout, and 150 for the skip certificate. The next block needs 450 or more to be final, and the oldest transfer was sent 60 before that close.
That is **1,410 ms** at best, 1,610 for the average death in the middle of a block, and about 400 more for a second dead leader. Only a shorter timeout lowers it, and that skips running leaders on slow machines.

The worst 1% of a minute is 600 ms of arrivals. Were the backlog cleared at once, the p99 would be 600 ms under those figures, so it is no floor for the p99 itself. The block limit is what keeps us from that.
With 24,000 a block, served in order from a full first block, the first 500 ms of arrivals wait 1,610 down to 1,110, the next 1,510 down to 1,010, and so on. The p99 is then about 1,310, or 1,710 after two dead leaders.
On main the same measure is 1,121 to 2,490 in those 13 seeds, with a median of 1,573. A higher limit was not tried, for the machines of the forecast already drop datagrams while they drain.

## What was tried

The measure is the p99 of a run of 42 s, taken as the 20,160th longest wait of a short one. Rows are among 20 or 30 validators, on seeds in which a leader dies, and each is against the same seeds without it.

| change | p99 | verdict |
|---|---|---|
| Forwarders leave an absent leader before the vote, and a failed window at their own vote | −5; with the next row +7 | No gain alone. The second part costs `equivocating` 3% |
| What is sent again leaves oldest first | +7, and the longest wait −150 | Left out |
| **The next leader begins while the skip certificate forms** | −85 and −93 | See below |
| A full block closes early while the chain is in arrears | −42; among 150, −20 | Blocks then took up to 510 ms to spread. Left out |
| Forwarders turn sooner from a leader with a queue | +1 | Left out |
| One turn in eight for the forwarder with the most waiting | −5 | Left out |

The first three are in [a patch](patches/begin-during-a-skip.patch). Among 150, on the 13 fresh seeds, it took the mean from 1,706 to 1,598, and `forecast-return-storm` from 2,093 to 1,841. It passed 4,000 fresh seeds.
**It is not in the validator,** for it takes `equivocating` from 1,169 to 1,307 ms on six seeds, and fails three tests:

- `leaders_do_not_give_up_their_windows_for_a_lag_that_only_their_blocks_can_end`, which passes if the leader does not begin early after an invalid block;
- `committing_a_long_stretch_costs_no_honest_leader_its_window`;
- `a_minute_after_more_load_than_the_links_carry_all_is_paid_and_waits_are_short_again`.

All three pass without the early beginning. We did not find why the last two fail. The next try should begin early only after a leader has gone quiet, on a chain that has just been final and is not congested.

**Not tried.** Relays go on sending to the dead. In the real run each sent 7.5 MB/s for 6.0, which is the room that a drain needs. That run's p99 was 1,200 to 1,500 in each second of the absence, with no dead leader in play and at 36,000/s.
Forecasts show under 1,000 there, and we cannot explain the difference.

## Catching up binds, and not the fence

The fence is eight or nine windows away, so at most 14.4 s. It runs while the validator catches up, which after 20 s away takes longer.
One that trailed by over 64 slots threw the live slices away, and had to fetch those blocks as well. It now keeps 128 slots, at up to twice the memory while it is behind.

| seed 201; 202; 203 | blocks fetched by each | the last has caught up, s | p99, ms |
|---|---|---|---|
| 64 slots | 51; 77; 53 | 15.5; **21.2**; 16.0 | 958; 944; 942 |
| 128 slots, with the patch | 50; 50; 50 | 15.0; 15.2; 14.8 | 957; 947; 942 |
| the same, and an eighth of the repair budget for bulk, not a twelfth (201) | 50 | 11.4 | 1,124 |

Forecasts have no handshakes, and remaking the links took 3 s among 400. So about 2 s of the 20 are left. All 30 voted again in every run, and no block was throttled.

A validator that catches up after its fence has not announced its return. If it leads within the next window or two, that window has been skipped already, and a real run's report counts it as a running leader's.
That may be how the returned leader of the real run lost its window. It delays no transfer, but by arithmetic it happens in up to three runs of ten.
