# 215. One damaged stretch of the log caused hundreds of refusals

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** With 512 KiB of its log zeroed, a healthy validator refused a sound receipt 382 times.

**Cause.** The rebuilding of the id index stopped at the first damaged block, and told nobody. Only a search that failed had that one block fetched again.

**The fix.** The rebuilding names up to eight damaged blocks at a time, and the validator has them mended unasked.

**Tests.** `a_rebuilding_names_a_stretch_of_damaged_blocks_several_at_a_time_though_nobody_searches` covers the store. No test in CI covers the validator's call, which takes a real checkpoint.

**What it cost.** Up to seven more reads at each damaged block. While a block cannot be mended, the core is told of it 200 times a second.

**What is left.** Searches are refused until the stretch is mended, whatever their `expires`. A follower still mends one block for each search that it refuses.

**Still open.** With `heights` lost too, each block is named only by its child, so they are mended one at a time. That needs no client now, but took 55 s. We guessed that the archivist's idle tick set the pace, and looked every 5 ms instead. It still took 44 s, and the rest was not traced.
Fetching the stretch's headers from a peer in one go is the fix to try. `a_stretch_that_has_lost_its_rows_too_is_named_several_blocks_at_a_time` is expected to fail.

**Found later, and open,** by a model that tested this fix and wrote none of it. If nobody can mend the block, the refusals never end, even for a transfer that has only just expired. Any gap in the index fails a search, and the rebuilding stops at that block.
We tried passing over the gaps outside a transfer's life. That showed that the rebuilding names the damage before it adopts the sound blocks above it. The change was not finished, and is left out.
`the_sound_blocks_below_a_lost_one_are_indexed_again` is expected to fail. No test covers the refused expiries.

**A race in the fix.** A block that was mended just after the rebuilding had read it was still named as damaged, and the rebuilding then stood still. The test of stretches hung in 2 of 24 runs; we first blamed the attempt above. The rebuilding now looks again if any block was mended meanwhile.
