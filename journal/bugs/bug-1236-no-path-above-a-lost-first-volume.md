# 1236. A new disk got no path of history if the first volume was lost

**Fixed. Found** by a model that tried to break the fix of [1168](bug-1168-no-path-across-a-lost-volume.md), and wrote none of the code. Release 0.4.0 has it too.

**How it showed.** The first volume was lost, and four validators moved to new disks in turn. Then 16 of 16 intact blocks had a path at none of them.

**Cause.** The path above a gap was asked for only while the block below it was, and none lies below the first volume.

**Fix.** It is asked for as soon as the loss is shown.

**Cost.** With no block below, a round of eight seconds asks only 16 members, at random. One that has the path is enough. Not measured in a large committee.

**The test** is `a_new_disk_gets_the_paths_above_a_lost_first_volume` in [`history.rs`](../../crates/cli/tests/program/committee/history.rs).
