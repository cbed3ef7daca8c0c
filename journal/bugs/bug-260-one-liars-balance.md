# 260. One liar of three gave an old balance as the current one

**How it showed.** With two nodes of three down, `balance --proven` gave 1,000,000 for an account that had been emptied. The liar needed no key. A model that tested the clients, and wrote none of them, found it.

**The cause.** A barrier has no proof, so a majority had to pass one. But the survey succeeded on one answer once the rest had failed.

**The fix.** `Roster::majority` and `Validators.majority` fail unless more than half answer.

**The test.** `one_node_of_three_cannot_make_an_old_snapshot_the_current_one` failed before, in Rust and TypeScript.

**The cost.** A client of two nodes gets no proven balance while one is down.

**Not chosen.** A snapshot that is dated after the call began would have rested on clocks.
