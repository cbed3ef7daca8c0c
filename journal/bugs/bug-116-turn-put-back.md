# 116. A stranger can put back a turn

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `a947bfe3` by an independent tester of the anchor. It came with `5a087c6c`, since which every key that signs leaves [a turn](bug-90-change-of-user.md). It is open.

**How it showed.** A logout cleared the validator's files from `/dev/shm`, and a stranger made a file with the name that its turn had. On an intact disk, with its anchor on a device, the validator then waited for `confirm` in a stall.
When the stranger also filled `/dev/shm`, every start ended with "another user has run" this validator.

**Cause.** A turn is proven by its name, which all can read, and says whose it is by its owner. So one that is put back looks like that of another user who has the key.

**Why it stays open.** The name could include the user. But root takes turns for others, a container may number users otherwise, and a turn that is not recognized costs a fork, as in [bug 114](bug-114-turns-of-earlier-builds.md), where this costs time. That change has not been tried.
Root can delete the stranger's file.

**The test.** `a_kill_needs_no_operator_though_a_stranger_has_put_back_a_turn` is expected to fail. It shows the wait, and not the start that is refused.
