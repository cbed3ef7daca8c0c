# 220. The scrub fell behind, and never read whole blocks

**Found** on `3bd97c64` by a model that read our known limits, and wrote none of the code.

**How it showed.** By arithmetic, 2 MB/s never ends a round at over 7% of the stake under full load. On real processes, a block that rotted in the log of a validator or a follower stayed so until a client asked for it.

**Cause.** A fixed rate, and no scrub of the log.

**The fix.** Both kinds of node read their log's blocks from the device in turn, and have damaged ones fetched again. Each scrub hurries so as to end a round in a week, up to 64 MB/s.

**Tests.** `a_whole_block_that_rots_is_mended_though_nobody_asks_for_it` and `a_scrub_overtakes_a_chain_of_full_blocks`. The second tests the pace by itself, for no test can hold the terabytes that show it.

**What it cost.** Ten small reads a second, or 2 MB/s, on a young chain. After a year of full blocks, one who keeps them all reads 64 MB/s, and a round takes two months. The scrub of shares still pauses while the validator is swamped.

**Still open.** All drop the same blocks first, for a log gives room back only from its front. We did not try to have a few keep each volume longer. With the same room that saves some old blocks at the price of as many newer copies, and once the history outgrows the disks that are left, no order saves all.
`disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block` is expected to fail.
