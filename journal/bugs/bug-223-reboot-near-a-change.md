# 223. One reboot near a change made the chain wait for `confirm`

**Found** on `3bd97c64` by a model that read our journal.

**How it showed.** A validator that only the next epoch needed rebooted 25 slots before the boundary. Its fence lay beyond, so it did not pass it, and too few voted in the new epoch to give it another.

**Cause.** We asked whether its earlier self could have *voted* beyond the boundary block, which takes nine windows to rule out. But to sign in the next epoch, that self needed a proof of the end, and so a final block at the boundary or later.
An honest voter for that block would be among the 60% of voters that answer. That is the bound which already keeps an answer from trailing a receipt.

**The fix.** If that bound is a window before the boundary block, a validator with an unconfirmed log votes from the new epoch's first slot. The spare window lets a first copy of the key that was only cut off [notice the gap](bug-218-a-key-votes-twice.md).

**The tests.** `one_that_rebooted_before_the_boundary_block_needs_no_operator_in_the_next_epoch` fails without it. The model of `resume.rs` has the rule, and finds a double vote if it is one window bolder.
That model had reboots and failed reads, but no leap. It now has, and finds [205](bug-205-sleeper-loses-its-log.md) when that fix is left out.

**What it cost.** A validator that enters an epoch a window late sends a round of hellos.

## An empty or old disk

A model that tested the fix found that it leaves out an empty disk, and a backup that peers have revoked. The chain then stood at the boundary for good, in 3 runs of 3. The rule now holds for any disk.

**Why no key votes twice.** The argument uses nothing on the disk.

1. An earlier life signed in the next epoch only with a proof of the end. So 60% had voted for a block at the boundary or later before this life began.
2. The 60% that answer this life's nonce share an honest validator with those. It is voting, so it remembers that vote, or has passed a fence beyond it. Either way its answer names that slot or a later one.
3. So if no answer comes within a window of the boundary block, no earlier life has signed in the next epoch, and the log is complete from its first slot.

Step 2 fails if those who answer are retired keys, which can replay their epoch's end. So the rule has the guards that a fence has: no source, trusted hash or note on the machine says that a later epoch has begun, and the peers tell of one history.
A source that learns of the new epoch first can thus cost a validator this rule. But then that epoch has made a block without it, and gives it a fence.

**A wrong guess.** We had thought that to drop `has_log_to_lose` was enough. The rule also asked that peers' histories were not being compared at all, which left out every new machine. And it lacked the first of those guards.

## A validator that is needed among the suffix blocks

It kept its log for the next epoch, and so did not pass its fence. If its answers show the same as above, it now passes, and logs that this fence is *lasting*. Without that entry, a kill among the suffix blocks would turn a wait for `confirm` into a halt.
The entry names its fence, and a later life's fence is always higher. Release 0.2.0 passes over it, and the format stays 7. A checkpoint grows by up to nine bytes.

**The tests.** `an_epoch_begins_though_it_needs_those_who_have_just_lost_…` runs an old disk, an empty one and a new machine on real processes, and fails without the fix. Two tests of `lifecycle/tests/boundaries.rs` were the expected failures.
The model has both rules. It finds a missed epoch if only a log may cross, a lost log if the entry is not kept, and a double vote if a later fence inherits it.

## What is left

A validator whose answers come from the last window before the boundary block, or later, gets neither rule.

| its answers show | it cannot be told from |
|---|---|
| votes for the boundary block | a backup of one to which liars gave the proof of the end, and that has voted in the new epoch |
| votes in the window before | a copy beside a first that is cut off, and would come back with no gap to notice |

If the chain needs it, this is a reboot or a lost disk in a stall. The first takes `confirm` or an anchor on a device, and the second takes 60% without it.
