# 299. A validator's state passed its bound as a long stretch became final

**Who found it.** The simulator, in seeds 7732020 and 3876437.

**How it showed.** 253 entries for 5 unsettled slots, against a bound of 250. Nothing had been final for a whole activation delay, and then all of it was.

**The cause.** Each block after an announcement has an entry that names its change. Those were dropped only at the next tick, and 68 blocks were committed before it.

**The fix.** They are dropped whenever the ledger moves, like the other tables.

**The test.** `state_is_within_its_bound_as_a_long_stretch_before_a_boundary_becomes_final` was expected to fail, and now passes. 3876437 has the same plot, but had stopped failing with other changes of timing.

**The cost.** None.

**Still open.** This number also covers a validator's memory under a client's flood, and dates under protocol 1. Neither was touched.

One more run of `overspender`, on a crowded machine, reached 383 MB against the limit of 412. It skipped 0.19% of the slots, where 0.15% is allowed.
