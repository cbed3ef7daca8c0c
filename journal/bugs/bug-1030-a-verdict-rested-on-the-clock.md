# 1030. An offline verdict of "valid" rested on the clock

**Found** by a model that read the journal, and shown by another. Neither wrote the code.

**How it showed.** One of five had left, and the epochs file said so. `verify` of a forged receipt ended with 5 by the right clock, and with 0 by one that was 67 s slow.

**The cause.** The fix of [bug 640](bug-640-offline-checks-refused-fresh-receipts.md) passed a retiring committee while, by this machine's clock, the boundary could not have come.

**The fix** undoes that. An offline check reads no clock, and counts every change that it knows as begun. A kept time that cannot go back was not built, for a new machine has none. A verdict of its own would ask for the same step as `untied`.

**What it costs.** Bug 640's refusals are back, so that bug is open again, and D640 is broken. Once a reader knows of an announced change of keys or stakes, `verify`, `check-blocks` and the libraries' offline checks call that committee's blocks untied. They can be renewed after the boundary, which is about seven minutes away. A client's own checks go on meanwhile.

**In TypeScript.** TypeScript's offline checks read no clock: `isTooSoon` and `isBoundaryToCome` are gone. Test: `offline, an announced retirement refuses its committee's receipts, whatever the clock says`.

**The tests** in Rust are `offline_no_date_or_clock_lets_a_committee_pass_that_a_known_change_retires` and `offline_receipts_pass_until_the_epochs_file_has_a_small_change_…`.
