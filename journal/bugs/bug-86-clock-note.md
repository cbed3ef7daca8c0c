# 86. The clock's note forgot a right setting

**How it showed.** An independent tester of the store set right clocks 30 s back, restarted the validators, let the chain follow, and put the clocks right. The time stayed 30 s behind until the note was deleted.

**The cause.** A clock's first agreement with the chain replaces the highest setting that it has believed, for a first reading may be wrong. [The note](bug-16-clocks.md) did not say that there had been one. So after a restart the slow clock's agreement counted as the first.

**The fix.** The note says so, in a last line.

**The test.** `a_setting_that_the_chain_agreed_with_is_believed_again_after_it_has_followed_a_slow_one` failed before.

**The cost.** One more write of the note in each boot. An earlier release cannot read the new note, and believes the clock as it finds it.
