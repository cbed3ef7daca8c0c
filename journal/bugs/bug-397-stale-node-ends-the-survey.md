# 397. A node that was behind made a majority with retired keys

**Found** by the model that fixed bug 378, as it asked whether that fix could let retired keys through. The fault was there without it.

**How it showed.** A client knew only the genesis, and had three nodes: one with the founders' retired keys, an honest one that had missed their retirement, and an honest one that took 300 ms. It took the founders' forged block, in Rust and in TypeScript. It is meant to wait nine slots for an honest node.
That was with the tests' nodes. With real processes, `sync_epochs` missed a change beside a relay that hid it and a validator that was cut off. It finds the change without that validator, and with the fix.

**The cause.** The survey of epochs ended once more than half had answered, whatever they said of themselves. The client then took the founders for the latest committee, and put their block to nobody.

**The fix.** Only a node that says it is `healthy` counts towards that majority. The epochs of the others are still taken. `serving` would not do, for a node that is cut off says that.

**The test.** `a_node_that_is_behind_or_cut_off_makes_no_majority_with_retired_keys`, and its twin in `learning.test.ts`. Both failed before with a node that does not serve. The node that is cut off was added afterwards.

**The cost.** Beside a silent node, a survey takes nine slots unless a majority is healthy, as in a stall, or with one node of three cut off. In that case `transfer` took 4.2 s in place of 1.4, and a new TypeScript client's first `receipt` 3.6 s, so a shorter timeout fails.
A model that tested the fix measured that. It also had Python, TypeScript and the program take a forged receipt on real processes before the fix, and refuse it after.
