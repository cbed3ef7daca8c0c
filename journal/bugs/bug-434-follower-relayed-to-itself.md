# 434. A follower passed transfers to itself, and stayed healthy

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** Its source was a balancer whose pool had a validator and the follower. After the validator's restart none of five payments was paid, and the status said "Healthy."

**The cause.** A stream was kept for as long as its heartbeats rose, and the follower's own do.

**The fix.** The outbox counts the blocks that pass an overdue transfer by, since one of its transfers was final. After four for each source and four more, every stream is opened anew. From the second time on the follower is unhealthy, and says why.
That ends when a transfer is final, or none is overdue, so a follower that a balancer has dropped comes back.

A block of 16 transfers or more begins the count again, or an overload would take every follower out of its pool, as [it did at first](bug-546-sound-follower-unhealthy-in-an-overload.md). A stall has no blocks, and so counts for nothing.
One count serves for all sources: while any of them gets transfers paid, the outbox already turns to that one.

**The test** is `a_stream_whose_transfers_never_become_final_…`, which failed before.
