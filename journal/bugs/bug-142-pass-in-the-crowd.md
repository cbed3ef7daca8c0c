# 142. A crowd can hold up those who follow blocks

**Fixed** by [lanes](../lanes.md), after the rest of this page was written. An independent tester of [bug 140](bug-140-interrupted-turn.md)'s fix found it on `b04935e`.

**How it showed.** A validator had a sixth of a core, 7,500 connections full of requests, and 20 honest requests for a block each second. A stream of blocks gave nothing for 8 to 16 s, and for 36 to 45 s before that fix.
With nobody asking for blocks the longest gap was 0.5 s, and with a whole core 0.7 s.

**The cause,** by reading. A [gate](../../docs/design/server.md#fair-shares) hands its pass to the next who waits, though that one's next turn on the thread is seconds away, in the crowd's lane. Streams have a lane of their own, but need the same passes.

**No fix was tried.** One who holds a pass could go ahead in its lane, or streams could have passes of their own. Either changes what [a crowd](../crowds.md) can take.

**The test.** `one_who_waits_for_the_thread_keeps_no_pass_from_a_follower`, among [the gate's](../../crates/server/src/gate.rs), is expected to fail. It drives the gate alone, so a fix in the floor needs another.
