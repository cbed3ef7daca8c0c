# 63. One flipped bit, and then a leap, gave up sound blocks

**How it showed.** An attacker of the disks found it, in tests of the store. A validator had leapt, and left blocks 400 to 700 behind. One bit was flipped in its checkpoint. It started from the genesis,
leapt again, and those blocks were gone, with no roll call. Likewise a bit in block 10 of 30, and then a leap, cost blocks 11 to 30. They may have been the last copies.

**Cause.** A leap leaves behind the blocks up to the tip, and damage can keep a start's tip below what the log holds. [The fix of 4](bug-04-failed-reads.md) searches the log for the rest, but did so only after a read had *failed*.

**The fix.** It also searches if the start saw a block called final that the tip has not reached since.

**Tests.** `one_flipped_bit_in_the_checkpoint_of_a_leap_costs_none_of_the_blocks_that_it_left_behind` and `nor_does_one_in_a_block_cost_those_after_it` failed without it.

**What it cost.** Such a leap first reads the whole log, which is 0.9 TB with a day of full blocks. That has not been timed. The blocks keep their room until they are dropped in their turn.
