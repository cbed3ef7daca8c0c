# 34. A node refused final blocks that it held

**Found** on `136a673` by the first check of the promises.

**How it showed.** A validator with bad links fell behind, and for 28 s refused a block that it had given before (`far-behind`). One that restarted in a stall did so for 84 s, until the stall ended (`long-stall`).

**Cause.** One gate stood before every route about the chain, and it was shut until the node had caught up.

**The fix.** A final block, a receipt and a slot's outcome prove themselves, and cannot be out of date. So a node [gives those that it holds](../../docs/reference/api.md#a-node-that-is-behind) at any time, unless it knows that its disk was old or empty.
Balances, "unknown", "expired" and "no such block" still wait.

**Tests.** The node's `far_behind_it_gives_what_it_holds_and_nothing_that_may_be_out_of_date` and `a_restart_in_a_stall_still_gives_its_blocks_unless_the_disk_is_known_to_be_old`, and the follower's
`a_restart_with_no_source_in_reach_still_gives_its_blocks`.

**The first cases now.** `far-behind` keeps B3, and `long-stall` keeps B4.

**What it cost.** Promise D25 says that a node which is not `serving` answers only `catching_up`. That contradicts B4, which is the brief's, so D25 is **not kept as it is worded**. [Its judge](../../promises/check/README.md) now lets just those answers pass, and holds each against the chain.
Nor is B18, to the letter: a node that cannot know that its disk is old, as after a reboot, gives such answers before it has caught up. They are true for good, and its balances still wait.

## A follower took no block from validators that did not serve yet

**How it showed.** In `reboot-all`, a follower that lacked the last block refused it for 34 s, while every validator gave it.

**Cause.** It took a source that does not serve for one that is out of reach.

**The fix.** Such a source proves its height, and is asked for the blocks up to there. Like one that stands still, it does not count as having answered, so the follower does not begin to serve on its word.
Nobody waits for a source that stands still below a block.

**Tests.** `a_follower_fetches_from_a_source_that_gives_blocks_and_does_not_serve_yet`, and `but_it_does_not_serve_on_the_word_of_such_a_source`.

**The first case now.** `reboot-all` keeps B4 and D38, with 2.4 s at most. It costs nothing that we know of.

**Attacked.** Only read, and nothing was found. Such a source moves the frontier only by a proof, and never counts towards the half that must have answered.

## Can a node know that its disk is old?

Not after a reboot. A disk that is put back as it was at some moment is, byte for byte, the disk of a node that lost its power at that moment. Only others could tell the two apart, and B4 asks for that node's blocks even when nobody else can be reached.
A validator already uses what there is: its anchor, and its own votes in certificates. A follower signs nothing, so others know nothing of its past. An anchor would tell it of a restore without a reboot, and would only have it refuse answers that are true, so it has none.
