# 1004. Adopted shards were never remade after a lost disk

**Fixed. Found** in 0.4.0 by a model that tested the storage, and wrote none of it.

**How it showed.** With 30% excused, three validators replaced their disks. They never got back the shards that they had adopted, and a loss of 40% then took blocks that should have outlasted it.

**Cause.** The walk that remade them went down from the newest volume, and stopped at the first for which peers had adopted nothing. It took that for the time before the silence. But volumes that were coded before the excuse get adopted shards only when they are dropped, so there is a stretch without any above those that depend on them.

**Fix.** The walk is gone. [The census](bug-1005-whole-without-adopted-shards.md) asks about all volumes at once, and infers nothing of one from another.

**Tests.** `adopted_shards_are_remade_below_volumes_that_have_none`, and the model in [`absences.rs`](../../crates/archive/tests/archive/absences.rs).
