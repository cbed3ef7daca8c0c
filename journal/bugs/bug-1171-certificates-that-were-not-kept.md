# 1171. A validator with a choked disk did not keep one-round certificates that it had announced

**Open, K102. Found** on real processes by the model that fixed [1078](bug-1078-slow-disks-choke-the-chain.md), while it tried disks that lack bandwidth. 0.4.0 has it too.

**How it showed.** The checker's rule `one_round` failed at such a validator.

The cause has not been traced, no fix has been tried, and there is no test.
