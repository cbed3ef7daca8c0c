# 324. An expired transfer cost the paid ones of its batch their receipts

**How it showed.** A follower without old blocks gave 14 of 20 receipts, at every try. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** The first failed look-up rejected all that still waited. A follower cannot prove an old transfer's absence, so an unpaid one always fails.

**The fix.** Only `busy` rejects the others, as for blocks that are held.

**The test.** `unpaid_transfers_in_an_old_batch_cost_the_paid_ones_no_receipt` gets 0 of 8 without it.

**The cost.** Each unpaid old transfer takes a look-up of its own, one after another, so a batch with many is slower.
