# 114. An upgrade hid another user's turn

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `a947bfe3` by an independent tester of the anchor. It came with `5a087c6c`.

**How it showed.** On `15cec84e` one user ran a validator of 35%, and then another did, on a copy of its folder. After an upgrade the first started on its old folder, in a stall. Its anchor vouched for that, and the chain forked.

**Cause.** [Turns](bug-90-change-of-user.md) had been given new names, so the one that the second user had left passed for a stranger's file.

**The fix.** The former names are read too. Such a turn counts as another user's, whoever has left it, for the two builds did not see each other's, and nothing says which came last. So the start withdraws its anchor, and takes the next.

**The test.** `a_turn_that_an_earlier_build_has_left_counts_until_the_next` fails without it.

**What it cost.** Where an earlier build has left a turn, the first start after the upgrade waits for `confirm`, if that is in a stall.

## What stays open

An earlier build does not see this one's turns. So after a downgrade it may leave none, or one with too low a number. And the names that the builds from `5a087c6c` until [bug 113](bug-113-turn-of-another-chain.md) gave are not read, for a stranger can forge them.
Such a life leaves nothing that the next believes, which is [known issue 1](bug-01-restored-disks.md#what-stays-open-a-life-that-cannot-reach-the-anchor). To delete the former user's anchor at a change of user closes it.

**Attacked.** Another tester repeated those forks, and none worked.
