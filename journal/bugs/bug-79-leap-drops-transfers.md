# 79. A leap dropped transfers that had been accepted

**How it showed.** An independent tester of the core cut a validator off at height 100, had it answer 202 to ten funded transfers, and healed it at 262. It leapt to a snapshot, and nine or ten of them expired, in three runs of three.
It takes a young chain, for later a leap is longer than any transfer's life.

**The cause.** The blocks that a leap passes over may hold any pending transfer, so it forgot them all. Only clients that still waited were told.

**The fix.** A snapshot has the replay window, so the validator forgets only those that are spent or have expired. It costs one pass over the pending transfers.

**The test.** `a_leap_keeps_the_transfers_that_can_still_be_paid` fails if all are forgotten.

**The simulator's oracle was changed,** after seeds 113102166 and 113102847 failed. It had required that a leap keep no transfer, which is this bug. It now requires that it keep none that is paid or has expired,
and every other that is sure to be paid for, and it goes on timing those.
