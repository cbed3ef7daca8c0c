# 29. One flipped bit in its index stopped a follower at every start

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** With a bit flipped in a table of `statements/` that no client read, the follower stopped when the database merged it, and again after each restart. So did a page of it that could not be read.

**Cause.** The merge fails in the database's thread, which says only `Poisoned`, as for a full disk. And `EIO` was never taken for damage.

**The fix.** When a write fails, the follower reads what a merge would, and makes the index again if that finds damage. A read that fails is tried again for 10 s, and then counts as damage too.
The old index is set aside, and removed only once the new one has caught up.

**Tests.** `a_damaged_table_that_a_merge_finds_stops_nothing` is the first reproduction, with smaller tables: indexing now goes on without a stop. `a_bad_page_in_any_file_heals` spoils each file of a follower in turn.

**What it cost.** On a full disk, the follower reads up to 100 million keys before it stops. While the index is made again, the old one keeps its room.

**Attacked.** By reading only, and nothing broke. A read that fails in a merge, and then works, stops the follower once and costs no key.
