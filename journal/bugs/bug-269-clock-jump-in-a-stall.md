# 269. A brief jump of the clocks in a stall misdated receipts

**Who found it.** A model that tested the voting, and wrote none of the code.

**How it showed.** After a stall of 25 s, all clocks were 30 s slow for one second. For two minutes, receipts were dated 30 s before their payments.

**The cause.** A jump back was believed at once if it fitted the chain, and a stalled chain fits any jump as long as the stall. The return was a jump ahead, and was doubted.

**The fix.** The clock keeps the last setting that the chain agreed with, at its first reading or while the chain moved. A large jump back is believed at once only from a setting that is ahead of that, and a return to it is always believed at once. Protocol 1 is unchanged.

**The test.** `a_brief_jump_back_in_a_stall_misdates_nothing_afterwards` fails without it.

**The cost.** A clock that has drifted over 10 s ahead, and is then set right, is believed only after two minutes.

**Other ways, and wrong guesses.** By reading, machines that boot with the time of their last shutdown still agree with the stalled chain at their first reading, and doubt the true time for two minutes. A clock cannot tell that from a false jump ahead.

**A mend that was undone.** Another model showed that case on real processes. We then believed any jump ahead between a start and the first block. A third model let the clocks jump a day just then, and receipts were dated a day ahead, which 0.2.0 does not do. That breaks D119, so the mend is out.

**The mend that stays.** The readings cannot tell those two cases apart, but the kernel knows whether NTP has set the clock. The first time in a run that it says so, the next reading counts as the first, just as if the start had waited for NTP. Later jumps are doubted as before.
`a_clock_that_boots_at_the_last_blocks_time_is_believed_once_ntp_has_set_it` fails without it. Three real validators, with a library in place of the kernel's clock and its answer, doubted the hour before the mend and believed it after. Synchronized from the start, they ignored the same jump.

It costs the unit its `ProtectClock`, which forbids the question too. With no capability the validator still cannot set the clock. Neither that unit nor a real NTP service was run.

**Still open:** clocks that are set by hand, or by a service that does not tell the kernel. `…_once_it_is_set_by_hand` was expected to fail, until [480](bug-480-clock-set-by-hand.md).
