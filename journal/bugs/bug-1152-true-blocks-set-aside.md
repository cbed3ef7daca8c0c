# 1152. A follower set true blocks aside, and kept forged ones that ended at the boundary

**Found** by a model that tried to break the follower's fix of 1008, and wrote none of the code.

**How it showed.** A follower had slept through a retirement. A thief among its sources answered first, with a change whose boundary lay below the follower's tip. The follower set its true blocks aside and saved the forged epoch, before an honest source had answered.
In a second case, forged blocks ended exactly at the true boundary. They were never set aside, and each start ended with status 1.

**The causes.** The core acted on any epoch that one source had proven. And it counted a boundary block as checked in the epoch that it begins.

**The fix.** Blocks that contradict a known change are withheld at once, but set aside only under a lease, which a rival prevents. A boundary block is like any other of its epoch.

**What it costs.** A follower that starts exactly at a boundary, with no source, gives no block until it has a later one.

**The tests** are `a_forged_change_that_an_honest_source_disputes_costs_a_follower_no_true_block` and `forged_blocks_that_end_at_the_true_boundary_are_set_aside_too`. Both failed before.

**A second attempt to break it** paused the honest sources for seven seconds, so that the lease had heard only the thief. A tip beyond a change's boundary is now condemned only while most sources also prove a height by that change (`a_forged_change_costs_a_follower_no_true_block_while_most_sources_are_down`, which failed before).
By reading, a thief who alone is heard can still have true blocks moved aside, with a forged block of a later epoch that does not fit them. That is within L2, and nothing is deleted.
