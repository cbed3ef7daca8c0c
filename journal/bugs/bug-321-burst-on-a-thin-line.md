# 321. A burst of full blocks stopped a follower on a thin line

**How it showed.** At 3 Mbit/s, behind eleven large blocks, it stayed at height 1 with its line saturated. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** Eight blocks shared the line, and each had 30 s in all. All timed out, and began again.

**The fix.** A block times out only when no byte of it has come for 30 s. We chose no least rate, for any rate is too high for some line. Other sources are asked after a slot, so one that trickles holds nothing up.

**The test.** `a_block_is_awaited_for_as_long_as_its_bytes_come` fails without it.

**The cost.** A liar can keep a request open until another source gives the block. The lowest block is still asked of every source in turn, which slows a thin line.

**A dropped block** that is fetched again has one request's time in all, so on a thin line it never came. That limit is also what gives a client its `unavailable`, which a trickling liar could otherwise put off for ever.
So the request still ends, and `a_dropped_block_is_awaited_for_as_long_as_its_bytes_come` is expected to fail. But the download now goes on while its bytes come, and the next request gets it: `a_dropped_block_that_outlasts_its_request_is_there_for_the_next`. Four such blocks are kept in memory.

**With several sources.** A model that tested the fix, and wrote none of it, gave a follower six sources and 3 Mbit/s for a chain of 2.2. It was 60 to 85 blocks behind after 80 s, for it asked for another copy after a slot though bytes were coming.
It now waits twice the median time of its last nine blocks, from one slot up to sixteen. Going by the bytes that come would have let a liar trickle. `blocks_that_each_take_over_a_slot_are_not_each_asked_for_twice` counts the copies. On a thin line, a source that stalls now costs that much longer.

**A bug that the late downloads caused.** A model that tested them, and wrote none of them, asked once for four dropped blocks over a line of 60 kB/s. They went on from all five sources, and a minute later the follower was 103 blocks behind.
They now end once it is over eight blocks behind: `a_dropped_block_that_nobody_awaits_is_given_up_…`. So on a line with nothing to spare, such a block still never comes.
