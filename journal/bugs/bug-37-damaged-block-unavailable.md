# 37. A damaged block stayed `unavailable` until a restart

**Found** on `136a673` by an independent attacker of the store and the archive.

**How it showed.** A reader met dozens of damaged blocks, which peers had only in their shares, and moved on. After that no other was mended.

**Cause.** The validator kept 8 damaged blocks to fetch, refused more, and forgot one only once it was mended. The archivist rebuilds one at a time, so the 8 came to be blocks that nobody was fetching,
and the block that it did rebuild was thrown away.

**The fix.** The block that was read longest ago gives way.

**Tests.** The first reproduction, on five real validators, hung on which reports the archivist happened to take, and once passed without the fix. `a_damaged_block_is_mended_though_a_reader_has_met_many_others_and_left`
gives the validator the same events in a fixed order, so without the fix it always fails. The first reproduction passes now.

**What it cost.** Readers of over 8 damaged blocks at once can push out each other's fetches, which begin again when they next ask.

**Attacked.** By reading only, and nothing broke. A block that is pushed out, or whose copy is spoilt too, is wanted again at its next read.
