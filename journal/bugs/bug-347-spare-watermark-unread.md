# 347. The spare watermark was not read if the first was damaged

**How it showed.** With one more flipped bit in the last sync, a sound log was cut, and revoked as a copy. It was found by a model that tested the store, and wrote none of it.

**The cause.** A damaged `synced` counted as 0. The spare was read only after a failed read.

**The fix.** It is read in both cases.

**The test.** `the_spare_watermark_stands_in_for_a_damaged_one` fails without it.

**The cost.** None.
