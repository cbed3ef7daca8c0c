# 335. A leaver's index is given away while it hands over

**How it showed.** With all 2,048 indexes used, a new key took the index of a leaver, which lost its links and was never released. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** An index is free for the very next proposal.

**The fix.** `enact` refuses a proposal that gives a used index to a new key, unless a validator in the latest epoch says that no hand-over is under way. We had thought that it could not check, since a release is not on the chain. But a validator's status has it.

**The test.** `a_leavers_index_is_not_given_away_unless_a_validator_says_…`. It tests the check alone, for a real chain of 2,048 takes minutes.

**The cost.** Such a chain admits nobody during any hand-over, even if the index is that of a leaver of long ago. `--force` goes ahead.

**Still open.** The protocol still frees the index at once, so a proposal that is posted in another way passes. To hold an index back takes a new protocol number. `a_leaver_keeps_its_index_while_it_hands_over` is expected to fail.

We did not spend a protocol number on that. A release is not on the chain, so a rule could only count epochs or blocks. An epoch can take eight minutes and a hand-over days, so the test would pass and the bug would stay.
