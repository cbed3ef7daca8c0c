# 526. An upgrade could be a chain's last change

**Found by** a model that tested protocol 3 and the root of history, and wrote none of it.

**How it showed.** Five validators of 0.3.0 had each lost a disk, and then their shares. They were upgraded, and `enact` moved the chain to protocol 3 with only a note that they were "still gathering the history". No later change was ever announced, and `enact` blamed a stall. A follower's blocks brought the history back. With no copy anywhere, no key could have been replaced again, and an upgrade cannot be undone.

**The cause.** Protocol 2 needs no old block. Protocol 3 needs the hash of each, once, before it can keep its peaks.

**The fix.** `enact` refuses the upgrade while a validator that it asks lacks the history or reports lost blocks, unless those that have the history hold 20% of the coming stake. The first fix asked only about the history. A validator of 16% that had been upgraded before the loss then passed it alone. Its message after a timeout names this cause too. To demand answers from 20% in any case would have shut out an operator who can reach only a small validator of its own.

**What remains.** A chain that has lost a header for good must stay on protocol 2. `--force` skips the check, and a small validator that is asked alone may not have noticed a loss yet.

**The test.** `a_chain_whose_validators_have_lost_old_headers_is_not_moved_to_protocol_3_until_they_are_restored` failed before.
