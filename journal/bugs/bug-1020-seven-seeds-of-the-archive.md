# 1020. In four seeds a member seemed never to make its share, and in three it dropped a volume early

**Fixed. Found** by [the simulator's seeds](../seeds-of-0.4.0.md) of 0.4.0.

**The four were the oracle's fault.** In each, the member had been given an old copy of its `shares/`. The oracle judged by the last file that the member had written, which that copy had replaced. The copy had the right shares, so the member wrote no other.
The simulated disk now records each file's shares beside it, in its backups too, and the oracle reads those. That is stricter: an old copy with the wrong shares could pass before.

**The three were a fast clock.** Silent stake was excused after 60 s by the validator's own clock, which may run 1% fast. No block was at risk, for the shards that had been read outlasted any loss of 40%. It now waits 1% longer, which is four seconds at the defaults. The oracle is unchanged.

**Tests.** All seven seeds are pinned in [`failing_seeds.rs`](../../testing/sim/src/attacks/failing_seeds.rs). Each failed before.
