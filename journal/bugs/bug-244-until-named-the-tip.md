# 244. `statement --until` named a height beyond what it showed

**How it showed.** Reading on with `--from`, as the guide says, skipped all that was paid between the period's end and the first run. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The last line always named the tip.

**The fix.** It names the height before the first transfer that was too late.

**The test.** `reading_on_after_a_statement_with_an_end_skips_nothing` fails without it.

**The cost.** If the time has leapt back across the period's end, no one height avoids both a gap and a repeat. The reader then gets a repeat.
