# 321. A burst of full blocks stopped a follower on a thin line

**How it showed.** At 3 Mbit/s, behind eleven large blocks, it stayed at height 1 with its line saturated. It was found by a model that tested the ledger, snapshots and the follower, and wrote none of them.

**The cause.** Eight blocks shared the line, and each had 30 s in all. All timed out, and began again.

**The fix.** A block times out only when no byte of it has come for 30 s. We chose no least rate, for any rate is too high for some line. Other sources are asked after a slot, so one that trickles holds nothing up.

**The test.** `a_block_is_awaited_for_as_long_as_its_bytes_come` fails without it.

**The cost.** A liar can keep a request open until another source gives the block. The lowest block is still asked of every source in turn, which slows a thin line.

**Still open.** A dropped block that is fetched again has one request's time in all. That limit is also what gives a client its `unavailable`, which a trickling liar could otherwise put off for ever. `a_dropped_block_is_awaited_for_as_long_as_its_bytes_come` is expected to fail.

**Still open, with several sources.** A model that tested the fix, and wrote none of it, gave a follower six sources and 3 Mbit/s for a chain of 2.2. It was 60 to 85 blocks behind after 80 s, and losing ground, for `overdue` asks for another copy after a slot though bytes are coming. With one source it keeps up. No fix has been tried, and no test shows it.
