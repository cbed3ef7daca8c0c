# 335. A leaver's index is given away while it hands over

**How it showed.** With all 2,048 indexes used, a new key took the index of a leaver, which lost its links and was never released. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** An index is free for the very next proposal.

**The fix.** None was tried: it is open. Which index a key gets is part of the protocol, so to hold one back takes a new protocol number. `enact` cannot check instead, for a release is not on the chain.

**The test.** `a_leaver_keeps_its_index_while_it_hands_over` is expected to fail.
