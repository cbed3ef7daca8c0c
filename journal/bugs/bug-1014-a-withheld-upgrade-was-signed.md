# 1014. A validator with `withhold_upgrade` signed the switch

Operators with 36% had run `intend --protocol 3`, and then set `withhold_upgrade`, as the help said. The chain switched. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** The setting only kept the build from adding its own intent.

**The fix.** While it is set, no intent that brings the latest protocol is said or signed, whatever else it changes. `intents` names the setting as the reason, and `intend` refuses a new one. A chain's first change still moves it from protocol 1 to 2.

It costs nothing. **The test** is `a_validator_that_withholds_the_upgrade_…`.
