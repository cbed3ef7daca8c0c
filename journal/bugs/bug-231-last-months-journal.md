# Last month's journal called this month's payout paid

**Who found it.** A model that tested payouts as an exchange would, and wrote none of the code.

**How it showed.** The same wages were begun again under one journal name. That journal was lost, and last month's was restored. `pay` said that all was paid. Last month's note did the same through `--restored yes`.

**Cause.** Nothing in the command told the two payouts apart.

**Fix.** A journal refuses another id. A journal that has an id is never run without it, and a dry run's `id` is never the journal's. See [the design](../payout-identity.md).

**Test.** `last_months_journal_and_receipts_do_not_count_for_this_months_payout`, which fails without the comparison of ids.

**Cost.** A journal alone does not resume a payout. It prints the id that does.

**A journal of 0.2.0** had no id, so last month's still gave "all paid". Its step 0 now gives one, which the command must carry like any other. The old command prints it with the payout's date, and sends nothing. That removed the exception, and the question about references that the salt gives.
`last_months_journal_of_release_0_2_0_…` was an expected failure. The cost is one step at the upgrade.
We weighed asking only when a run has nothing left to pay. But last month's journal may have a line that was never paid, and the run would pay it and report the whole file.
