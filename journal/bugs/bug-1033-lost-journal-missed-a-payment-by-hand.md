# A payout with no journal paid again a line that was paid by hand

**Who found it.** A model that tried to show what the journal left suspected, and wrote none of the code.

**How it showed.** A run ended for lack of funds, a line was paid by hand with its reference, and the journal was lost. The same command paid that line again, with status 0.

**Cause.** Only a run that found a journal [looked for such payments](bug-448-restored-was-ignored.md). But a run with none cannot tell that it is the first.

**Fix.** Every run looks, while lines with references are left. The finder proposed that for ids over a minute old, which leaves that minute. In the first period a run reads only the blocks since its id was made.
At first it passed over the very transfer that it would sign in the first period, which was [wrong](bug-1132-a-hand-payment-with-the-first-expiry.md).

**Cost.** The first run of a file with references reads the blocks since the dry run, and needs a link that keeps up with the chain. `--restored no` spares that. On an idle chain 20,000 such lines took 0.94 to 1.08 s, against 0.91 to 1.11. We have not timed it on a full one. A line with no reference still cannot be told from another payment.

**Test.** `a_payout_without_its_journal_stops_at_a_line_that_was_paid_by_hand`, and `payout/mishaps.rs`.
