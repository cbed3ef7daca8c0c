# 403. An anchor that was restored twice vouched again

**Found** by a model that tested the core, and wrote none of it.

**How it showed.** Three of four validators had a backup of data and anchor copied back. They noticed, and waited. After the very same restore once more, they resumed with no `confirm`, and finalized another block at a final height.

**The cause.** The belied start wrote its mark again, flagged as left behind, and the tally followed it. The tally knew a mark only by its end, so that name then vouched for the same mark without the flag.

**The fix** is [a tally with one invariant](../the-anchors-tally.md). It knows a mark by a checksum of all of it, and a start records its verdict there.

**The tests.** `an_anchor_that_is_restored_again_after_a_start_still_vouches_for_nothing`, and the search in `crates/store/src/anchor/tally/tests.rs`.

**The cost** is on that page.
