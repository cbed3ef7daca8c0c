# 140. Beside a crowd, one slow turn holds up an answer

**Open.** The check of the promises found it on `e47e454`.

**How it showed.** In `crowd`, 8,000 connections keep one validator full of requests. A request for a block, sent 0.2 s after they began to arrive, had no answer when its client gave up after 15 s. The next try had it.
That breaks B3 and D16. Transfers had their receipts in time.

**The cause.** A request takes several turns on [the floor](../docs/node.md#sharing-the-thread), and in a lane whoever has used least goes next. A turn is timed by the clock, so it is charged for any time in which the thread had no core.
A connection that has used more than its head start of 1 ms waits until all the others have used as much. Among 8,000, each millisecond is 8 s or more. While the crowd arrives it has the same head start, so less is enough.

The first run's turns were not logged. So `crowd` ran again with a build that logged them, on cores that were very busy, and five requests had no answer in 15 s. 118 new connections waited over 10 s for a turn, and one 64 s.
That one had had a turn of 6.1 ms, of which the thread had run for 0.2. Each of the 118 had had one of 0.8 ms or more.

**No fix was tried.** Turns could be timed by the thread's own processor time, which costs two system calls each. That would not help a request that really takes over a millisecond. A request that has begun could also be let finish,
and be charged afterwards. Either changes what [a crowd](crowds.md) can take, and needs those runs again.

**The test.** `one_interrupted_turn_does_not_hold_up_an_answer_beside_a_crowd`, in [the lane's tests](../crates/node/src/http/floor/lane.rs), is expected to fail. It charges the lane itself, so a fix in how the floor times a turn needs another.
