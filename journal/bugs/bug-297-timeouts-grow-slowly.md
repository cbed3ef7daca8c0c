# 297. Timeouts took minutes to outgrow a very slow network

Two parts of that bug are here. Its other overloads stay in [the known issues](../../docs/known-issues.md#under-overload).

**Found** by the simulator, in seeds 1733591 and 1736321.

**How it showed.** Every datagram took up to 5 s, and nothing was final for over four minutes.

**Cause.** Deadlines allow for a measured queue of at most 1.2 s. Beyond that they grew by 5% for each lost window, and at such delays a window takes several seconds to skip.

**The fix.** While the measured queue is at that bound, they grow by four such steps at once, and so double in four windows in place of fifteen. Two fifths of the stake must be late for that, so liars cannot cause it. Prompt pings still end the stretch at once.

**Tests.** `timeouts_double_in_four_windows_if_…`, and seed 1736321, which was an expected failure. Any change shifts a seed, so we also played it under 16 timings. They failed without the fix, and all passed with it. They take too long for CI, which plays one.

**What it cost.** Timeouts can overshoot by 22% in place of 5%. It was not run on real processes.

## Machines that are far too small

**How it showed.** Forty validators with 200 datagrams a second each made one to four blocks in 36 s. [We had blamed first sendings](bug-24-stall-feeds-itself.md#what-stays-open).

**Cause.** A count showed that 38% of the datagrams were requests for pieces, and their answers. Those retries were not spaced out by the queue. Leaders also sent a second slice for each empty block, only to show that they were there.

**The fix, in part.** Requests for pieces allow for the queue and are spaced out like other retries. A leader's pause between slices allows for it too, as its voters do.

| forecasts of seeds 1 to 4 | blocks in 36 s | slots skipped |
|---|---|---|
| before, in two seeds | 1 and 4 | 74 to 91% |
| requests spaced out | 3 to 7 | 73 to 90% |
| **and fewer empty slices** | 4 to 14 | 46 to 90% |
| and no pings in turn during a queue | 12 to 18 | 41 to 71% |
| and blocks further apart by half the queue | 15 to 20 | 14 to 36% |
| the bold row, and blocks further apart by the queue beyond 480 ms | 8 to 14 | 46 to 75% |

Pings take over a quarter of such a machine, but they are what shows a heal, which by arithmetic would be seen 0.4 s later. And a leader cannot tell a queue of its own from a common one, so slower blocks could cost it slots among voters who see none.
Both would risk the two seconds for a case that misses them anyway, so we left them out. The last row avoids the second risk, and gains too little.

**Tests.** `pieces_that_wait_in_a_queue_…` and `an_empty_block_is_one_slice_…` fail without it. `machines_that_are_far_too_small_…` is still expected to fail.

**What it cost.** During a queue, a piece that is really lost is asked for up to 1.2 s later, and again up to 16 times less often. It was not run on real processes.

## One-round certificates as an overload begins

**Mended in part.** The check of the promises found it. Validators that got a block late voted to skip it though it was notarized, and so could never vote for it. A notarized slot now has no deadline.
In forecasts, a shared line then missed in 0 seeds of 24, against 2, and uplinks of their own in 3 of 32, against 5. In one real run each, `burst-shared` held, and `burst` missed one block of 224.
The test is `a_late_block_still_gets_our_vote_…`. `the_blocks_that_begin_an_overload_of_each_uplink_…` is expected to fail.
Voting after a later window is final gained nothing more in 16 seeds. Holding blocks to 1.5 times the largest recent one halved the skips, but missed in 4 of 16, against 1.

The three overload forecasts were played on 24 seeds each, and left no transfer unanswered. Thin links never cost two leaders in a row. The line that drops did so in seed 22, and skipped 4.8% of the slots on average. The line with little room did so in seeds 6, 17 and 18, and skipped 3.0%. **Its worst seed skipped 10.2%, where its test allows 8%.** `a_long_backlog_brings_an_overload_back_in_no_seed` plays that seed, and is expected to fail. After [362](bug-362-short-queues.md) it skipped 8.7%.
