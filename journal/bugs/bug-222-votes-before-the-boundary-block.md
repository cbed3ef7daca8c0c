# 222. One that restarted as an epoch began voted before it had caught up

**Found** by the simulator's seed 3717802, and left open in 0.2.0.

**Cause.** Answers from before an epoch's first final block name no final slot. Once such a block was final, a ledger within four slots of it counted as caught up, even short of the boundary block.

**The fix.** It must have the boundary block in that case too. That costs it the time to fetch up to four blocks.

**The test.** `one_that_lacks_the_boundary_block_has_not_caught_up_however_near_the_next_final_block_is` fails without it. The seed passes too, but shows nothing any more: other fixes have changed its timing.
