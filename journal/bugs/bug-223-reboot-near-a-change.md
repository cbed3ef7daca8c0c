# 223. One reboot near a change made the chain wait for `confirm`

**Found** on `3bd97c64` by a model that read our journal.

**How it showed.** A validator that only the next epoch needed rebooted 25 slots before the boundary. Its fence lay beyond, so it did not pass it, and too few voted in the new epoch to give it another.

**Cause.** We asked whether its earlier self could have *voted* beyond the boundary block, which takes nine windows to rule out. But to sign in the next epoch, that self needed a proof of the end, and so a final block at the boundary or later.
An honest voter for that block would be among the 60% of voters that answer. That is the bound which already keeps an answer from trailing a receipt.

**The fix.** If that bound is a window before the boundary block, a validator with an unconfirmed log votes from the new epoch's first slot. The spare window lets a first copy of the key that was only cut off [notice the gap](bug-218-a-key-votes-twice.md).

**The tests.** `one_that_rebooted_before_the_boundary_block_needs_no_operator_in_the_next_epoch` fails without it. The model of `resume.rs` has the rule, and finds a double vote if it is one window bolder.
That model had reboots and failed reads, but no leap. It now has, and finds [205](bug-205-sleeper-loses-its-log.md) when that fix is left out.

**What it cost.** A validator that enters an epoch a window late sends a round of hellos.

**What is left.** One that is back only at the boundary or later cannot be told from a backup of one that has voted in the new epoch. If that epoch needs it, this is a reboot in a stall, which always takes `confirm` or an anchor on a device.
And one that is needed among the suffix blocks, to make the boundary final, still keeps its log rather than vote there. Its expected failure stays.

**Attacked.** A model that tested the fix found that it leaves out an empty disk, and a backup that peers have revoked, though the argument and the model cover them. The chain then stood at the boundary for good, in 3 runs of 3. The fix to try is to drop `has_log_to_lose` from the rule. That lets more keys vote, so it waits for a tester. `nor_does_one_that_came_back_then_…` is expected to fail.
