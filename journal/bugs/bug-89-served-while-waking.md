# 89. One that had lost its disk answered just before it served

**How it showed.** The check of the promises broke D25 in `chaos@250524`, on `1ffa39a`. A validator that had been emptied, and later paused for 13 s, gave 33 final blocks, receipts and outcomes in the 0.7 s before it said `serving`. All were true.

**The cause,** by reading. Its disk counted as regained once it had caught up, though for 2.5 s after a long pause that is not believed.

**The fix.** Such a disk counts as lost until those have passed. It costs that validator's clients up to 2.5 s.

**The test.** `one_that_has_lost_its_disk_gives_nothing_until_it_serves_…` fails without the fix.

**Attacked.** An independent tester of the clients paused an empty follower for 25 s. It caught up on old news, learnt that it was far behind, and gave blocks once the 2.5 s had passed, in 6 of 7 tries.
Now its disk is lost again in that case, and none of four tries gave any. `nor_does_it_if_what_it_heard_on_waking_was_old` failed before.
