# 104. Blocks that get their last votes together can lack a one-round certificate

**Open.** A fresh seed of the simulator found it: 2700463, on `17c577e`.

**How it showed.** Honest validators with 82% voted for the block of slot 1061, just after a heal. It became final, but nobody ever had its one-round certificate. That breaks promise 5.

**The cause.** A validator with 26% had restarted, and had to fetch a long stretch that was not final. Meanwhile the others, with the liar, notarized 30 slots in a quarter of a second.
It then voted for all of those at once. Each slot's votes are checked apart, and the checks end in any order. Later slots, such as 1088, were final first.
Votes are [kept for sixteen slots](../docs/voting.md#what-is-kept) below the highest final one, so those of slot 1061 were dropped, though all had arrived. Sixteen slots are usually 6 s, but here they passed at once.

**No fix was tried.** Keeping the votes of a slot while they are being checked would mend this seed, but not one in which they arrive a moment later. Keeping them for a time as well would, and needs a new bound on memory.
The block is final all the same, and its receipts are as good.

**The test.** `blocks_that_get_their_last_votes_together_are_all_final_in_one_round`, among [Votor's](../crates/votor/tests/rules/finality.rs), ends the checks of 24 slots in reverse. It is expected to fail.
