# 901. After a succession, a status did not say what was missing

A validator without `trusted_hash` rightly dropped its peers' proof of a succession, and then said only that too few had answered it. That was [known](../succession-attacked.md).
The fix of [842](bug-842-replace-every-source.md) also fell short, as a model that tested the operators' commands, and wrote none of them found. A follower named the succession only if *all* its sources were refused. But some are likely to be among the lost, and it then advised replacing the survivors.

**The fix.** A validator's status has `told_of_succession`. Any peer can forge one, so `tidewater status` shows no hash, says to ask trusted operators, and is silent while the validator is healthy. An unhealthy follower names the succession if any source is refused.

**The tests** are `a_validator_without_the_hash_says_…` and `a_follower_asks_for_the_hash_though_…`. Both failed before.
