# 413. In a stall that only `restore` ends, every status said "It needs only time"

**Who found it.** A model that followed the guides on real processes, and wrote none of the product.

**How it showed.** A recent final block was damaged in every log, and all restarted. For 75 s each status said that it needed only time, and the guide's table of stalls led to "Bring the silent validators back".

**The cause.** `tidewater status` made that promise whenever a later slot was known to be final. One status cannot show whether any peer still has the blocks.

**The fix.** It makes the promise only while the slot moves, and names `restore` for the other case. The guide's table has that row. And `restore` at a leaver, which never catches up, no longer says only to wait for that.

**The test.** `a_validator_that_is_behind_names_the_stall_that_only_a_restore_ends`.

**The cost.** None.
