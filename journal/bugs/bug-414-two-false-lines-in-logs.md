# 414. A sound restart warned, and a follower did not say how it checks signatures

**Who found it.** Two models that tested real processes, and wrote none of the product.

**How it showed.** Each restart between the first saved snapshot and the first checkpoint warned that "no checkpoint can be used", though nothing was damaged. And a follower's `started` line lacked the `signatures="portable"` that SECURITY.md tells its operator to look for.

**The cause.** The warning did not tell a checkpoint that is damaged from one that is not due yet. The field had been added to the validator's line alone.

**The fix.** The first is no longer a warning, for a damaged checkpoint has one of its own. The follower's line has the field.

**The test.** `a_follower_logs_that_it_checks_signatures_with_the_library_alone`. The warning has none, for the first snapshot takes minutes to come.

**The cost.** None.
