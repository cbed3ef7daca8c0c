# A payout passed over a payment by hand that had its own first expiry

**Who found it.** A model that tried to break the fix of [1033](bug-1033-lost-journal-missed-a-payment-by-hand.md), and wrote none of the code.

**How it showed.** A line was paid with `transfer --till`, twelve blocks before the id's first expiry. A run with no journal paid it again, with status 0. In 3 of about 150 random payouts a line was paid twice, or called `unpaid` though paid.

**Cause.** Such a run took that very transfer for another payout's, because "a payment by hand expires later". It need not.

**Fix.** The exception is gone. Nothing tells another payout's mark from that of `transfer`, so the run asks.

**Cost.** If two payouts share a line with a reference and their first expiry, the later stops with status 3 until it is given `--restored no`. It used to pay a period later, unasked.

**Test.** `a_payout_without_its_journal_stops_at_an_equal_payment_that_has_its_own_first_expiry`.
