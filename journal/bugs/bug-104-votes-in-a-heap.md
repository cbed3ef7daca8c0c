# 104. Blocks that get their last votes together could lack a one-round certificate

**Fixed, [but for votes that are over 64 slots late](#what-stays-open).** A fresh seed of the simulator found it: 2700463, on `17c577e`.

**How it showed.** Honest validators with 82% voted for the block of slot 1061, just after a heal. It became final, but nobody ever had its one-round certificate. That breaks promise 5.

**The cause.** A validator with 26% had restarted, and had to fetch a long stretch that was not final. Meanwhile the others, with the liar, notarized 30 slots in a quarter of a second.
It then voted for all of those at once. Each slot's votes are checked apart, and the checks end in any order. Later slots, such as 1088, were final first.
Votes were kept for sixteen slots below the highest final one, so those of slot 1061 were dropped. Sixteen slots are usually 6 s, but here they passed at once.

**A first fix failed.** It kept a slot while its votes were being checked. The seed still failed, at another validator. Such a rule cannot help where a later block's certificate comes before the votes.

**The fix.** If finality leaves a notarized block behind without a one-round certificate, [the pool](../../crates/votor/src/pool.rs) goes on counting its notar votes. It stops when the certificate forms, or [the slot is 64 behind the ready window](../../docs/design/voting.md#what-is-kept).
That is the bound which already holds while nothing is final. The slots in which a validator may vote are the same as before. It remembers 68 committed blocks whose certificates may be bettered, where it was 32.
The seed passes. The fix of [bug 106](bug-106-questions-after-a-stretch.md) shifts it, and makes it pass too, so it was also run with the pool's change alone.

**The cost.** While blocks are final only in two rounds, a validator keeps the votes of 64 slots, where it was 17. With 22% down that took 2 MB more among 16 real validators, and in forecasts 6.6 MB among 300 and 13 MB among 600.
So it should be about 27 MB at 1,200, and a forecast of that case needs about 25 GB more. Datagrams and the p99 did not rise.

**The tests.** Among [Votor's](../../crates/votor/tests/rules/finality.rs), `blocks_that_get_their_last_votes_together_are_all_final_in_one_round` ends the checks of 24 and of 60 slots in reverse.
In `last_votes_that_a_later_certificate_overtakes_still_count` the votes come after the last block is final. Both fail without the fix. `last_votes_that_never_come_are_awaited_for_only_so_long` checks the bound.

**Attacked.** An independent tester found no conflict, and flat memory. With 24% of the stake 4 s late, on real processes, 12 blocks lacked their one-round certificate before the fix, and none after.
A comment that the tester found stale led to a bug of the fix: the store looked only 16 blocks ahead for a better certificate when it made a lost row again. It now looks 68, and `so_is_a_row_whose_certificate_came_as_late_as_one_can` failed before.

## What stays open

Votes that arrive when their slot is over 64 behind the ready window are not counted. Their block is final all the same, and its receipts are as good. Any bound on memory leaves such a case.
`last_votes_count_though_the_chain_has_run_far_ahead_of_them` is expected to fail. That tester saw it for eight blocks in one of four real runs like `relapse`.
