# 64. A lost label cost the whole folder, though its spare was sound

**How it showed.** An attacker of the disks zeroed, emptied or removed `label`, in a test of the store. The log was set aside, and the validator started as from an empty disk: no blocks, no votes and no fence.

**Cause.** The label's two copies lie in one file, so one accident takes both. `spare-label` was read only if `label` could not be *read*, and not if it was read and found wrong.

**The fix.** The spare takes the place of a label that is lost too, on the same condition: every file of the log is seen to have its salt. In a folder without a log it is not used, for there is nothing to save.

**Tests.** `a_label_that_is_lost_beside_a_sound_spare_costs_nothing` failed without it. `a_folder_whose_label_is_lost_is_set_aside_and_vouches_for_nothing` now empties the spare as well, and asserts what it did.

**What it cost.** Removing `label` no longer makes a validator start afresh. If the spare cannot be read at that same start, the log is still set aside.
