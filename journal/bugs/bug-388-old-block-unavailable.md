# 388. An old block stayed unavailable after the committee was twice replaced

**Found** by the simulator, in seed 3530301, one of 4,500 fresh seeds with changes of committee. Validator 9 answered a request for block 34 with `unavailable`, when the oracle no longer excused that.

**No block was lost, and the answer was true. The oracle was wrong.** That seed's operators switch leavers off at the next epoch's first block, without waiting for their release. Six newcomers started at 56.6 s, synced from a snapshot at height 40, and made that first block at 57.9 s. The disks, when the oracle complained:

| validators | running | have block 34 whole | have a share of it |
|---|---|---|---|
| 1 to 7, who had left | no | all | all |
| 8 to 13, the committee | yes | none | none |

When we switched the leavers on again in that run, the committee began to copy the missing shares within a second. [The guide](../../docs/guide/leaving.md) tells leavers to wait, and none had been told that it could go.

**The cause.** The oracle [excuses](../../docs/testing.md) `unavailable` while leavers who stopped early have the last copy of a block. It looked for such blocks on the disks of the plan's *last* committee, up to the greatest height among them. Here that was a further, wholly new committee, which had not started. So it looked at no disk, and at no height.

**The fix.** It looks at all honest validators that run. That excuses this case, as the docs said that it did. It excuses less than before where newcomers lack a block that a leaver who still runs has.

**The tests.** `a_block_may_be_unavailable_between_two_changes_only_while_all_who_have_it_are_off` fails without it, as does the seed, which is now pinned. Its second half shows that the same answer is a violation once the leavers run. `blocks_that_left_with_a_whole_committee_come_back_when_it_is_switched_on_again` shows that nothing was lost.

Seed 3550495 later failed under the old oracle in the same way: its six founders were switched off at height 24, and its last committee had not started. It passes now.

**The cost.** None. Tracing it showed [a second fault of the same kind](bug-393-runs-end-before-their-changes.md).
