# 801. A wholly new committee could never change again

Six of 600 fresh seeds with changes of committee never reached their last epoch, such as 3008770009 and 4003770031. In all, a committee had been wholly replaced, and the leavers were switched off once the next epoch had a final block.

**The cause.** Newcomers that begin from a snapshot take [the peaks of history](../root-of-history.md#how-a-validator-gets-the-peaks) from 60% of the ending committee, but did so only if their tip was the boundary block. One that a suffix block has made final is committed only with the next epoch's first, so their tip was below it. All the leavers answered, and nobody believed them.

**The fix** removes that condition. A committee that has not retired is as good a witness at any of its heights. The six pass, and two are now tests.

A seventh, 4003770030, skipped an honest leader. It passes too, but we did not trace it, and the fix may only have changed its course.
