# 324. An expired transfer cost the paid ones of its batch their receipts

**How it showed.** A follower without old blocks gave 14 of 20 receipts, at every try. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** The first failed look-up rejected all that still waited. A follower cannot prove an old transfer's absence, so an unpaid one always fails.

**The fix.** Only `busy` rejects the others, as for blocks that are held.

**The test.** `unpaid_transfers_in_an_old_batch_cost_the_paid_ones_no_receipt` gets 0 of 8 without it.

**The cost.** Each unpaid old transfer takes a look-up of its own, one after another, so a batch with many is slower.

**A bug that this fix caused.** A model that tested the fix, and wrote none of it, sent 300 expired transfers: they took minutes, or about a quarter of an hour with a source paused, and kept their address from other old receipts. Now a pass, which has up to 128 lines of a batch, stops after 5 s of failed look-ups and tells the rest `busy`. Its order is random, so a batch that is sent again gets further. `an_old_batch_gets_only_so_many_look_ups_in_vain` fails without that. Its first draft wrongly took a batch for one pass. Fetching every block of the shared window was weighed and not tried: one request could have validators rebuild them all. So among many unpaid transfers a paid one needed several tries, which `paid_transfers_among_many_unpaid_…` shows.

**That is now mended.** After those 5 s, a follower reads the blocks of the remaining transfers' lives for up to 5 s more, one at a time, which is no more than the client could ask for itself. Those give the receipts, and show the others to have expired. If they are too many for that time, the rest are still told `busy`.
