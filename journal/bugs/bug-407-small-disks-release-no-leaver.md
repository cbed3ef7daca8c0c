# 407. With under 0.7 GB free no hand-over begins, however small it is

**Found** by a model that tested the core, and wrote none of it. It came with our fix of [224](bug-224-hung-and-full-disks.md). **It is open.**

**How it showed.** A quiet chain on disks of 700 MB, with 7 MB used, removed a member. The hand-over stood at 0%, and nothing said why. With 1,500 MB it ended, and so it does under 0.2.0.

**The cause.** Room is ample only if three full volumes fit, whatever the volumes really take.

**Why it stays.** Without that floor, two of four validators filled their disks and stopped. We looked for a bound on what a hand-over needs, and found none that is known before it begins. The log says nothing of old volumes, a newcomer has no files to go by, a small member's can grow sevenfold, and a header does not count the transfers before it.
A hand-over that waits loses nothing, and goes on when it is given room. The validator now warns of that.

**The test.** `a_small_hand_over_has_ample_space_on_a_small_disk_that_is_nearly_empty` is expected to fail.
