# 84. Nobody served the final blocks above a damaged one

**How it showed.** We reran the case of [bug 80](bug-80-damaged-everywhere.md) on real processes after its fix. All six validators rebuilt the damaged block from the shares, and then stood for good at height 313 of 321.

**The cause.** Damage ends a start's chain before the damaged block. The start holds the next 64 slots' blocks, and leaves the rest to be fetched from peers. But a validator served nothing above its own tip, and every tip was low.
The shares feed only one that is far behind, and only what has been coded. So the last blocks were in every log, and nobody could have them.

**The fix.** A start notes the final blocks that it has found above its tip (`Unreached`, in the store). Until its chain has passed them, the validator answers peers with their headers, transfers and certificates. The simulator's disk does likewise.

**The tests.** `the_chain_goes_on_after_one_block_was_damaged_in_every_log` stood at height 80 of 84 without it. The store has `what_stays_on_the_disk_can_be_read_for_peers` and `also_after_a_checkpoint_on_the_way_back`.

**The cost.** After such damage, a row of under 200 bytes of memory for each block above it, which is about 40 MB for a day's.

## Near the tip, and with no peer

**How it showed.** A reader of the code found two more ways to stand, and both then showed on real processes.

- Block 53 of 74 was damaged at each of four validators. All stood at 52, though each had its share of that block.
- Block 2 of 150 was damaged at a chain's only validator. It stood at 1, though its share held that block and its log the rest.

**The cause.** The shares fed only one that was over 32 slots behind, and only on its peers' words. And a validator served the blocks above its damage to all but itself.

**The fix** has three parts. None acts unless damage has shortened the chain, and no format changed.

- Until its chain is as long as it was, a validator counts as behind, however near it is.
- Its own word counts towards the 20% that lack a volume, once its roll call has gone round. Counted at once, it failed the archive's test of bug 80, in which nobody can fetch a block whole.
- Once its ledger has stood for 1.1 s, it [asks its own disk](../../crates/validator/src/salvage.rs) for certificates, headers and blocks, as it would ask a peer.

Started on those same folders, the four were ten blocks past their old tip after 5.0 s, and the one after 7.0 s.

**The tests** are in [`damaged_everywhere.rs`](../../testing/sim/src/attacks/damaged_everywhere.rs). `the_chain_goes_on_if_the_block_is_among_the_last_few` and `the_largest_goes_on_alone_if_its_own_disk_has_every_block` were expected to fail, and now pass unchanged.
The first two parts are enough for them, for their volumes are so short that every block is coded. `the_largest_reads_from_its_own_log_the_blocks_that_are_not_coded_yet` stood at 112 of 124 without the third.

**The cost.** A damaged validator with a fifth of the stake now rebuilds from the shares what it also fetches whole. While it counts as behind, it remakes shares slowly, and helps no peer with that.
One whose block is gone for good reads its disk for it seven times a second.

**Attacked.** An independent tester damaged the same block or its certificates everywhere, among one to six validators under load, with kills during the recovery. All 114 rounds recovered. Liars, failed reads and large committees were not tried.

## What no fix can give

If a block is damaged in every log before its volume has been coded, there is no other copy. The chain stands below it.
