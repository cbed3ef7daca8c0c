# 325. A follower lost its earlier statements after a second snapshot

**How it showed.** Damaged checkpoints made a follower begin again at a later snapshot. An index that was made after that began there too, and its earlier blocks came only from its sources. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** Only the index knew where statements began, though it may be removed. And nothing read the blocks that a leap leaves in a follower's log.

**The fix.** An empty, synced file, `began-at-HEIGHT`, keeps the height outside the index. It has no bytes to be damaged, so it needs no checksum or spare. An older folder gets it from its index at the next start. Blocks that were left behind are read from the log before any source is asked.

**The test.** `statements_lose_nothing_if_it_must_begin_again_at_a_later_snapshot`, which now also removes the index, and `its_own_blocks_from_before_a_second_snapshot_need_no_source` fail without it.

**The cost.** Two syncs at a start. To find one of those earlier blocks by a slot or a transfer's id still takes a source.
