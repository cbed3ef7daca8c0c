# 377. `restore` at a validator of 0.2.0 blamed the user's rights

**Found** with `restore --heights` at a validator that was yet to be upgraded. Who first saw it was not recorded.

**Cause.** A validator hangs up on a stranger, and on a request that it does not know. The command took every hang-up for the first.

**The fix.** It compares its own user with the validator's. If that is not the cause, it says to upgrade the validator.

**Test.** `a_validator_that_hangs_up_on_its_own_user_is_said_to_need_an_upgrade`.
