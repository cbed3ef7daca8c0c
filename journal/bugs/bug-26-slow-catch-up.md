# 26. A validator on a busy machine never caught up

**Found** on `136a673` by an independent attacker of catching up.

**How it showed.** A validator that restarted 1,200 blocks behind, on a core shared with two busy loops, gained 48 blocks in 80 s while the chain gained 202. Over 1,000 jobs waited all the while.

**Cause.** Every 140 ms it asked another peer for the 48 proofs above its tip, whether or not the last 48 had been checked. Copies filled the queue, each new proof waited behind them, and a full queue also stops the reading of blocks.

**The fix.** When the next question is due, it first waits for the checks that are outstanding then.

**Test.** `old_certificates_do_not_pile_up_while_their_checks_are_slow`.

**The first case now.** From the same gap, on such a core, it serves again within 21 s. After 10 s, 11 jobs waited.

**What it cost.** A round trip after each 48 proofs no longer overlaps with slow checks.

**Attacked.** At first it waited until no check at all was outstanding. A liar who was asked once, and sent a true but useless certificate just as the last was checked, put the next question off by 48 checks' waits.
It is now one (`a_liar_who_dribbles_certificates_puts_the_next_question_off_by_one_check`). By reading, a forged proof and a missing one each cost a single question.
