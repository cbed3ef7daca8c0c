# 446. `solo` could measure only one round

**Found** on `0d26b7ed` by a model that used the release, and wrote none of its code.

**How it showed.** The second round of the lab's `solo` failed.

**The cause.** `init` found the first round's note that the key had voted.

**The fix.** Each round removes those notes.

**The test** is `solo_measures_a_program_more_than_once`.
