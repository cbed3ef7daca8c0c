# 375. A follower whose disk hung gave no status

**Found** by the check of the promises, in the scenario `hung-disks`.

**Cause.** The status was asked of the thread that writes the log.

**The fix.** That thread leaves a copy of its standing before each write. After 3 s the status is given from the copy, with `hung_disk`, and the alert and `tidewater status` name the disk.

**Test.** `a_follower_whose_disk_hangs_says_so_in_its_status`.

**What stays.** It gives no balance, and says that it is not serving. A follower tells of no block before its sync, so its own balance is out of date, and would trail the blocks that it passes on.
The check of B16 counts the 35 s of the hang as calm, so by our reading it still fails there.
