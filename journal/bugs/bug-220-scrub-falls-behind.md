# 220. The scrub fell behind, and never read whole blocks

**Found** on `3bd97c64` by a model that read our known limits, and wrote none of the code.

**How it showed.** By arithmetic, 2 MB/s never ends a round at over 7% of the stake under full load. On real processes, a block that rotted in the log of a validator or a follower stayed so until a client asked for it.

**Cause.** A fixed rate, and no scrub of the log.

**The fix.** Both kinds of node read their log's blocks from the device in turn, and have damaged ones fetched again. Each scrub hurries so as to end a round in a week, up to 64 MB/s.

**Tests.** `a_whole_block_that_rots_is_mended_though_nobody_asks_for_it` and `a_scrub_overtakes_a_chain_of_full_blocks`. The second tests the pace by itself, for no test can hold the terabytes that show it.

**What it cost.** Ten small reads a second, or 2 MB/s, on a young chain. After a year of full blocks, one who keeps them all reads 64 MB/s, and a round takes two months. The scrub of shares still pauses while the validator is swamped.

**All dropped the same blocks first,** for a log gives room back only from its front. Now [each validator keeps a different sample](../sampling-old-blocks.md) of what it drops.
`disks_that_each_hold_a_part_of_the_history_bring_all_back_…` empties 14 disks of 21 at once, and loses nothing.

**What cannot be mended.** Blocks are lost if the disks that are left have no room for them. In `disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block` one disk is left, with room for half of the history, and a second is too short to copy the rest.
It is expected to fail. Between that case and ample room, the samples overlap, so some blocks can be lost that would just have fitted. Only knowing which disks will fail could prevent that.
