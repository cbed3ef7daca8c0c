# 22. Liars' questions buried honest votes

**How it showed.** Liars with 19% asked and pinged everyone as often as they were answered (`pester`), on machines that drop what they cannot carry. Honest leaders were skipped in 39% of their slots.

**Cause.** The budget counted answers and not their datagrams, and it was for each key, so many keys had many times as much. Answers leave beside the pace, so they overran the machine, which dropped votes with them.

**The fix.** [Answers and pongs](../crates/validator/src/replies.rs) are counted in datagrams. Each of the two has an eighth of the pace for all peers together, at which they [take turns by stake](bug-20-drained-share.md).

**Test.** `liars_cause_only_a_part_of_the_pace_in_replies_and_others_are_still_answered`.

| `pester --machine-datagrams-per-s 4000` | before | now |
|---|---|---|
| honest slots skipped | 39.1% | none |
| slowest certificate | 2,128 ms | 1,114 ms |
| slowest outcome | 11,389 ms | 2,916 ms |
| p99 | 32,600 ms | 2,968 ms |

**What it cost.** At the default pace a validator sends at most 5,000 datagrams of answers a second, and as many pongs and refusals. When all of 1,200 ask at once, some wait up to 400 ms, or must ask again.

**Attacked.** The test passed with answers counted as one datagram each: its validator held most of the stake, and so had a pace that the liars could not reach. It now has the default pace, and fails so.
The new limits made no stall among the honest worse. With `forecast-shared-heal` at a quarter of its validators, load, pace and machines, the slowest outcome took 555 ms, against 559 before.
Before the turns were mended, in `forecast-crowded-stall` it took 1,704 ms, against 4,422. Each is one run, and none was among 1,200.

## What stays open

Where a machine carries no more than the pace, liars still slow the chain: the p99 above misses its 2,000 ms. Among 40, with a pace and machines of 1,333, it is 5,528 ms and two honest leaders were skipped, where 1,437 transfers went unanswered before.
The replies are still sent beside the pace, and counting them against it has not been tried. The liars' own machines are overrun too, with their votes, and the two causes have not been told apart.
