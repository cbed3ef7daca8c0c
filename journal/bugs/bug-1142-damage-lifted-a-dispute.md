# 1142. One flipped bit lifted a dispute

A validator stopped for two rival changes. A bit flipped in that record, and it started with no trusted hash, passed a fence and voted. It was found by a model that tried to break the fix of 1001, and wrote none of the code. No release had it.

**The cause.** The hole cost only the fence, and a chain that moves gives another. After a dispute, that chain is what is in doubt.

**The fix** and its cost are those of [1140](bug-1140-damage-brought-a-testament-back.md).

**The tests** are `a_flipped_bit_anywhere_in_the_log_…` and `a_log_that_is_cut_short_…`, in `crates/store/tests/store/restrictions.rs`.
