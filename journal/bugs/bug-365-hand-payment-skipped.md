# 365. `--restored yes` paid a line again that had been paid by hand

**Who found it.** A model that tested the payouts, and wrote none of them.

**How it showed.** Release 0.2.0 had signed a line that never left, and it was paid by hand within that period. A later run paid it again, and gave status 0.

**Cause.** The proof of the line's expiry spared the search of its period. But that proof says nothing of an equal payment with another last height.

**Fix.** A run that heeds equal payments skips no period.

**Test.** `a_line_that_was_paid_by_hand_while_its_own_transfer_expired_…`.

**Cost.** Such a run reads one more period of blocks.
