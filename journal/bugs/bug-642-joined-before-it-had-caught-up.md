# 642. A validator joined at a boundary before it had caught up

**Found** by the simulator's seed 3008000020: "2 votes at height 4, but started after 25".

**The cause.** A validator on an old disk had learned from voters that its earlier self stopped before the epoch's end, so it may vote from the next epoch's first slot. But an end proves itself, and came while the blocks were still missing. It announced its fence and let Votor vote at once. In that seed it had left the committee, and cast nothing.

**The fix.** It still notes at the boundary that it has joined, for nothing could show that later. But it begins only once it has caught up.

**The test** is `one_that_learns_of_an_epochs_end_…`.
