# 113. A turn on one chain passed for one on another

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `a947bfe3` by an independent tester of the anchor. It came with `5a087c6c`.

**How it showed.** A key had voted in a rehearsal. Another user of the machine copied the ending of its [turn](bug-90-change-of-user.md)'s name to the name for the new chain, and every `init` there was refused.

**Cause.** That ending came from the key and the boot alone.

**The fix.** It also comes from the usual anchor's name, which has the chain and the validator.

**The test.** `a_turn_on_one_chain_gives_a_stranger_none_on_another` failed before.

**What it cost.** Turns have new names again, so [some that earlier builds have left](bug-114-turns-of-earlier-builds.md#what-stays-open) are not seen.

**Attacked.** Another tester repeated the stranger's steps, and they blocked nothing.
