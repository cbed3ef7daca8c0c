# 404. After one restored backup, a kill made a sound anchor "an old copy"

**Found** by a model that tested the core, and wrote none of it. It came with our fix of [218](bug-218-a-key-votes-twice.md), and was never released.

**How it showed.** A validator had once restored its data, and passed a fence. Later it was killed during the sync of its anchor's device, while the chain needed it. The chain stood until `confirm`.

**The cause.** A log in which the anchor had gone back was doubtful for good, and only a name that was level with the anchor cleared it. But the name was changed after the anchor.

**The fix.** [The tally](../the-anchors-tally.md) admits the next mark before the anchor says it. On a device that is synced first, for as long as the log is shorter than it once was.

**The test.** The search in `crates/store/src/anchor/tally/tests.rs` cuts each write off at each step, by a kill and by a power cut.

**The cost** is on that page.
