# 32. A crowd stopped a follower that was far behind

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** A follower some 16,000 blocks behind, whose API a crowd kept busy, stopped with "the API's thread is stuck".

**Cause.** The API took one final block for each round of its clients, old blocks came faster than that, and a full channel between the two is fatal.

**The fix.** Catching up waits while 256 notices are unread: a follower's core pauses, and a validator leaves fetched blocks in its inbox. And the API gives way to its clients only after a block that brought a receipt.

**Test.** `blocks_that_come_faster_than_the_api_takes_them_do_not_stop_it`. For a validator, `catching_up_waits_for_an_api_that_is_slow_and_then_goes_on`, which has the real inbox and channel but no machine.

**The first case now.** Among 120 busy connections, a follower takes 45,000 blocks in 81 s, in a debug build on a crowded machine.

**What it cost.** A crowd can slow catching up to the pace of the API.

**Attacked,** by reading only. All that a validator fetches to catch up is in the class that waits. Blocks that it holds already did not wait.

## A long stretch that becomes final at once

**How it showed.** An independent reader of the API followed that lead. When over 16,384 blocks became final at once, which is a stretch of nearly two hours, and the API was slower than the core, the validator stopped with the same words.
That was shown on the real channel, and not on real processes.

**The fix.** A full channel makes the core wait. It is fatal only if the API takes nothing in 10,000 pauses of a millisecond.

**Test.** `a_long_stretch_that_becomes_final_at_once_waits_for_a_slow_api` fails without the wait.

**What it cost.** While the core waits it does not vote. An API that is really stuck stops the node ten seconds later.
