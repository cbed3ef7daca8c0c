# 320. A follower ended when it mended a block of over 26,214 transfers

**How it showed.** One bit flipped in a block of 40,000, a client read that block, and the follower exited with "a record larger than the log takes". It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** It wrote the whole block as one part. The log and the validator both cut a block into parts that fit.

**The fix.** The follower cuts it by the same constant.

**The test.** `a_damaged_block_that_is_larger_than_a_record_of_the_log_is_mended` fails without it.

**The cost.** None.
