# 1118. `propose` with no option wrote the move to protocol 3

No proposal is to carry an upgrade unasked, and this one cannot be undone. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** With nothing to change, `propose` took the latest protocol for what was meant. **The fix** removes that case. It asks what is to change, and on protocol 1 it writes the move to 2, as its help says. It costs nothing.

**The test** is `a_proposal_with_no_option_…`.
