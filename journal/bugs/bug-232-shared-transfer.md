# Two payouts both said `paid` for one transfer

**Who found it.** A model that tested payouts as an exchange would, and wrote none of the code.

**How it showed.** Two payouts from one account began together, and shared a line with a reference. Both exited with 0, and the receiver was paid once.

**Cause.** Their last heights followed from the chain's height alone, so they made the same payment, and the chain takes that once.

**Fix.** Each payout mixes its salt into the secret nonce of its signatures, and counts only a receipt with its own signature. The other pays the line in its next period. The first expiry also depends on the file, which makes that rare; alone it would only have made the bug rare.
We first drew that offset at random. Then 4 of 30 payouts of one file, one after another, met an earlier one's periods and waited.

**Test.** `two_payouts_that_make_the_same_transfer_each_pay_their_own` draws ids until their periods agree. It fails without the comparison of signatures.

**Cost.** The payout that loses waits for a period. The first period is up to a fifth shorter.

**Payouts that 0.2.0 began** still shared a transfer, and `--restored no` paid a journal's own lines again. Our wrong guess was that they had to go on signing plainly, because plain transfers might be on their way. But a transfer's id leaves out its signature, so the chain takes one of the two. They now sign with their mark too.
That leaves a plain transfer with the file's own reference, which either payout may have sent. It is neither counted nor paid again: the run stops until `--claim-unmarked`. `no` now searches like any run, and its own search and its disowning are gone.
`two_payouts_of_release_0_2_0_…` and the case of `the_word_that_nothing_was_restored_…` were expected failures. `a_transfer_that_either_of_two_payouts_…` came with the fix.
The cost: a payout with references that 0.2.0 left in mid-batch asks once. The notes could often show that no other payout began with it, but not one of another user or machine, so we do not use them for that.

**Tested again,** by a model that wrote none of it. We first asked for `--restored yes` there. That also counts any equal payment, so a later payout's transfer was counted with no word of it. The two questions now have an option each, and each payment that the payout did not sign gets a warning. Test: `claiming_unmarked_transfers_…`.
