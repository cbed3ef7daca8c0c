# 1031. A run that could write no file forgot two rival changes

**Found** as a known issue, L21, which a model that read the journal judged to be no limit. Another showed it. Neither wrote the code.

**How it showed.** With a read-only home and temporary folder, `receipt` was shown the true change and a thief's, and refused. The honest node then went down, and the next run saved the forged receipt. A run with no `HOME` did not even try the temporary folder.

**The cause.** Every failure to mark a rival was ignored.

**The fix.** A reader that is meant to remember, and knows of a change, tries to make a file in both places. If it cannot, it gets no lease unless its trusted hash is the latest epoch's, which leaves no room for a rival. With no `HOME`, the program marks a rival in the temporary folder.

**What it costs.** Such a container stops at each change, from its announcement on, until it has a writable folder or the new hash. The message says so. A folder that is emptied between runs looks like a new machine, and a forger that shows no change at all, with no honest node heard, is L2.

**The test** is `verifies_offline` in [`readers.rs`](../../crates/cli/tests/program/committee/readers.rs).
