# 1160. Shards that were kept for a dead newcomer were not remade

**Fixed. Found** by a model that tried to break the fix of [1005](bug-1005-whole-without-adopted-shards.md), and wrote none of the code.

**How it showed.** Founders of 30, 24 and 16 admitted 30, which never came up and was excused. The first founder gave up its shares and said "whole". Then the other 40% lost theirs, and 6 of 6 blocks with receipts were lost.

**Cause.** A validator names a volume as adopted only if it has a shard that no keeping committee gives it. The former committee keeps until the hand-over ends, which it never does with over a fifth dead. Each founder's adopted part was the very shards that it had to hand on. So nobody named a volume, and the census counted them all. It takes stakes whose parts fall just so.

**Fix.** If under 80% answers the census, and the latest epoch has begun, every volume that a former committee still keeps takes a roll call. There peers name all the shards that the latest table does not give them.
We did not have peers name such volumes as adopted. By reading, every ordinary hand-over would then have made its heirs adopt each other's shards.

**Cost,** not measured: a roll call for each such volume, at each start while a hand-over is held up.

**What is left,** by reading: if the newcomer answers again but has not copied its shards yet, a validator that remakes its own meanwhile takes no roll call. That became [bug 1167](bug-1167-whole-while-a-further-peer-is-silent.md).

**The test,** `shards_that_were_kept_for_a_dead_newcomer_are_remade` in [`absences.rs`](../../crates/archive/tests/archive/absences.rs), fails without the fix.
