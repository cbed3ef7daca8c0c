# 1054. A restarted validator with a large ledger never had a snapshot again

**Found** by a model that tested the system's limits on real processes, and wrote none of it.

**How it showed.** With 20 million accounts and a short interval, a restarted validator certified none of 112 snapshots, took five times its peers' processor time, and gave no proven balance.

**The cause.** Only a certified image served as the start of the next. One that was finished after a later certificate was thrown away, so each was hashed from nothing, and each was overtaken.

**The fix.** The next image is made from the last, certified or not.

**What it costs.** An uncertified image stays in memory until the next is made, as a certified one does.

**The test** is `a_snapshot_that_was_overtaken_is_what_the_next_is_made_from`, which failed before.
