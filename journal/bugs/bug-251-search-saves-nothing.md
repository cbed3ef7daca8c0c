# A payout's search saved no progress

**Who found it.** A model that reviewed the payout, and wrote none of it, reproduced it. Another found it again in the journal.

**How it showed.** A resumed payout read every block of its pause, and began again after each interruption. The way out, `--restored no`, could pay twice.

**Cause.** Only signed and settled lines were recorded.

**Fix.** A step records how far the search has come, every two seconds and when a run fails. A few lines are looked for by proofs of expiry, with no whole blocks.

**Many lines** still could not finish over a slow link, or without a block. A search that loses a period's ground to the chain is now dropped, and so is one that a block fails. Proofs take over for up to 2,048 lines, eight at a time. `a_payout_of_many_lines_is_resumed_…` was an expected failure, and `many_lines_are_paid_once_…` came with the fix.

**Still open:** where neither blocks nor proofs keep up, it stops, says so, and sends nothing. `a_payout_is_resumed_though_neither_…` is expected to fail. [The design](../payout-identity.md) has an idea that we did not build.

**Test.** `a_search_goes_on_from_where_a_killed_run_has_come`, which fails if the saved height is ignored. `a_search_that_the_chain_outruns_stops_and_says_so` shows what is open.

**Cost.** A small file for each two seconds of searching. No option skips the search.
