# 493. A forger was believed beside an honest node that said the boundary had passed

**How it showed.** A model that tested the readers, and wrote none of them, had a forger replay the announcement, beside an honest node that gave its status and no block. The client knew of the retirement, had been told that it was over, and took the forged receipt. In 0.3.0 a busy node stopped that.

**The cause.** Only a proof ended the grace. A mere claim left ten seconds of it, or all of it if the block was `busy`.

**The fix.** The claim ends it, unless a majority has granted it. So one liar of two nodes can delay receipts until the boundary, as a busy one could in 0.3.0, and one of three cannot.

**The test.** `a_node_that_says_the_boundary_has_passed_stops_a_forger_…` failed before, in Rust and TypeScript.
