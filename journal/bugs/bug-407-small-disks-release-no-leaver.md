# 407. With under 0.7 GB free no hand-over begins, however small it is

**Found** by a model that tested the core, and wrote none of it. It came with our fix of [224](bug-224-hung-and-full-disks.md).

**How it showed.** A quiet chain on disks of 700 MB, with 7 MB used, removed a member. The hand-over stood at 0%, and nothing said why. With 1,500 MB it ended, and so it does under 0.2.0.

**The cause.** Room was ample only if three full volumes fit, whatever the volumes really take. Without that floor, two of four validators had filled their disks and stopped.

**What failed.** We looked for a bound on what a hand-over needs, and found none that is known before it begins. The log says nothing of old volumes, a small member's files can grow sevenfold, and a header does not count the transfers before it. To go by the largest volume would let 224's disks fill to within three small ones.

**The fix** needs no such bound. It is also enough if the validator's shares would fit once more, which is asked before each copy. They are added up once a minute, and only on a disk that has less than those three volumes. The log warns when a hand-over is short of room.

That alone would let one sevenfold file fill the disk, and a validator that cannot write a share stops. So a copy whose size turns out not to fit is put off before its first byte.

**Its first form let a newcomer fill its disk and stop,** as a model that tested it showed with 70 MB for 100 MB of shares. The newcomer's sum of 0 was kept for the minute in which they all came. Room that has gone since the sum now counts as shares: `a_newcomer_whose_shares_were_added_up_…`.

**The tests.** `a_small_hand_over_has_ample_space_on_a_small_disk_that_is_nearly_empty` failed before. `no_copy_of_a_share_is_begun_that_is_larger_than_the_free_room` fails without the second part. On real processes the first case now releases its leaver, and in 224's second case no validator stops.

**The cost.** A disk with under 0.7 GB free, and less than its shares take, still waits for room though the hand-over might just fit. A share that is remade, and not copied, is still taken to triple at most.
