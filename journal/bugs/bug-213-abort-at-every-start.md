# 213. A validator that stopped at a boundary, and knew three later epochs, aborted at every start

**Found** on `3bd97c64` by a model that tested changes of committee, and wrote none of that code.

**How it showed.** Each start ended within half a second, with `index out of bounds`.

**Cause.** The forwarder aimed at the next epoch's first leader. That epoch was not among those whose members are peers, and the table of presence was only as long as the roster.

**The fix.** That table is a `PerPeer` too ([210](bug-210-abort-when-a-leaver-is-dropped.md)). A validator that is no peer is unheard, and at the presumed distance.

**Tests.** `a_validator_beyond_the_roster_is_unheard_and_at_the_presumed_distance`, which failed with the same panic.

**What it cost.** Nothing.
