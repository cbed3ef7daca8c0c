# 269. A brief jump of the clocks in a stall misdated receipts

**Who found it.** A model that tested the voting, and wrote none of the code.

**How it showed.** After a stall of 25 s, all clocks were 30 s slow for one second. For two minutes, receipts were dated 30 s before their payments.

**The cause.** A jump back was believed at once if it fitted the chain, and a stalled chain fits any jump as long as the stall. The return was a jump ahead, and was doubted.

**The fix.** The clock keeps the last setting that the chain agreed with, at its first reading or while the chain moved. A large jump back is believed at once only from a setting that is ahead of that, and a return to it is always believed at once. Protocol 1 is unchanged.

**The test.** `a_brief_jump_back_in_a_stall_misdates_nothing_afterwards` fails without it.

**The cost.** A clock that has drifted over 10 s ahead, and is then set right, is believed only after two minutes.

**Other ways, and wrong guesses.** By reading, machines that boot with the time of their last shutdown still agree with the stalled chain at their first reading, and doubt the true time for two minutes. A clock cannot tell that from a false jump ahead.

**Again, at a restart.** A model that tested the fix, and wrote none of it, reproduced just that, with clocks that were 30 s slow for the first 2 s. Now a jump ahead is believed at once until the chain has been seen to move. `a_slow_clock_that_is_set_before_the_chain_has_moved_is_believed_at_once` fails without it. The cost is that a false jump ahead between a start and its first block is believed for as long as it lasts, as it already was after any stall of over 10 s. To let no first reading agree would have believed false jumps back as well.
