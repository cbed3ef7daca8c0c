# A payout's search saved no progress

**Who found it.** A model that reviewed the payout, and wrote none of it, reproduced it. Another found it again in the journal.

**How it showed.** A resumed payout read every block of its pause, and began again after each interruption. The way out, `--restored no`, could pay twice.

**Cause.** Only signed and settled lines were recorded.

**Fix.** A step records how far the search has come, every two seconds and when a run fails. A few lines are looked for by proofs of expiry, with no whole blocks. Only a payout of 0.2.0 heeds `--restored no`.

**Still open:** over a link that is slower than the chain the search for many lines never catches up, and with no node that gives a block it cannot pass that block. It then stops, says so, and sends nothing. [The design](../payout-identity.md) has an idea that we did not build.

**Test.** `a_search_goes_on_from_where_a_killed_run_has_come`, which fails if the saved height is ignored. `a_search_that_the_chain_outruns_stops_and_says_so` shows what is open.

**Cost.** A small file for each two seconds of searching. No option skips the search.
