# 140. Beside a crowd, one slow turn holds up an answer

**Fixed** in part at first, and then by [lanes](../lanes.md), which replaced the floor and its tests. The check of the promises found it on `e47e454`.

**How it showed.** In `crowd`, 8,000 connections keep one validator full of requests. A request for a block, sent 0.2 s after they began to arrive, had no answer when its client gave up after 15 s. The next try had it.
That breaks B3 and D16. Transfers had their receipts in time.

**The cause.** A request takes several turns on [the floor](../../docs/design/server.md#lanes), and in a lane whoever has used least goes next. A turn was timed by the clock, so it was charged for any time in which the thread had no core.
A connection that has used more than its head start of 1 ms waits until all the others have used as much. Among 8,000, each millisecond is 8 s or more. While the crowd arrives it has the same head start, so less is enough.

The first run's turns were not logged. So `crowd` ran again with a build that logged them, on cores that were very busy, and five requests had no answer in 15 s. 118 new connections waited over 10 s for a turn, and one 64 s.
That one had had a turn of 6.1 ms, of which the thread had run for 0.2. Each of the 118 had had one of 0.8 ms or more.

**The fix.** A connection's place in its lane goes by the thread's own processor time. A lane's slice and a merchant's credit still go by the clock.

**The test.** `a_turn_in_which_the_thread_had_no_core_costs_no_place`, among the floor's, failed before.

**The cost.** Two system calls for each turn. A crowd's cheap requests took about 5 µs more each, or 3% to 36%.

**Rerun.** In [the check on `70c2f6e`](../audit-of-0.1.0.md), `crowd` ran once and broke nothing. The slowest answer took 1.5 s, for a request sent as the crowd arrived. It had also passed before the fix, on `1ffa39a`, so one pass proves little.

**Attacked.** An independent tester ran 7,500 busy connections beside honest askers. With a third of a core, 149 of 3,016 requests had no answer in 15 s before the fix, and none of 3,111 after.
With a sixth, 183 of 4,773 had none before, and 23 of 4,780 after. The same runs showed [bug 142](bug-142-pass-in-the-crowd.md).

## What stayed open

A request that really takes over a millisecond is put back as before. So is one whose virtual machine is interrupted, if the kernel counts that as the thread's time.
Those 23 were cheap requests, five of them on new connections. By reading, the wait is the crowd's size times the time used, over the thread's share of a core.
Beside a crowd that kept connecting anew, honest connections were also closed with no answer, before the fix and after. That was not traced.
A request that has begun could be let finish, and be charged afterwards. That changes what [a crowd](../crowds.md) can take, and was not tried.
`one_long_turn_does_not_hold_up_an_answer_beside_a_crowd`, in the lane's tests, was expected to fail. It drives the lane alone, so a fix in the floor needs another.
