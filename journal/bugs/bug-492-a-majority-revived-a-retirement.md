# 492. Two nodes could make any old retirement pending again

**How it showed.** A model that tested the readers, and wrote none of them, ran a retired key on a folder that was copied after the announcement, with a follower beside it. With an epochs file that had the change, `receipt`, `submit`, `statement` and TypeScript all took a forged payment of 5,000,000, which `verify` called untied.

**The cause.** A healthy majority that names the boundary renewed the grace, however long ago the change was announced. An old list of nodes is mostly the leavers'.

**The fix.** A majority counts only until a day after the boundary was due, by the announcement's date. Retired keys can choose the date in their own proof, so it only ever refuses a grace. An hour would be tighter, but leavers that switch off too soon stall the chain in just this time, and every follower would then wait for the boundary.

**What is left.** That first day. A barrier that a fifth of the *coming* committee signs would end it, and give a reader with a file its receipts too, but one node seldom holds a fifth.

**The test.** `no_majority_of_nodes_makes_a_retirement_pending_that_was_announced_long_ago` failed before, in Rust and TypeScript. The one for the first day is an expected failure.
