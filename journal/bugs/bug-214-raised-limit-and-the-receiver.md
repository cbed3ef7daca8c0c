# 214. A raised block limit did not reach the receivers

**Found** on `3bd97c64` by a model that reviewed the design, and wrote none of it.

**How it showed.** After the limit rose from 250 to 24,000, honest leaders were skipped in a burst, and blocks stayed near 7,000 transfers until all had restarted.

**Cause.** An epoch's parts were sized by the limit at the last final block, which is still of the old epoch when the new one begins.

**The fix.** The receiver, the relays' allowances and the intake are given the limit of the epoch that they are built for. The archive's rate of fetching follows each epoch too, which has no test.

**Tests.** `a_raised_block_limit_sizes_the_receiver_that_is_built_at_the_boundary`.

**What it cost.** Nothing.

**What is left.** The forwarder's courier keeps the block size and committee size of its start, and a barrier's pace follows the genesis's protocol. By reading, both affect only pacing.
