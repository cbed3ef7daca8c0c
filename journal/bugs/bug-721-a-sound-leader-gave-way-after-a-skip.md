# 721. A sound leader gave way after a skipped window

A leader with a backlog [gives way](../slow-validators.md#where-the-tail-came-from) if its first block holds under a third of the others'. After a skipped window that block is open for only about 125 ms, and holds about 6,900 beside their 24,000.
So a sound leader gave up its window just when the backlog was longest, and another change of leader made that longer. Forecasts of `uneven-third-crowded` and of the bad fleet showed it, and a real `uneven-third-dead` had a window given up with no weak machine running. It was never released.

**The fix.** What a block has tried is scaled to a whole slot. The test is `a_first_block_is_not_small_…`.
