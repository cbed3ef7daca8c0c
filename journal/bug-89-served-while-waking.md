# 89. One that had lost its disk answered just before it served

**How it showed.** The check of the promises broke D25 in `chaos@250524`, on `1ffa39a`. A validator that had been emptied, and later paused for 13 s, gave 33 final blocks, receipts and outcomes in the 0.7 s before it said `serving`. All were true.

**The cause,** by reading. Its disk counted as regained once it had caught up, though for 2.5 s after a long pause that is not believed.

**The fix.** Such a disk counts as lost until those have passed. It costs that validator's clients up to 2.5 s.

**The test.** `one_that_has_lost_its_disk_gives_nothing_until_it_serves_…` fails without the fix.
