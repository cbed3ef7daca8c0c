# 229. The error of a final change that could not be applied was dropped

**Found** on `3bd97c64` by a model that reviewed the design. Nobody has found a trigger, so there is no test.

**Cause.** The validator ignored whether the chain took a final change. If it did not, the validator would have voted on past the boundary.

**The fix.** It halts. The latest logged epoch is also read from the last proof now, and not from their count. The other two suspicions of 229 were not looked into.
