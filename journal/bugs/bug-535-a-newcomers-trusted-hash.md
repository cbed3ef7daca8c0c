# 535. A newcomer ignored the trusted hash of its own epoch

**Found** by a model that tested [the one door](../the-one-door.md), and wrote none of it.

**How it showed.** A newcomer started after its boundary, with the present `trusted_hash`. Its one source was the leaver, whose key replayed the activation delay on a copy of its folder, and its honest peers were cut off.
It made 77 forged blocks final.

**Cause.** The hash was dropped if its epoch was the key's first, since a newcomer needs the leavers until that has begun.

**The fix** removes that exception. Like any validator, it waits until 60% of that epoch's stake says that it has not begun.

**What it cost.** A newcomer that sets the coming epoch's hash catches up only once that much is running. The guide asks for no such hash.

**The test** is `a_trusted_hash_guards_a_newcomer_that_hears_only_the_leaver`.
