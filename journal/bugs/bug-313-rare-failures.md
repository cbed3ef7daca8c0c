# 313. Two tests failed once, with no known cause

**Who found it.** A model that read the journal, and wrote none of the product.

**How it showed.** A paused `pay` died once by a signal. And `a_raised_block_limit_…` saw no fuller block within 120 s, in 1 run of 679.

**The cause.** The signal was most likely a hang-up from the kernel: see [368](bug-368-paused-pay-hung-up.md). The other is not known, and no record of that run was kept. We suspect the estimate of what the host can carry, which keeps blocks small while syncs are slow, but that run had its data in memory.

**The fix.** Only 368's. The second failure stays open.

**The test.** None can be expected to fail, for we cannot make it fail.
