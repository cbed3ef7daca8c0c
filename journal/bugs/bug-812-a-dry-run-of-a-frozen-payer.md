# 812. A dry run said that a frozen account would pay

**Found** by a model that [tested the guardian](../guardian-attacked.md), and wrote none of it.

**The fault.** `pay` reads the sender's account before it signs, and that answer says whether it is frozen. It looked only at the balance. So `--dry-run` passed, and a true run signed every line and sent it until it expired. A thaw meanwhile would have let them through.

**The fix.** A frozen sender is refused where one without funds is. Receivers are not looked up, which would take a request for each: a frozen one's line ends as `unpaid`, with `receiver_frozen`.

**The test** is `a_frozen_issuer_mints_nothing_and_a_thaw_that_was_held_up_is_refused`.
