# 1234. A validator whose core hung handed on retired keys' forged blocks

**Fixed. Found** by a model that tried to break the fix of [1052](bug-1052-a-hung-core-denied-final-blocks.md), and wrote none of the code. No release had it.

**How it showed.** One validator's core thread hung while the key with 70% was replaced. A thief then ran the old key. The validator gave the thief's block for a height past the boundary, 8 times of 8, though its log was intact and an honest peer answered.

**Cause.** With no word from its core, it asked its peers for any height, and checked their proofs against the epochs that the core had last known. So only the forgery verified.

**Fix.** That change is undone. We did not bound the height by a change's least delay, as the finder proposed: retired keys can fork right at the hung validator's tip, so no height beyond it is safe.

**Cost.** Bug 1052 is open again.

**The test** is `one_whose_core_thread_hangs_through_a_change_…` in [`hung_disks.rs`](../../crates/node/tests/cluster/hung_disks.rs).
