# 1013. The switch of protocol stopped leavers in their hand-over

Six leavers of 0.3.0 exited 14 blocks after their boundary, with three quarters of the old shares. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** Readiness was counted in the announced committee, so the wait ran out while the leavers still voted. Nothing asked whether they were still needed.

**The fix.** The wait is counted only while no change is pending. On a chain that has former members, nobody signs the switch until the latest committee has taken the archive over, and `enact` refuses it without `--force`.

The finder proposed to wait only for leavers with an old link. But one that is restarting has no link, and would stop on its return, so the release that a leaver runs is not asked.

**The cost.** The switch waits for upgraded leavers too. If a hand-over can never end, it takes `restore`, or `enact --force`.

**The test** is `an_upgrade_waits_while_leavers_hand_over_…`.
