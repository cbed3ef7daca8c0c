# 224. A hung disk ended its validator, and every disk filled

**Found** on `3bd97c64` by a model that read our journal and known issues. We had called both meant.

**Cause.** A write cannot be dropped, so a gigabyte of waiting writes was fatal. And while over a fifth is silent no block may go, so each validator ran until its disk was full. It could then never make room, for dropped blocks give theirs back only after more checkpoints.

**The fix.** A message can be dropped. With a gigabyte waiting, the validator takes in no blocks, and catches up once its disk answers. While it can drop nothing, it takes no transfers with under 4 GiB left, so that its blocks are empty, and no blocks with under 2 GiB. It still serves its peers, so the absent can come back.

**Tests.** `a_disk_that_takes_nothing_bounds_the_writes_and_is_not_fatal` and `a_disk_that_can_drop_nothing_stops_growing_…` test the rule. No test in CI fills a real queue or disk.

**What it cost.** Payments stop with 4 GiB unused, or a quarter of a smaller log.

**What cannot be mended.** Payments still stop. [To drop on less than 80%](bug-33-disks-fill.md#what-stays-open) can lose blocks, and every safe rule keeps more, so it only puts the day off. `blocks_are_dropped_while_just_over_a_fifth_is_silent` is expected to fail.
A disk that anything else fills still stops its validator with an error.

**Found later,** by a model that tested this fix and wrote none of it. A validator that took no transfers said `busy` even to one that was final. It now judges each, and turns away only new ones. No test in CI covers that.

**Still open,** from the same tester. If the absent are removed instead of returning, the hand-over fills the disks with new shares before the boundary. The fix to try is to hand over the oldest volume first, and to drop as it goes. `removing_the_absent_lets_blocks_go_…` is expected to fail.
