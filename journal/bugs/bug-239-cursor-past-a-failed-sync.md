# 239. `watch` saved its cursor beyond lines whose sync had failed

**How it showed.** On a thin volume whose pool was full for some seconds, 20 of 60 deposits were in no file, for good. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The error of `fsync` was thrown away, because a pipe or a terminal always gives one.

**The fix.** `fstat` says whether the output is a file. If it is, a failed sync ends the run before the cursor is saved. It is not tried again, for a later sync can succeed though the lines are gone.

**The test.** `a_cursor_does_not_pass_lines_whose_sync_has_failed` fails without it.

**The cost.** The watch must be started again.
