# 1162. A paused peer's shards were adopted in place of the lost ones

**Open. Found** by a model that tried to break the fix of [1005](bug-1005-whole-without-adopted-shards.md), and wrote none of the code.

**How it showed.** With 30% excused, two validators of 15% gave up their shares in turn, each while the other was paused for ten seconds. All said "whole". Then the other 40% lost their shares, and 9 of 9 blocks were lost.

**Cause.** A roll call takes whoever has not answered as absent. So the paused peer's shards were vacant, and filled the asker's part. The volume then stayed counted until the next start, though it no longer outlasted losses once the peer was back.

**No fix has been tried.**

**The test,** `adopted_shards_are_remade_though_a_peer_is_paused_meanwhile` in [`known_issues.rs`](../../crates/archive/tests/archive/known_issues.rs), is expected to fail.
