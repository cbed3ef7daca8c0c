# `pay` ignored `--restored yes`, and paid a line again

**Who found it.** A model that tested payouts, and wrote none of the code.

**How it showed.** A payout was killed, and one line was paid by hand. Release 0.2.0 stopped there, and counted it under `--restored yes`. With an id, 0.3.0 took that option, paid the line again, and gave status 0.

**Cause.** When ids came, we kept the question only for journals of 0.2.0. Our wrong guess was that it served only to recognize a payout's own transfers.

**Fix.** A run that goes on from a journal, with lines left that have references, reads whole blocks and stops at an equal payment, as 0.2.0 did. We then went through every option:

| option | was | is |
|---|---|---|
| `--restored yes` with an id | ignored | It counts equal payments, and searches from the id's beginning, for earlier runs may have looked only for their own |
| the same, for a line with no reference | a payment by hand cannot match | An equal amount to that address stops the run. To count it would be a guess |
| `--restored yes` for a new payout | copied into the printed command, whose id begins after the payment | refused |
| `--restored no` with an id | what a run did anyway | It answers the question, and spares the blocks |
| `--claim-unmarked`, unless 0.2.0 began the payout | ignored | refused |
| `--dry-run`, `--timeout`, `--json`, and those of the connection | heeded | the same |

**Test.** The five of `payout/by_hand.rs` that came with this fix fail with the program of 0.3.0. A second reader ran them all. [One way was left.](bug-510-searched-past-a-payment-by-hand.md)

**Cost.** Such a resumed run needs whole blocks where proofs would do, and asks about another payout's equal line. With no journal and no option, a payment by hand is still not looked for: that run cannot be told from a first one, which must not search before it signs.
