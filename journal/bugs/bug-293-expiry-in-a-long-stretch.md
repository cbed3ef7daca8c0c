# 293. Funded transfers expire while blocks are certified and not final

**Open.** The check of the promises found it, in `relapse`. [Bug 43](bug-43-expired-or-waiting.md#what-stays-open) has the cause, and shows that no pace of blocks can end it.

**Weighed again, and not built.** Blocks beyond a stretch's first 64 slots could hold transfers, with memory bounded by their number. But a client signs by the last final height, so whatever it signs after a stretch's 150th block has expired already.
So the only whole mend is still to give such blocks no height. That changes every proof of expiry, in every client, and a slip there turns a true `expired` into a false one.

**Rerun.** One run of `relapse`, on an earlier form of [292's mends](bug-292-backlog-expires.md), paid all 65,094. Its liar ends each stretch in time, and another need not.

**Test.** `a_long_stretch_that_is_not_final_only_delays_transfers`, which is expected to fail.

**Weighed a third time.** Transfers in the first 256 slots of a stretch, in place of 64, would carry the advised life through a minute. But validators of 0.2.0 give such a block no vote, so after any stall of half a minute a half upgraded chain would lose every upgraded leader's window.
Blocks with no height would need protocol 3, and no released client could read a chain that enacted it. We built neither: `expired` is true here, and the payer can safely sign again.
