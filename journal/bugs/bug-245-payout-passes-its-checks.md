# A payout that could not be paid passed its checks

**Who found it.** Three models that wrote none of the code: two testers, and a reader of the design.

**How it showed.** The dry run passed, and the run paid a part: beyond `max_supply` or `max_accounts`, with small lines that empty an account, while a fee was announced, and when signed lines needed the same funds.

**Cause.** `pay` had its own, weaker copy of the rules of money, and looked only at the last balance.

**Fix.** The rows go through the ledger's `Totals::pay`, under the present rules and the announced ones. That holds for one order only, and a batch has none. So lines that can open an account are signed first, and a line that empties the sender's waits for all the others. A dry run looks signed lines up, and checks the rest.

**Test.** `a_payout_is_checked_by_every_rule_of_the_ledger` and `a_dry_run_checks_the_funds_of_signed_lines_unless_they_are_paid`. Each fails without its part.

**Cost.** One more request on a chain with a cap on accounts, one for each receiver near that cap, and one more wait for finality when the account is emptied. A payout that announced rules would stop is refused, though it might have ended before them.
