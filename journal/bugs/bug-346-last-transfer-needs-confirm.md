# 346. A damaged transfer at the log's end needed `confirm`

**How it showed.** It followed a SIGTERM under load, and 0.2.0 does the same. It was found by a model that tested the store, and wrote none of it.

**The cause.** After damage, an anchor knows its log by the frames' heads in the last 4 KiB. A log that ended in a long run of transfers had none there.

**The fix.** A sync after a frame longer than that first adds a small one, whose body is that frame's head.

**The test.** `and_so_does_one_in_a_part_that_is_longer_than_a_page` fails without it.

**The cost.** 64 bytes at such a sync. A start after a kill can still leave the anchor at the end of a long frame, until its first sync.
