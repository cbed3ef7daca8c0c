# 1233. A request that is made at a stale node has already expired

**Open, K98. Found** by a model that tested the program on real processes, and wrote none of it.

**How it showed.** At a follower that had lost its source, `request` ended with 0 and gave `expires=44`, while the chain was at 101. Nobody can pay it, so no money moves, but N62 promises 77 s. `propose` at such a node wrote for a past epoch, which was seen once.

**The cause.** All four clients date a request by `height`, which gives an old height if no node is current.

**Not yet tried.** To insist on a current height would also refuse a request in a stall, which a client cannot tell from a stale node. That seems right, for nobody can pay then either.

**The test** is `a_follower_that_has_lost_its_sources_makes_no_request`, which is expected to fail.
