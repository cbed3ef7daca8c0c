# 380. A small disk filled with blocks that had been dropped

**Found** by a model that checked a record of clients' requests against the promises, and wrote none of the code. On a disk of 1,000 MB a validator stopped for want of room, while 400 of its log's 485 MiB were dropped blocks.

**Cause.** A file goes only after two more checkpoints, which came each million transfers however short the room was. And room on its way back counted as free.

**The fix.** While a whole file waits, and under 4 GiB is free or less than waits, a checkpoint is due in each replay window. With less free than both what waits and 1 GiB, the validator takes no transfers meanwhile.
Our first version, for bug 224, went by a quarter of the blocks that are held, which is next to nothing when few are retained.

**Tests.** `a_disk_that_is_nearly_full_gets_the_room_of_dropped_blocks_back_…` and `a_small_disk_waits_for_its_dropped_blocks_…`.

**What it cost.** Such a disk writes more checkpoints, and can refuse transfers for three replay windows at a time. Shares still grow until they fill any disk, and a follower does not look at its room.
