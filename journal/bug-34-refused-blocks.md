# 34. A node refused final blocks that it held

**How it showed.** A validator with bad links fell behind, and for 28 s refused a block that it had given before (`far-behind`). One that restarted in a stall did so for 84 s, until the stall ended (`long-stall`).

**Cause.** One gate stood before every route about the chain, and it was shut until the node had caught up.

**The fix.** A final block, a receipt and a slot's outcome prove themselves, and cannot be out of date. So a node [gives those that it holds](../docs/api.md#a-node-that-is-behind) at any time, unless it knows that its disk was old or empty.
Balances, "unknown", "expired" and "no such block" still wait.

**Tests.** The node's `far_behind_it_gives_what_it_holds_and_nothing_that_may_be_out_of_date` and `a_restart_in_a_stall_still_gives_its_blocks_unless_the_disk_is_known_to_be_old`, and the follower's
`a_restart_with_no_source_in_reach_still_gives_its_blocks`.

**The first cases now.** `far-behind` keeps B3, and `long-stall` keeps B4.

**What it cost.** Promise D25 says that a node which is not `serving` answers only `catching_up`. That contradicts B4, which is the brief's, so D25 is **not kept as it is worded**. [Its judge](../promises/check/README.md) now lets just those answers pass, and holds each against the chain.
Nor is B18, to the letter: a node that cannot know that its disk is old, as after a reboot, gives such answers before it has caught up. They are true for good, and its balances still wait.

## What stays open

A follower takes a source that does not serve for one that is out of reach. So in `reboot-all`, one that lacked the last block refused it for 34 s, while every validator gave it.
It should fetch from such a source, and not count it as having answered. That has not been tried. `a_follower_fetches_from_a_source_that_gives_blocks_and_does_not_serve_yet` is expected to fail.
