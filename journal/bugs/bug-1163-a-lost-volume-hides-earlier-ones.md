# 1163. One lost volume hides the history below it after a leap

**Open. Found** by a model that tried to break the fix of [1008](bug-1008-misled-validator-keeps-forged-blocks.md), and wrote none of the code.

**How it showed.** After a change of stake, every file of one volume was deleted. Three of four validators then moved to new disks in turn, with `shares/` copied. None of 8 earlier blocks came, though all their shares were intact. Release 0.4.0 gives them, so the fix of 1008 has caused this.

**Cause.** After a leap the tree of history is filled in from the tip, and cannot pass the lost volume. Every file of a retired committee below it stays untied, and is neither served nor used. Each new disk and each newcomer joins that state. No file is deleted, so by reading the blocks come again once the lost volume is restored.

**No fix has been tried.** Untied cells could be served to peers, who check them against their own root. That helps only while some validator has not leapt, so the tree must also pass a gap, by the snapshot's peaks or a peer's path. Both touch the guard against forged history, which is worse to get wrong.

**The test,** `a_lost_volume_hides_no_earlier_one_after_leaps` in [`known_issues.rs`](../../crates/archive/tests/archive/known_issues.rs), is expected to fail. Its disks are told where the tree stops, so a fix in the tree needs a test with the real store.
