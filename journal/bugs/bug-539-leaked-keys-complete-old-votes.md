# 539. A few leaked keys can complete the honest votes for a skipped block

**Found** by a model that tested the validator's door, and wrote none of it.

**How it shows.** A block gets honest notar votes, and is skipped all the same. Later, keys that have left add theirs, and the sum is a one-round certificate. The block must be one that a leader really proposed, but a Byzantine leader can arrange that, and put a payment in it that it then leaves unfunded.

**The cause.** We called a committee retired once hostile keys could hold 60% of it, for then they can certify anything by themselves. That reasoning forgot the honest votes that are on record. Alpenglow is safe only while under 20% is hostile, and each key that leaves adds to the liars' fifth.
0.3.0 passed such a receipt offline too. But online it put every block of a replaced committee to its other nodes, so there this was a regression.

**The fix.** Any change of a key or a stake retires the committee, under every protocol. [The design](../retiring-every-committee.md) has the options, and what it costs.

**The tests.** `one_leaked_key_cannot_make_the_honest_votes_for_a_skipped_block_a_proof` was an expected failure. `small_changes.rs` has the client and the follower, `a_certificate_that_one_leaver_may_have_completed_…` the door, and `a_receipt_that_one_leaver_of_five_has_completed_…` real processes.
