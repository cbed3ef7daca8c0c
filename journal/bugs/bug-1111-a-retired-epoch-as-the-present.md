# 1111. `tidewater epochs` at a stale node named a retired epoch as the one to trust

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** At a follower that had lost its sources, it said "The chain is in epoch 0. Its hash serves as a --trusted-hash", 100 blocks after a key had been replaced.

**The cause and the fix** are those of [1110](bug-1110-an-export-at-a-stale-node.md). With no current node it says that later epochs may be missing, and names no hash to trust.

**The test** is `a_follower_that_has_lost_its_sources_ends_no_export_and_names_no_present_epoch`.
