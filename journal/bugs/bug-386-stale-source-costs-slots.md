# 386. A source that was behind cost a follower a slot for each block

**How it showed.** A model that read the tests' history, and wrote none of them, saw that a test had been cut from ten blocks to one. With ten, and slots of 20 s, it took 64 to 84 s.

**The cause.** A follower waited a whole slot for a source to announce a block, however far ahead the others were.

**The fix.** It waits only until another source has the next block. The test now takes 24 s.

**What else was weighed.** To ask whoever announces first would let a source that announces early, and then stalls, cost a slot for every block.

**The test.** `a_source_that_lacks_a_run_of_blocks_…` failed before.

**The cost.** None. The latest block can still cost a slot.
