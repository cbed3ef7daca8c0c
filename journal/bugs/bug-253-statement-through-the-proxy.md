# 253. Through the shipped proxy, a busy account got no statement

**How it showed.** With 80,000 transfers, the program met the limit on requests by itself, and threw all away. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** One `busy` ended the statement.

**The fix.** It waits, for 1 to 16 s, and goes on from the same page.

**The test.** `a_statement_waits_out_a_limit_on_requests` fails without it.

**The cost.** A follower that stays busy is given up after 31 s.

**Attacked.** Another model showed that only the pages waited, and not the balance or the search by date. Now all do.
