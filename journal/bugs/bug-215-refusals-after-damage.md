# 215. One damaged stretch of the log caused hundreds of refusals

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** With 512 KiB of its log zeroed, a healthy validator refused a sound receipt 382 times.

**Cause.** The rebuilding of the id index stopped at the first damaged block, and told nobody. Only a search that failed had that one block fetched again.

**The fix.** The rebuilding names up to eight damaged blocks at a time, and the validator has them mended unasked.
At first it looked only after each turn of its archivist. With `heights` lost too, blocks are named one at a time, and that took 55 s. It now looks every 5 ms while there is damage.

**Tests.** `a_rebuilding_names_a_stretch_of_damaged_blocks_several_at_a_time_though_nobody_searches` covers the store. No test in CI covers the validator's call, which takes a real checkpoint.

**What it cost.** Up to seven more reads at each damaged block. While a block cannot be mended, the core is told of it 200 times a second.

**What is left.** Searches are refused until the stretch is mended, whatever their `expires`. A follower still mends one block for each search that it refuses.
