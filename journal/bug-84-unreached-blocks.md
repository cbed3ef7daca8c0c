# 84. Nobody served the final blocks above a damaged one

**How it showed.** We reran the case of [bug 80](bug-80-damaged-everywhere.md) on real processes after its fix. All six validators rebuilt the damaged block from the shares, and then stood for good at height 313 of 321.

**The cause.** Damage ends a start's chain before the damaged block. The start holds the next 64 slots' blocks, and leaves the rest to be fetched from peers. But a validator served nothing above its own tip, and every tip was low.
The shares feed only one that is far behind, and only what has been coded. So the last blocks were in every log, and nobody could have them.

**The fix.** A start notes the final blocks that it has found above its tip (`Unreached`, in the store). Until its chain has passed them, the validator answers peers with their headers, transfers and certificates. The simulator's disk does likewise.

**The tests.** `the_chain_goes_on_after_one_block_was_damaged_in_every_log` stood at height 80 of 84 without it. The store has `what_stays_on_the_disk_can_be_read_for_peers` and `also_after_a_checkpoint_on_the_way_back`.

**The cost.** After such damage, a row of under 200 bytes of memory for each block above it, which is about 40 MB for a day's.

**Its limits,** by reading. A validator does not take these blocks from its own log, so it needs one peer that has them. And the shares feed nobody whose damaged block is among the chain's last few, for it is not far behind.
