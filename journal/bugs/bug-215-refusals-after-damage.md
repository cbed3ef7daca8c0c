# 215. One damaged stretch of the log caused hundreds of refusals

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** With 512 KiB of its log zeroed, a healthy validator refused a sound receipt 382 times.

**Cause.** The rebuilding of the id index stopped at the first damaged block, and told nobody. Only a search that failed had that one block fetched again.

**The fix.** The rebuilding names up to eight damaged blocks at a time, and the validator has them mended unasked.

**Tests.** `a_rebuilding_names_a_stretch_of_damaged_blocks_several_at_a_time_though_nobody_searches` covers the store. No test in CI covers the validator's call, which takes a real checkpoint.

**What it cost.** While a block cannot be mended, it is asked for twice a second.

**With `heights` lost too,** each block was named only by its child, so they were mended one at a time, which took 55 s. We guessed that the archivist's idle tick set the pace, and looked every 5 ms instead. It still took 44 s.
A validator has those headers in its own shares, and now names the blocks from there. They stay in memory, for a row that only failed to be read must not be written over. A follower has no shares, and still goes from child to parent, but unasked.
Test: `a_stretch_that_has_lost_its_rows_too_is_named_several_blocks_at_a_time`.

**Found later,** by a model that tested this fix and wrote none of it. If nobody could mend the block, the refusals never ended, even for a transfer that had only just expired. Any gap in the index failed a search, and the rebuilding stopped at that block.
Our first try only passed over the gaps outside a transfer's life, which left all blocks below the lost one unindexed. The index now keeps the damaged stretches by their heights and fills all else, and only a gap within a transfer's life fails its search.
Tests: `the_sound_blocks_below_a_lost_one_are_indexed_again` and `a_lost_block_fails_no_search_…`.

**A race in the fix.** A block that was mended just after the rebuilding had read it was still named as damaged, and the rebuilding then stood still. The test of stretches hung in 2 of 24 runs; we first blamed the attempt above. The rebuilding now looks again if any block was mended meanwhile.

**Found after that,** by another such model. A lost block held the archivist's only place for mending, and one line whose block was lost had a stream's sound lines rejected. There are now 24 places, and each line has its own outcome. Tests: `a_damaged_block_that_is_lost_…` and `a_line_whose_block_is_lost_…`.
