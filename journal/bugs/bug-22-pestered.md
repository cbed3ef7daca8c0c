# 22. Liars' questions buried honest votes

**Found** on `136a673` by an independent reader of our own notes and failing seeds.

**How it showed.** Liars with 19% asked and pinged everyone as often as they were answered (`pester`), on machines that drop what they cannot carry. Honest leaders were skipped in 39% of their slots.

**Cause.** The budget counted answers and not their datagrams, and it was for each key, so many keys had many times as much. Answers leave beside the pace, so they overran the machine, which dropped votes with them.

**The fix.** [Answers and pongs](../../crates/validator/src/replies.rs) are counted in datagrams. Each of the two has an eighth of the pace for all peers together, at which they [take turns by stake](bug-20-drained-share.md).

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

## An equal share

Turns gave liars all that the honest left unused, which is a quarter of the pace. So now no peer gets more than an equal share for long, though it may draw 16 s of that ahead. What it asks beyond is dropped.
The test is `one_who_asks_without_pause_gets_an_equal_share_and_one_who_seldom_does_a_burst`.

Among 40, with a pace and machines of 1,333, the p99 of twelve seeds went from 4.1 to 18.9 s down to 3.2 to 9.1 s, and the honest leaders skipped in all of them from 64 to 12. In one run of the table's forecast it did nothing: 2,799 ms before, and 2,960 after.

**What it cost.** Among 1,200 a peer has 80 datagrams of answers at once from each validator, and then five a second. One who catches up spreads its questions by stake, so the largest validators may leave some unanswered. That was not run at size.

**Attacked.** The equal share hid a fault that had come with [the fix for bug 23](bug-23-split-vote.md). A leader asked all whose word it lacked every 140 ms, for each open slot, and those questions go ahead of its own pieces.
They lengthened the very queue that its seal was waiting in. Now it asks all once, and then only three at a time until 40% have spoken. The test is `a_leader_that_few_have_answered_…`.
A leader whose seal and first question are both lost to most now spreads the seal more slowly. These are forecasts among those 40, and none was run among 1,200 or on real processes.

| median p99, and honest leaders skipped in all | before bug 23's fix | with it and the equal share | now |
|---|---|---|---|
| twelve seeds | 3.5 s, 9 | 4.2 s, 12 | 2.9 s, 7 |
| the same with five collectors | 9.5 s, 57 | 13.0 s, 109 | 8.5 s, 95 |
| six seeds in which the liars hold 28 of the 40 keys | 6.0 s, 23 | 8.9 s, 99 | 12.4 s, 101 |

**The last row was still worse than before,** and thousands of transfers went unanswered there. [The cause and the fix are below](#liars-with-most-of-the-keys).
The share is a ceiling for each key, so many keys do get more replies than one of the same stake, though never more than turns by stake gave them. A ceiling by stake would leave a small honest validator without its pongs.

## What stays open

Where a machine carries no more than the pace, liars still slow the chain, and the p99 misses its 2,000 ms. Since [repeats are spaced out](bug-24-stall-feeds-itself.md#crowded-machines) it is a little shorter, and still misses. These forecasts among those 40 tell the causes apart. They are from before the equal share, and before the changes for bugs 23 and 24.

| | p99 over ten seeds |
|---|---|
| as it was | 2.0 to 8.7 s |
| replies counted against the pace | 2.2 to 7.5 s |
| all messages for one peer counted against it | 1.8 to 5.6 s |
| liars' questions ignored altogether, which only a simulator can do | 1.8 to 3.9 s; over 2 s in 17 of 24 seeds |
| liars who ask nothing, but withhold blocks, pieces and votes | 2.0 to 8.9 s |
| machines without a limit | 0.9 to 1.2 s |

So counting replies gains little, and was not kept. And no rule on replies can end it. The liars' questions overrun their own machines, so their votes and pieces come late. Every honest vote is then needed,
and those machines have no room for the asks and the second round that follow. Their queues hold 1.5 s and know no priorities.
Liars who hold most of the *keys* also have most of the equal shares.

### Liars with most of the keys

With the 19% in 28 of the 40 keys, a few honest machines carry most of the relaying, and half the seeds left transfers unanswered even before. [The fix for bug 23](bug-23-split-vote.md) gave them two more things to send:

- The leader sends its sum of words to all, even where every word has gone to all.
- Words that are 260 ms late are asked for every 140 ms, of up to 32 peers. Where words go to all, everyone asks. Words that wait in a queue look lost, so this is a recovery that adds load.

Either is enough to keep the chain from recovering, which is why switching off one at a time showed nothing. These are seeds 1 to 12 of the test's scenario, each with 3,000 transfers, from one build with switches.
The six seeds in the table further up were set up separately, and their figures differ.

| | median p99 of those answered | honest leaders skipped | unanswered | seeds with any unanswered |
|---|---|---|---|---|
| before the fix for bug 23 (585631d) | 7.5 s | 130 | 4,387 | 6 |
| with it | 13.0 s | 209 | 13,794 | 12 |
| nine other changes since then switched off together | 8.7 s | 209 | 15,643 | 12 |
| a vote after 320 ms, once an honest witness has spoken | 16.4 s | 182 | 8,323 | 9 |
| no sum | 9.7 s | 207 | 12,236 | 11 |
| no asking | 15.9 s | 183 | 8,781 | 9 |
| **no sum, and no asking** | 7.4 s | 91 | 1,996 | 3 |
| the sum is not sent, and each asks three at a time | 11.7 s | 134 | 3,296 | 4 |
| the sum is not sent, and each asks as now once, then three at a time | 11.0 s | 193 | 6,206 | 9 |

The nine are the equal share, the relays' shared pace, relaying nothing for a lost slot, the forwarder's resending, the two rules for skipping ahead, the growth of timeouts, the ceiling, and the larger share for catching up.

The last two rows were tries that failed. The better one only gets back to where it was, and both give something up. The leader's sum is what serves peers whose `vote_collectors` differs from its own.
And one who asks three at a time finds a lost word more slowly, while every word may be needed. Neither cost was measured. A mend has to tell a queue from a loss before it asks.

**The fix** does so: [while pongs show a queue](bug-24-stall-feeds-itself.md#crowded-machines), the sum is kept for those who ask, and all asking is spaced out. No transfer is then unanswered in those twelve seeds, which is better than before the fix for bug 23.
The test is `liars_with_most_of_the_keys_leave_no_transfer_unanswered_on_such_machines`. Without the fix its first seed left 814 unanswered.
