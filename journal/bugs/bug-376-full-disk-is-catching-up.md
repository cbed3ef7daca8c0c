# 376. A validator with a full disk said that it needed only time

**Found** in our list of known issues, which does not say who first saw it.

**Cause.** Only `/health` had the reason. `tidewater status` and the dashboard read `/v1/status`, which showed a validator that was behind.

**The fix.** The status has `full_disk`, and both say what to do.

**Test.** `a_validator_that_is_behind_for_a_full_disk_is_not_said_to_need_only_time`. No test in CI fills a real disk.
