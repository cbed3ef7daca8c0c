# After a failed sync, `paid` rows led to other rows' receipts

**Who found it.** A model that tested payouts as an exchange would, and wrote none of the code.

**How it showed.** One sync of a step failed after the step was linked into place. 904 of 5,000 rows then led to another row's receipt.

**Cause.** The count of steps had not risen, so another batch under way wrote its receipts over that step's.

**Fix.** Receipts and their step are one write. After a failed one the run writes nothing more, and no write begins if its step exists.

**Test.** `a_step_that_failed_but_is_on_the_disk_keeps_its_receipts`, which fails without those two guards.

**Cost.** The next run fetches the receipts of the batches that were under way.
