# 211. A backup that spanned a change could not start

**Found** on `3bd97c64` by two models, which tested the operator's tools and changes of committee, and wrote none of the code.

**How it showed.** A slow backup copied `epochs` before a change, and the log after it. Each start was then refused, at a follower too, or ended at the next snapshot with the claim that a fifth of the stake was lying.

**Cause.** The store took the file never to be behind the log, which holds after a crash but not in a copy. It read the first sound copy, and wrote that over the spare, which had the change.

**The fix** is that of [201](bug-201-forgotten-change.md), and so is the cost. The files are written only after all has been merged, and a start leaves alone a copy that it cannot read.

**The tests.** `a_start_takes_the_newer_of_two_files_of_epochs` and `a_final_change_outlasts_a_restore_of_both_files_of_epochs` fail without it.

**What that missed,** as another model found: a backup that spans a chain's *first* change has the new label and no file of epochs, and its sound log was set aside. That rule is gone. Missing files now count as old ones, so the ledger stops before any change that it lacks.
`a_log_from_before_the_first_change_is_kept_beside_a_later_label` fails without it.
