# 491. A follower with one source stood still from its restart to a boundary

**How it showed.** A model that tested the readers, and wrote none of them, restarted a real follower just after a retirement was announced. It stayed at height 21 until 120, which by default is seven minutes.

**The cause.** It read the change from its own folder, and a change from a file has no grace.

**The fix.** It resumes the grace that its last block had left, less that block's age. That date is safe to use: if retired keys chose it, the ledger is forged already.

**The test.** `a_follower_with_one_source_goes_on_after_a_restart_…` failed before. Its neighbour shows that an old tip gets nothing.
