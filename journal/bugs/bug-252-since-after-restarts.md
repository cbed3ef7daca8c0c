# 252. After 50 restarts of a follower, `statement --since` timed out

**How it showed.** From 100 ms away it failed after 9.9 s, each time. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The index noted each start as a leap of the time, and the search spent two round trips on each leap, one after another.

**The fix.** The follower reads the parent's time at a start. Indexes of 0.2.0 keep their false leaps, so the client also asks for the leaps once, and dates 16 of them at a time.

**The test.** `a_statement_by_date_is_found_from_afar_after_many_restarts_of_the_follower` fails without it. It covers the client's part.

**The cost.** Up to 15 headers are fetched for nothing.
