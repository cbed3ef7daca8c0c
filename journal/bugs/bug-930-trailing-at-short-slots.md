# 930. With short slots, a validator trailed for ten blocks after it had recovered

A validator judges itself once for each heap of certificates, and took all within 260 ms for one heap. So at 200 ms it judged every second block, and at 100 ms every third.
It began to trail later than the design says, and stopped after 10 or 15 blocks, where D573 says five. Meanwhile it resigned its windows and sent its clients away. It was never released.

Seed 4072350048 showed it: a validator whose workers had been slow still trailed 2.1 s after the healing, and its window was skipped.

**The fix.** A heap is what comes within 65% of a slot. That is the same 260 ms at 400 ms, and nothing changes from there up.
`every_block_counts_however_short_the_slot` and that seed failed before, and pass.
