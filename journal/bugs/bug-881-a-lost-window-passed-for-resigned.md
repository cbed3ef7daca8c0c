# 881. A window that was lost could pass for resigned

Both reports, the judge of B14 and the oracle excused any window of which its leader noted a resignation. It also notes that in its own turn, when the others have timed out on it, and when it only trails.
So a lost window could hide there. The reports' limit of two fifths who trail was void for windows, and the judge excused those who trail, as it never had. It was never released.

**The fix.** The note says whether the leader was starved, and resigned before its window had begun or was in doubt. Only that is an excuse in the reports. The judge also requires that the slot took less than a timeout, by its own record.
The oracle's seeds do have leaders fail in their turns. It now asks the plan whether that host was starved, and requires that nobody had voted to skip before it.
The test is `only_a_starved_leader_that_is_ahead_…`. It was found by a model that tested resigning, and wrote none of it.
