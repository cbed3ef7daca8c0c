# 691. Single requests could keep streams refused

**Found** by a model that tested [the early `busy`](../hot-senders.md), and wrote none of it. It was never released.

**The cause.** Each `busy` from the machine prolonged the refusal of streams. That ends by itself only because refused lines no longer reach the machine, but single requests still do. One of those that was `busy` in each half slot kept a sender's streams out for good, even its lines that were final already. At a full node they did so to all streams, and took all the room that came free.

**The fix.** Only lines of streams begin or prolong a refusal.

**The test** is `single_requests_that_are_busy_keep_no_stream_from_the_machine`.
