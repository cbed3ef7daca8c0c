# 870. `capacity` found nothing with long slots, and anything with short trials

**Found** by a model that tested `capacity` from the guide to sizing, and wrote none of it.

**The fault.** The guide says to give it your `--slot-ms`. But its times were fixed: 10 s of load, 5 s to drain, and a p99 of 1,000 ms. A transfer waits up to a slot for its block, so with slots of 1,000 ms every trial failed. An idle validator had a p99 of 1,019 ms at 100 a second, and "no load was carried".
The other way round, `--seconds 0.001` called every load carried, "on NaN cores".

**The fix.** The three default times grow with a slot of over 400 ms. A p99 of no more than a slot, and a trial of under two slots, are refused before anything starts.

**The test** is `the_times_follow_a_long_slot_…` in [`capacity.rs`](../../testing/runner/src/capacity.rs). The failure was seen with the program, before the test was written.
