# 398. `pay` sent a line again that had been paid by hand, while its own transfer lived

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. It is the other half of [bug 365](bug-365-hand-payment-skipped.md).

**How it showed.** Release 0.2.0 had signed a line that never left, and it was paid by hand. A run within that transfer's life sent it, with `--restored yes` or without, and gave status 0. The payee had the money twice.

**The cause.** Signed lines were sent before any search, and a search passed over payments that equalled a signed line.

**The fix.** A run that heeds equal payments first searches the blocks, if any of its signed transfers can still take effect. An equal payment then stops it, or counts under `--restored yes`, and that line is not sent.
Transfers that are past their last height are still settled first, for to send them does no harm, and their blocks may be gone.

**The test.** `a_line_that_was_paid_by_hand_while_its_own_transfer_lives_…` failed before.

**The cost.** Such a run reads up to one period of blocks first, and in a stall it sends nothing. An equal payment of another payout's now needs `--restored no` for a signed line too.

**What no run can undo.** If the earlier transfer did leave, a node may hold it, and it can still be paid. The run warns of that, and names the last height. If that transfer was paid first, the run takes its receipt, and does not mention a later payment by hand.

**The last words of a run** said to run the same command again, even after it had asked for a flag. They now say to mend the cause first. A model that followed the guides found that.
