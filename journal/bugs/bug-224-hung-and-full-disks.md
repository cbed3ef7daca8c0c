# 224. A hung disk ended its validator, and every disk filled

**Found** on `3bd97c64` by a model that read our journal and known issues. We had called both meant.

**Cause.** A write cannot be dropped, so a gigabyte of waiting writes was fatal. And while over a fifth is silent no block may go, so each validator ran until its disk was full. It could then never make room, for dropped blocks give theirs back only after more checkpoints.

**The fix.** A message can be dropped. With a gigabyte waiting, the validator takes in no blocks, and catches up once its disk answers. While it can drop nothing, it takes no transfers with under 4 GiB left, so that its blocks are empty, and no blocks with under 2 GiB. It still serves its peers, so the absent can come back.

**Tests.** `a_disk_that_takes_nothing_bounds_the_writes_and_is_not_fatal` and `a_disk_that_can_drop_nothing_stops_growing_…` test the rule. No test in CI fills a real queue or disk.

**What it cost.** Payments stop with 4 GiB unused, or a quarter of a smaller log.

**What cannot be mended.** Payments still stop. [To drop on less than 80%](bug-33-disks-fill.md#what-stays-open) can lose blocks, and every safe rule keeps more, so it only puts the day off. `blocks_are_dropped_while_just_over_a_fifth_is_silent` is expected to fail.
A disk that anything else fills still stops its validator with an error.

**Found later,** by a model that tested this fix and wrote none of it. A validator that took no transfers said `busy` even to one that was final. It now judges each, and turns away only new ones. No test in CI covers that.

## Removing the absent filled the disks

The same tester found it. Three real validators with 13 MB free and 20 MB of shares removed the fourth, and one stopped within seconds with "No space left on device".

**Cause.** Once a change is known, a block can go only after its new shares are made. Those were copied newest first, with no look at the room, while dropping goes oldest first.

**The fix.** [The volumes that anyone waits to drop go first](../../crates/archive/src/rationing.rs). Under the last reserve of 4 GiB only they are made, and under five eighths of it none.
A nearly full disk also [gets the room of dropped blocks back sooner](bug-380-room-comes-back-late.md).
The three now run on, cross the boundary and drop 64 blocks. Their logs were smaller than one file, so they got no room back, and ended the hand-over when they were given more.

**Tests.** Those of [full_disks.rs](../../crates/archive/tests/archive/full_disks.rs). The former expected failure had no free space in its world, and allowed 49 new shares. It now has a nearly full disk, and allows 4.

**Attacked** by a model that wrote none of it. With all old blocks dropped already, two of four validators still stopped, for the limits were a quarter of the blocks that are held. They now count dropped blocks that are still on the disk, three full volumes, and the files that are to be made.
`a_disk_that_is_all_but_full_has_no_ample_space_…` tests the rule.

**What it cost.** A hand-over that would just fit now waits with up to 4 GiB free. On such a disk a hand-over takes about four volumes in each 3 s, and remakes shares that could have been copied.

**Still open.** Each validator must make the shares that the others wait for too. If their logs begin further apart than they have room for, all wait until they are given some: `a_hand_over_ends_though_the_logs_begin_further_apart_…` is expected to fail.
There no order helps, for those whose logs begin later must make twenty shares for the first, and have room for sixteen. A liar that keeps calling for other volumes can use the room up too.
We weighed heeding only a fifth of the stake on one volume, but honest validators with different disks would then never be heeded.
