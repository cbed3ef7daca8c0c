# 492. Two nodes could make any old retirement pending again

**How it showed.** A model that tested the readers, and wrote none of them, ran a retired key on a folder that was copied after the announcement, with a follower beside it. With an epochs file that had the change, `receipt`, `submit`, `statement` and TypeScript all took a forged payment of 5,000,000, which `verify` called untied.

**The cause.** A healthy majority that names the boundary renewed the grace, however long ago the change was announced. An old list of nodes is mostly the leavers'.

**The first fix** let a majority count until a day after the announcement's date, which left that day open.

**The fix.** A majority can begin no grace, and can make none longer than it was when a node first told of the change: twice the time that a change takes. So a change from a file has none, and the announcement's date is no longer read for this.
It costs time. With such a file, or after a longer stall, receipts wait for the boundary of a change that overturns the committee. A barrier that a fifth of the *coming* committee signs would spare that, but a client's nodes seldom hold a fifth.

**The test.** `no_majority_of_nodes_makes_a_retirement_pending_that_was_announced_long_ago` failed before, in Rust and TypeScript. The one for the first day was an expected failure, and passes.
