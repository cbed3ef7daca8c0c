# 1170. A lossy minority sets the size of blocks

**Open, K99. Found** in forecasts, by a model that prepared the work on the tail. It has not been shown on real processes.

**How it showed.** With 28% of the stake losing 30% of its datagrams, the p99 doubles.

**The cause.** A validator whose line seems congested never counts a block as late, so that a shared line's reports are heard. Leaders then follow its capacity.

**The attempt** is [`lossy-lines-are-late`](../patches/lossy-lines-are-late.patch), which tells one's own line from a shared one. It takes the p99 from 1,862 to 1,078 ms, but fails one test of a shared line under protocol 1. [A slow minority](../a-slow-minority.md) has the figures.

**The test** is `a_minority_with_lossy_lines_does_not_set_the_size_of_blocks`, which is expected to fail.
