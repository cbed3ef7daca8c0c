# 1012. A succession never moved, if a survivor had just been restarted

That survivor said that its log was missing, and waited for a chain that needed it. `confirm` and a second succession were refused. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** A fence holds for the next epoch only if it lies at or below the boundary block. An ordinary boundary is an activation delay away, but a succession's is not, and here lay one slot below the fence.

**The fix.** A succession follows its survivors' testaments. So a log that holds a testament has all that its key has signed in that succession, and a start counts its fence as lasting. Nothing is written, so a chain that 0.4.0 left stuck moves once it is upgraded. That was seen with real processes.

**What was not done.** The finder proposed that `succeed --hash` append a fence. A fence makes the anchor vouch, so taking the succession again on a restored backup would have cleared its revocation.

It costs nothing. **The test** is `a_survivor_whose_fence_lies_beyond_the_boundary_…`.
