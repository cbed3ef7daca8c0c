# 388. An old block stayed unavailable after the committee was twice replaced

**Open, and not traced.** The simulator found it in seed 3530301, one of 4,500 fresh seeds with changes of committee. Validator 9 answered a request for block 34 with `unavailable`, when the oracle no longer excused that. We do not know whether the block was lost, or only out of that validator's reach.

It replays on 37e1d1fa and on 75d190d7. No test pins it.
