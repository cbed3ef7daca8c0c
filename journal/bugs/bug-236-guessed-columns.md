# 236. A column that was not the amount was paid

**How it showed.** `remaining balance` was paid in place of `withdrawal`. `1200` under `Amount (USD)`, or beside `EUR`, paid 12.00 USD. `Tax amount` beside `Amount` was refused. It was found by a model that tested payouts, watching and statements, and wrote none of them, and by another that tried failures from public reports.

**The cause.** A column was chosen by any word of its heading, and an amount was read from its cell alone.

**The fix.** Only an exact heading chooses a column, and `balance` only for a genesis. A currency in another cell is a refusal. A note says which columns were not read. [The reference](../../docs/reference/tables.md) has the rules.

**What else was tried or weighed.** `1200` beside `USD` could be read as dollars. But many exports give cents so, and the same file would then pay a hundred times what it did. All codes of ISO 4217 would refuse the name BOB.

**The test.** `only_an_exact_heading_chooses_a_column` and `a_currency_outside_the_amounts_cell_is_not_passed_over` fail without it. Two older cases that took `Opening balance` and `Payment ref.` now require a refusal.

**The cost.** Headings such as `Wallet address` must be renamed. Under a heading other than `currency`, only the chain's code and some forty common names are known as currencies.

**Attacked.** Another model still had eleven doubtful tables paid, and three sound ones refused. A header that was written as a comment passed if its second heading was only like `amount`. `Payout currency`, a currency in a title and `250,- EUR` were missed, and the name Aud was taken for a currency. Those are mended, with three more tests. A bare `1250,50` is still two cells, as [bug 235](bug-235-decimal-comma.md) explains.

**Attacked again.** That mend made currencies mind their capitals, to spare the name Aud, and so `250,50 Euros` paid 2.50 once more. A third model found it. Capitals no longer count, but for those two names, and a currency in a comment or a heading above the rows counts too. A title such as `Acme Euro Trading` is refused with them.

**A fourth model** showed that two allowances in that mend were holes: any mention of cents spared a title, and `250,-- EUR` passed. Each time, it was a rule to refuse less that let a wrong sum through. Only the chain's own code with "cents" is spared now. Some sound files stay refused, such as one with the name Nok, or with a URL that has an address in a comment.

**Sound files.** A comment with no delimiter in it cannot hold a row of two cells, so `pay` and `genesis` no longer look for one there. `an_address_in_a_comment_of_one_cell_is_no_row` shows it.
A name that is also a currency stays refused, and the message says how to write the amount. We weighed sparing a column headed `name`, or one that has other words too. But an export of assets has `USDC` under `name`, and an unknown currency is another word.
