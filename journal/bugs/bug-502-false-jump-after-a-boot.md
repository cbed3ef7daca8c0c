# 502. A brief false jump after a boot misdated blocks for two more minutes

**Found** by [a model that tested the clock's rule for boots](../cold-storage-attacked.md), and wrote none of it.

**How it showed.** A validator ran in a time namespace with 15 s of uptime. Its wall clock jumped 15 s ahead for 30 s, and came back. Blocks stayed 15 s late for two more minutes, and the log warned of the true time. A jump of a day, for a minute, did the same after the time had leapt.

**The cause.** [480](bug-480-clock-set-by-hand.md) believes such a jump at once. The chain then follows it, and that counted as the chain's agreement. So the true time was the one in doubt.

**The fix.** The chain's agreement with a jump that was believed only because of a boot counts once that has lasted two minutes, as any other must. Until then a return is believed at once.

**What stays.** Blocks are misdated while the jump lasts, and until the time has come back. If it has leapt by under 20 minutes, it stands still for as long.

**Test.** `a_brief_false_jump_after_a_boot_is_given_up_at_once_though_the_chain_has_followed_it`.
