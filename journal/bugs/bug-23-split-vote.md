# 23. A split vote outlasted the heal

**Found** on `136a673` by an independent attacker of stalls; and by the first check of the promises.

**How it showed.** A fifth of the stake is down. A lying leader signs two blocks while the rest are parted for two seconds, and gives one to each side. After the heal nothing was final again until 80% of the stake voted.

**The cause.** A validator voted for a block that was *credible*: it had the word of 40% of the witnesses, and no other seal had come in 320 ms. A wait shows nothing across a partition, and 21% honest with 19% lying are 40% on each side.
Among over 320 that rule could not simply go. The witnesses were a drawn panel, and with two fifths away too few of its seats spoke to decide a block.

**The fix.** A split cannot be mended, so it is prevented. [Everyone is a witness](../../docs/design/witnesses.md), and a block needs the words of 60%. Words are signed, so that collectors can sum them. The panel and the credible rule are gone.

- Words that are lost are asked for, since every one may be needed. The leader always collects.
- A witness that restarted in the chain's first window could speak twice. It now logs that it has begun that window.
- A side with 41% whose liars keep their words back now skips for as long as a partition lasts. So that the other side need not fetch all those certificates before it votes, a long run of skips makes the next window ready for timeouts. [That is model-checked](../../spec/README.md#long-runs-of-skips).
- The oracle fails any split outside a schism, and any second word.

**The tests.** `a_partition_lets_no_leader_halt_the_chain`, `nor_when_words_are_summed_by_collectors`, `a_partition_lets_no_leader_halt_a_chain_of_four_hundred`, `nor_does_one_that_restarts_in_the_first_window`, and those in `witnesses/tests.rs`.
The first two fail if 40% decides, the fourth if the first window is not logged, and the test of long runs in `votor/tests/rules/ahead.rs` without that rule.

**The reproductions, rerun.**

| | before | after |
|---|---|---|
| [`forecast-split`](../../scenarios/forecast-split.toml), seeds 1 to 12: a committee of 400, of which three large validators run | 6 halt for good | none; every slot is certified within 1,026 ms |
| `promises/run split`, on real processes | 34.5 s with nothing final | 2.1 s at most, and every slot certified within 0.94 s |
| `collectors-and-liars`, on 30 real processes with 6 collectors | not rerun | passes; none unanswered, every slot certified within 729 ms |

In `split`, B5 is still broken to the letter: one slot had its outcome after 2.18 s. The liar led two windows in a row, which is [a limit of the protocol](../../README.md#limits).
Of 1,710 simulated seeds none failed.

## The cost

Each validator signs once more in each slot. In a large committee it also checks one sum, and a collector makes one. `Witnessed` is 96 bytes longer, and `Words` is a new message.

**Nothing makes up for a word.** With two fifths away, a witness that is slow, or sits out a window after a restart, now costs slots where the credible rule did not. Of 100 seeds with slow disks, 2 print the known miss, where 1 did.
A restart in the chain's first window costs that window.
In a small committee on machines at their limit, the leader's sum and the asking for words [made an overload worse](bug-22-pestered.md#liars-with-most-of-the-keys), until both gave way to queues.

Forecasts of `forecast-shared-steady`, one run each, at 48,000 a second. In none was a transfer unanswered, or an honest leader skipped.

| | p50 / p99, ms | datagrams a transfer | slowest slot, ms |
|---|---|---|---|
| 1,200, seed 77 | 573 / 853 | 0.134 | 494 |
| seed 78 | 614 / 891 | 0.137 | 529 |
| seed 79 | 593 / 876 | 0.139 | 509 |
| 1,200, with 19% `perjure` | 673 / 1,159 | 0.139 | 890 |
| 400, with 19% `withhold-votes` and 20% crashed | 1,034 / 1,863 | 0.148 | 950 |
| the same, before | 1,263 / 2,070 | 0.165 | 1,046 |

Those ran before collectors tried words as they come, which costs a collector among 1,200 up to 15 more pairings a slot. Among 400 at full load that moved the median from 572 to 573 ms, and not the p99. `perjure` then struck a window's first slot.
On `014f945`, seeds 77 and 78 among 1,200 gave 572 / 851 and 614 / 892, and met all their limits.

## Badly signed words

**How it showed.** Whoever attacked the fix found that bad words could cost an honest leader its window. When 19% of 1,200 begin to sign badly in one slot, every collector had to find them before anyone voted. That is 0.9 s of a processor, and a block may be 480 ms late.
Forecasts with a fifth down as well, at 50 transfers a second:

| workers | search begins at 60% | at the first bad 48 |
|---|---|---|
| 1,200 with two, seed 2 | certified after 1,002 ms | 886 ms |
| the same, each up to twice as slow | the window is lost | 1,177 ms |
| 100 with two, 12 times as slow, seeds 4 and 5 | both lose the window | one does |
| 150, 8 times as slow, seeds 1 to 3 | two lose it with two workers. With four, every slot is certified within 942 ms | not run |

So the earlier search gave about 0.1 s, and mended it only in part. Only collectors ban, and all 48 seats change in 77 s, so liars can strike again that soon.

**The fix** does not wait for the search. A word that comes from its witness needs no signature, so the leader [calls on all to speak up](../../docs/design/witnesses.md#how-attestations-travel), and that slot goes as in a small committee. No witness says anything that it had not said.

**The tests.** `badly_signed_words_cost_no_honest_leader_its_window_on_two_workers` was expected to fail, and now passes on all its 24 seeds. `perjure` also calls in its own slots now. The call and the answer have unit tests.

**Rerun,** among 1,200 on five continents with a fifth down, two workers each up to twice as slow, seed 2: the slowest slot was certified after 874 ms, and after 970 on `26fd262`. Neither lost a window. Full load with a fifth down was not run.

**The cost.** `SpeakUp` is a new message. In a slot that needs it, each of 1,200 sends and receives about 0.4 MB more. A lying leader can call in each of its slots, and those whose sum takes over 260 ms then answer.

**Attacked.** Run: bad words, as above, and the five planted bugs of the witnesses, which the validator's unit tests all catch. `two-fifths-decide` and `witness-speaks-again` also fail their aimed simulated tests. Two checks had become looser, and are mended: the oracle excused a restored disk for losing only its record of the first window,
even if it resumed far beyond that; and the test of a split no longer required evidence during the stall. Only read, with no fault found: the domains of words and votes, replayed and forged sums, signatures that cancel, who is banned, the followed rule,
fences, mixed `vote_collectors`, and long runs of skips, whose model has skip certificates only.

## A certificate that rots

**How it showed.** By reading, and then in the store's tests: with one bit flipped in a synced certificate, the log came back without it and still had its fence. A witness's reach rests on its certificates,
so one that resumed from there could speak again where it had spoken. The second word itself was not run, for the simulator's disks hold whole records.

**The cause.** The store took certificates for facts that peers can give again, and passed over a damaged one.

**The fix.** They are pledges, so damage to one costs the fence. Damage does not show before a fence, nor in a tail that was left unjudged, so those that still matter are written again after either.

**The tests.** `nor_does_one_lose_a_certificate`, `not_even_one_that_led_to_a_fence` and `nor_does_damage_to_its_last_certificate`. Each was seen to fail.

**The cost.** A flipped bit in a certificate since the checkpoint now makes a validator wait for a fence, as one in a vote or in any frame's head did.

**Attacked.** Two holes had been found by reading. Both were real: one flipped bit still lost a certificate in silence if a crash had come between a fence and the copies, or if an earlier release had written it.
A start now writes the copies again if any is missing, and only then. `nor_either_if_a_crash_came_just_after_the_fence` and `nor_a_certificate_that_an_earlier_release_wrote_as_no_pledge` failed before.
One that has rotted before the upgrade is still passed over, but it bounded only that release's words, which were not signed. The fix had also missed [a leader's claim, and damage between that crash and the next start](bug-57-claim-before-a-fence.md).
