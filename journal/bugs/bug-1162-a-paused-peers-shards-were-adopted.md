# 1162. A paused peer's shards were adopted in place of the lost ones

**Fixed. Found** by a model that tried to break the fix of [1005](bug-1005-whole-without-adopted-shards.md), and wrote none of the code.

**How it showed.** With 30% excused, two validators of 15% gave up their shares in turn, each while the other was paused for ten seconds. All said "whole". Then the other 40% lost their shares, and 9 of 9 blocks were lost.

**Cause.** A roll call takes whoever has not answered as absent. So the paused peer's shards were vacant, and filled the asker's part. The volume then stayed counted until the next start, though it no longer outlasted losses once the peer was back.

**Fix.** [That of 1161](bug-1161-an-old-copy-passed-the-census.md), with its cost and limits: the volume is counted again once the peer answers, and the true part is then adopted too. The shards that were adopted in error stay, and take room.

**What is left,** by reading: a validator whose extra shards have reached twice its own adopts no more, even if they are the wrong ones.

**The test,** `adopted_shards_are_remade_though_a_peer_is_paused_meanwhile` in [`absences.rs`](../../crates/archive/tests/archive/absences.rs), fails without the fix.
