# 112. A refused `init` left its files in an empty folder

**Found** on `15cec84e` by an independent tester of operations.

**How it showed.** Root's `init` was refused, for the key had voted, and said to run the validator without it. The usual user's `run` then ended with "could not open data/lock: Permission denied".

**Cause.** `init` locks and labels the folder before it looks for a vote. A refusal [removed the folder](bug-90-change-of-user.md#a-second-init) only if `init` had made it, and not if it was there and empty, as a mount point is.

**The fix.** In a folder that had no log, a refusal removes all that is new, and so it does any folders that it has made on the way there. One that had a log is left alone, for what is new there may be a log that has been set aside.

**The tests.** `an_init_that_is_refused_leaves_nothing_in_a_folder_that_was_there` failed before. So did `nor_beside_an_empty_log_…`, for two cases that a tester found in the first fix. `but_it_keeps_a_log_that_it_has_set_aside` guards the other side. `an_init_that_is_refused_costs_no_anchor_its_word` used to clear those files away, and now checks that there are none.

**Attacked.** A tester found that this fix could destroy data. With a `data_dir` such as `new/..`, where `new` did not exist, an old folder passed for new, and a refusal deleted it with all in it, even a key.
Nothing is now removed if the way leaves a new folder again, and no folder is ever removed that has anything in it. `but_it_keeps_what_was_there_though_…` failed before.

**What it cost.** Nothing.
