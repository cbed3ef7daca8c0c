# 257. A payable transfer was dropped beside an unpayable one

**Who found it.** A model that checked a record of clients' requests, and wrote none of the code.

**How it showed.** An account of 100 sent 90 and then 10, and 50 was paid elsewhere. Both were dropped, and the 10 expired with 50 in the account.

**The cause.** Transfers were judged from the newest down, each against all its sender's others, among them the expired and those about to fail.

**The fix.** The expired count for nothing, and those that have failed get a second look, oldest first, against what is left. [The verdict at the window's end](bug-256-accepted-again-and-dropped.md) catches those that a review's parts keep apart. The follower drops only what also fails by itself.

**The test.** `a_payable_transfer_goes_on_beside_one_of_its_sender_that_is_unpayable_or_has_expired` fails without it.

**The cost.** A second look at the ledger for each transfer that fails. Of two transfers that fit the balance singly but not together, the later is still dropped.

**Again, in a backlog.** A model that tested the fix, and wrote none of it, lost 41 of 100 payable transfers beside 12,000 others. A backlog is judged one in 16, so the 90 counted against the small ones for up to 16 blocks, also at the window's end, which we had wrongly trusted to catch this. So did a transfer that had been seen in a block that was then skipped. Now one that can be paid by itself is dropped only after a whole round of reviews has found nothing that was last judged before it. `a_payable_transfer_is_not_dropped_beside_one_that_has_yet_to_be_judged` fails without that. In a backlog such a verdict comes up to 16 blocks later. To keep them all until they expire would let an account with a trickle of funds fill the outbox, and to search for a sender's others would walk the whole backlog.
