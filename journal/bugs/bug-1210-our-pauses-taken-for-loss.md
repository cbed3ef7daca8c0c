# 1210. A validator that often stood still took its own pauses for loss, and hardly caught up

**Found** by the model that mended it, in forecasts of those who did not return in time among 1,200. [Five of those](bug-975-live-slices-thrown-away.md) had fetched at most ten blocks in 22 s, on a machine that lost over half of its time.

**The cause.** After a pause, every request that was under way was overdue, though its answer lay in the inbox. Each counted as lost, and its source as one that stalls. The answers then counted again, as late by the whole pause.
Within 12 s all 17 sources were shunned, each one's window was two requests, and the validator fetched 5 MB/s from idle peers.

**The fix.** The resolver looks at its fetches on every tick, so a gap of over two is a pause. Requests for bulk get that much longer, and it is left out of their delays. So is the time before a request was repeated.
A source is also not blamed for a delay that the other sources have just had.

[The measurements](../a-fifth-returns.md#pauses) are with the rest of that work.

**The tests** are `one_that_returns_on_a_machine_that_often_stands_still_…` and `our_own_pauses_are_taken_neither_…`.
