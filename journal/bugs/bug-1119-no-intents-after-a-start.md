# 1119. For two seconds after a start, `intents` said "None."

The validator held one, and went on to say it. It was found by a model that tested the operator's tools, and wrote none of them. It had also made the first test of [1001](bug-1001-a-backup-undid-a-testament.md)'s withdrawn intent pass on the old release.

**The cause.** The machine was told of its operator's intents only at the first periodic check.

**The fix.** It is told before its first turn, and the answer waits for the tick that takes them in. Until the first check leavers count as needed, for the archive has not been looked at. The wait is a tick, or a second at a validator that has retired.

**The test** is `the_first_answer_after_a_start_…`.
