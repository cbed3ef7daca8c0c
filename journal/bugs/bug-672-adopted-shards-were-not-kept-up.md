# 672 to 674. Adopted shards were lost with each disk, ignored from leavers, and written to full disks

**Fixed, and never released. Found** by a model that tested the archive's shards, and wrote none of it. The tests are in [`shards.rs`](../../crates/archive/tests/archive/shards.rs), and each failed before its fix.

| | how it showed | fix | test |
|---|---|---|---|
| 672 | A validator that starts has excused nobody, so after a lost disk it remade only its own shards. It adopted only for volumes that someone waited to drop. Disks that were replaced in turn thus wore away the margin on which blocks had gone | While it excuses anyone, it walks down from its newest dropped volume, and adopts wherever a fifth of the stake names extra shards | `adopted_shards_outlast_…` |
| 673 | A peer's extra shards were believed up to twice its stake in the latest committee. So none of a leaver's were asked for, from the announcement on | Its largest part of any committee that keeps the volume counts | `a_leaver_gives_…` |
| 674 | Adoption checked no free room, though it runs just when disks are fullest, and a peer's calls can ask for it at any volume. A failed write stops the validator | It has the same floor as a hand-over | `nobody_adopts_without_…` |

**What is left.** The status says "whole" once a validator has its own shards. The adopted ones follow after it has itself found the others silent for seven minutes.
