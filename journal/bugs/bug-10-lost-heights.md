# 10. Losing `heights` cost every checkpoint

**Found** on `136a673` by an independent attacker of the store and the archive.

**How it showed.** A validator that had dropped blocks lost that one file. It started at height 0, with no fence and no checkpoints.

**Cause.** A missing row was taken for a damaged block, and a checkpoint whose blocks are damaged is removed. Only the rows above a checkpoint were ever made again from the log.

**The fix.** Whoever reads a row that is lost makes it again from the log, with its neighbours and their later certificates (`Reader::restore_rows`). The search begins at a sound row below.
That serves a start and a running node alike, for one page or the whole file.

**Tests.** `the_height_index_is_made_again_from_a_log_that_has_been_pruned`, which is the first reproduction, now finds height 1,200, the fence and every checkpoint.
`a_page_of_rows_that_is_lost_while_it_runs…` covers a running node. The planted bug is `rows-never-restored`.

**What it cost.** A start without the file reads the head of every frame in the log. A row that is made again points at the block's first copy, so a block that had been mended is fetched once more.

**Attacked.** By reading only. A row is needed only while the log has its entry, also for blocks that a leap has left behind, so replacing a page is safe after drops.
The search can begin too late if it begins at a block that was mended. The rows then come from peers.
