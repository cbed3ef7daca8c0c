# 1168. After a leap, no block beside a lost volume had a path of history

**Fixed. Found** by the model that fixed [1163](bug-1163-a-lost-volume-hides-earlier-ones.md). By reading, release 0.4.0 has it too.

**How it showed.** Two volumes were lost everywhere, and a validator moved to a new disk. It gave the earlier blocks, but no path to the root of history. Once all have moved, no client can verify such a block or renew its receipt, for no headers lead across the gap either.

**Cause.** The tree of history was filled in only from headers. So the nodes over a lost volume went with each old disk, though peers still had them.

**Fix.** A peer that is asked which block is at a height also sends its path. The validator asks about the blocks on both sides of a gap, verifies each path against the root, and keeps its nodes. Those two paths have every node that a block outside the gap needs, so it can pass them on in turn. One honest peer is enough, and its path ties the lower block too.

**Cost.** One more question to each member, and two more answers of under a kilobyte, for each gap in each round. Not measured.

**What is left.** If every validator leaps between the loss and the first root that covers it, nobody has those nodes until the volume is restored. So enact `propose --history-root` soon after a loss. `a_block_below_a_lost_volume_has_a_path_…` is expected to fail. Nodes could be taken on the committee's word instead, which was not tried.

**Tests.** `lost_volumes_hide_no_earlier_one_…` in [`history.rs`](../../crates/cli/tests/program/committee/history.rs) asks each new disk for paths, and fails without the fix. `one_true_path_of_history_…` is in [`vouching.rs`](../../crates/archive/tests/archive/vouching.rs).
