# 1112. Without hard links, a stopped export left a cut file

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** `export-blocks` was stopped while it wrote to exFAT. A cut file stood under its final name, and the next export called the folder complete. Keys, receipts and snapshots are written the same way.

**The cause.** Where a link failed, the file was written a second time, in place.

**The fix.** The synced draft is renamed, by a call that replaces no file. Where the file system lacks that too, writers take turns by a lock on `.tidewater-lock` in that folder, look, and rename.

**What it costs.** On such a file system that empty file stays, and a kill can leave a hidden draft.

**The test** is `without_hard_links_a_file_does_not_appear_while_it_is_written`, which failed before.
