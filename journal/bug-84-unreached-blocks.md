# 84. Nobody served the final blocks above a damaged one

**How it showed.** We reran the case of [bug 80](bug-80-damaged-everywhere.md) on real processes after its fix. All six validators rebuilt the damaged block from the shares, and then stood for good at height 313 of 321.

**The cause.** Damage ends a start's chain before the damaged block. The start holds the next 64 slots' blocks, and leaves the rest to be fetched from peers. But a validator served nothing above its own tip, and every tip was low.
The shares feed only one that is far behind, and only what has been coded. So the last blocks were in every log, and nobody could have them.

**The fix.** A start notes the final blocks that it has found above its tip (`Unreached`, in the store). Until its chain has passed them, the validator answers peers with their headers, transfers and certificates. The simulator's disk does likewise.

**The tests.** `the_chain_goes_on_after_one_block_was_damaged_in_every_log` stood at height 80 of 84 without it. The store has `what_stays_on_the_disk_can_be_read_for_peers` and `also_after_a_checkpoint_on_the_way_back`.

**The cost.** After such damage, a row of under 200 bytes of memory for each block above it, which is about 40 MB for a day's.

## What stays open

Two limits were found by reading. Each has a test in [`damaged_everywhere.rs`](../crates/sim/src/attacks/damaged_everywhere.rs) that is expected to fail, beside a control that passes. No fix has been tried.

- **The shares feed only one that is far behind:** by over 32 slots, or the replay window if that is shorter. With a window of 8, a chain of 124 blocks goes on if the damaged one is 8 or more below its tip. With one that is 5 below, it stood for the minute that was simulated, though every validator had its share.
  If the block's volume has not been coded yet, there is no other copy, and no fix can give it back.
- **A validator needs a peer.** It does not take the blocks above the damage from its own log, and only its peers' words make it turn to the shares. So one with 82%, alone, stands below the damaged block, though its own share holds that.
