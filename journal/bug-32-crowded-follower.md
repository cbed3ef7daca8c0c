# 32. A crowd stopped a follower that was far behind

**How it showed.** A follower some 16,000 blocks behind, whose API a crowd kept busy, stopped with "the API's thread is stuck".

**Cause.** The API took one final block for each round of its clients, old blocks came faster than that, and a full channel between the two is fatal.

**The fix.** Catching up waits while 256 notices are unread: a follower's core pauses, and a validator leaves fetched blocks in its inbox. And the API gives way to its clients only after a block that brought a receipt.

**Test.** `blocks_that_come_faster_than_the_api_takes_them_do_not_stop_it`. For a validator, `catching_up_waits_for_an_api_that_is_slow_and_then_goes_on`, which has the real inbox and channel but no machine.

**The first case now.** Among 120 busy connections, a follower takes 45,000 blocks in 81 s, in a debug build on a crowded machine.

**What it cost.** A crowd can slow catching up to the pace of the API.

**Attacked,** by reading only. All that a validator fetches to catch up is in the class that waits. Blocks that it holds already do not wait, so a stretch of over 16,384 that becomes final at once still relies on the API's pace. That was not tried.
