# 407. With under 0.7 GB free no hand-over begins, however small it is

**Found** by a model that tested the core, and wrote none of it. It came with our fix of [224](bug-224-hung-and-full-disks.md).

**How it showed.** A quiet chain on disks of 700 MB, with 7 MB used, removed a member. The hand-over stood at 0%, and nothing said why. With 1,500 MB it ended, and so it does under 0.2.0.

**The cause.** Room was ample only if three full volumes fit, whatever the volumes really take. Without that floor, two of four validators had filled their disks and stopped.

**What failed.** We looked for a bound on what a hand-over needs, and found none that is known before it begins. The log says nothing of old volumes, a small member's files can grow sevenfold, and a header does not count the transfers before it. To go by the largest volume would let 224's disks fill to within three small ones.

**Tried and undone.** We also called the room ample if the validator's shares would fit once more. That released the first case's leaver. But a model that tested it had a newcomer fill its disk and stop, with 70 MB for 100 MB of shares, for a newcomer's shares add up to nothing. We then counted the room that had gone as shares, and a second such model showed that copies are promised before any room goes. A wait is better than a stop, so we took both back.

**What stays.** A copy whose size turns out not to fit is put off before its first byte: `no_copy_of_a_share_is_begun_that_is_larger_than_the_free_room`. The log warns when a hand-over is short of room.

**Open.** `a_small_hand_over_has_ample_space_on_a_small_disk_that_is_nearly_empty` is expected to fail. The next thing to try is to count promised bytes as shares, and to give each copy a margin. A share that is remade, and not copied, is still taken to triple at most.
