# 393. A simulation could pass before its changes of committee

**Found** by a model that traced [bug 388](bug-388-old-block-unavailable.md). Its replay ended as a pass with one change still to come. A plan with two turnovers, healed after a second, passed at 6 s, before either.

**The cause.** A run ends when every running member of the last committee has reached the last epoch, and owes nothing. If that committee is wholly new and has not started, that is true of nobody, and so of all. It took a seed that heals before its changes are over, and ends in a whole turnover. Such seeds tested less than they were thought to. The product was not at fault.

**The fix.** A run is not over until its last epoch has begun, and fails if an epoch takes over 90 s once healed, as other runs did.

**The test.** `a_run_does_not_end_before_a_wholly_new_last_committee_has_begun` fails without it.

**The cost.** Those seeds run for longer.
