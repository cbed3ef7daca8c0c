# 341. Operators' commands misled at a follower

**How it showed.** `validators` showed every member as silent. `enact` said to run it again. `status` blamed the sources of a follower that waited for its trusted epoch, and named none that had left. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** Each was written with only a validator in mind.

**The fix.** `validators` leaves out what a follower cannot know, and says so. `enact` asks for a validator. `status` names each source that stands still, and the wait for a trusted epoch.

**The test.** `a_devnet_carries_on_after_most_…` has the first two and the sources, and fails without the fix.

**The cost.** None.
