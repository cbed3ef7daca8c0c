# 555. A follower's failed core passed for a hung disk

**Found** when `it_stops_at_a_final_block_that_breaks_the_rules` failed once in `./test`. It did not fail again in 840 runs by itself.

**The cause.** The core notes that it is writing before it takes a block. When the block broke the rules, it ended with that note still set. Three seconds later the status took the note for a hung disk, and answered again, for ever. The test had only those seconds to see the failure. We infer that it missed them on the busy machine.
The program exits when its core fails, so only a follower that is run as a library could show this.

**The fix.** A core that fails clears the note. The test now also asks after those three seconds, and so failed at once without the fix.

**In the same run,** the node's `a_transfer_is_paid_once_and_reads_never_trail_its_receipt` got `busy` for a balance, while a compiler ran beside it. That is [a known weakness](../racy-tests.md) of the node's tests. We did not trace it, and left the test as it is.
