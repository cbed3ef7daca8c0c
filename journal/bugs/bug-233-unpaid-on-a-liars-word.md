# A liar had a paid line called `unpaid`

**Who found it.** A model that reviewed the payout, and wrote none of it, reproduced it. Another found it again in the journal.

**How it showed.** A restored journal asked only a node that showed the end of an old period as the present. The line had been paid in a later period, and was called `unpaid`.

**Cause.** A read barrier is a node's word, and an old height has a good proof. We had filed it as a limit that no fix removes.

**Fix.** The period's last block must be dated after the wait began, and within the margin and two seconds or so of the machine's clock. Otherwise the run goes on to the next period, and after three leaves the line `undecided`. A fresh transfer's receipt would need no clock, but the usual reason for `unpaid` is an empty account.

**Test.** `a_node_that_plays_an_old_period_again_has_no_paid_line_called_unpaid`, which fails without the check of the date.

**Cost.** With a wrong clock, or while the chain's date lags after a stall, lines stay `undecided`. A liar still wins if the clock has gone back to the very time that it plays.

**Why the rest cannot be fixed.** Take a run that rightly said `unpaid`, and let a later run pay the line. Put the machine back, with its clock, and let the nodes repeat their answers. Only the run's random numbers differ, so it could tell only by having a committee sign one. These were reasoned through, and not built:

| option | why not |
|---|---|
| A new transfer with a random reference | The account is usually empty, and a check must not move money |
| A barrier that its node signs with the client's number | The nodes that lie may be validators. It would take over a fifth of the stake for each client's question |
| Never say `unpaid` | Nobody could then correct a line |
| Give an id a last period | A payout could not be resumed after it |

A run now prints the block and the date as of which `unpaid` is proven. That much is true whoever lies.

**Fixed after all.** A model that drilled the chain as its operator, and wrote none of it, saw that the first two options need not be taken alone. `pay` now wants [a proof of freshness](../proof-of-freshness.md) as well as the date.
The two tests `a_replayed_period_has_no_paid_line_called_unpaid_…` stop the program's clock at the replayed block's date. Release 0.3.0 says `unpaid` in both. They replace the expected failure, which only compared two dates.
