# 460. A fence that was logged again moved into the next epoch

**Found** on `0d26b7ed`, from a lead of a model that read the store.

**How it showed.** A log had a fence beyond the boundary block, which says nothing of the next epoch, and final blocks of that epoch. A start could not read the tail that held the fence. The next one could, and logged it again at the tip's slot.
The log then vouched for votes of the new epoch that it may never have had. No double vote was seen.

**Cause.** `Log::repeat_pledges` raised the fence to the tip, without the filter by epoch that a checkpoint's summary has.

**The fix.** A fence of an earlier epoch is repeated as it is.

**The test** is `a_fence_that_is_logged_again_after_a_failed_read_stays_in_its_own_epoch`.
