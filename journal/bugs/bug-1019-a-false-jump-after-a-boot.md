# 1019. After a boot, a false jump of the clock dated receipts a day late

**Found** by a model that read the project's records, and shown on real processes by another. Neither wrote any of the code.

**How it showed.** A validator with 30 s of uptime had its clock jump a day ahead. 19 s later a receipt was dated a day late.

**The cause.** [480](bug-480-clock-set-by-hand.md) believed a jump ahead at once in the ten minutes after a boot, and narrowed promise D119 to allow that.

**The fix** deletes that exception, and what [502](bug-502-false-jump-after-a-boot.md) had added to limit its harm. D119 has its old words again.

**What it costs.** 480 is back, as the lesser bug: a clock that was wrong at the start, and is then set by hand, dates blocks by its old setting for two more minutes. A restart ends that at once. No reading tells the two cases apart, and a header has room for only one reading. A false jump misdated a chain whose clocks had been right, and could hold its time still for 20 minutes.

**The test** is `after_a_boot_a_jump_either_way_is_believed_only_once_it_has_lasted_two_minutes`, which failed before. It replaces three that pinned the exception. The test of 480 is an expected failure again.

**A second case** was found by a model that tried to break this fix. After an outage of over ten seconds the chain has yet to agree with any clock, and every jump was believed until it had. Now only one towards the chain's time is, or one back to the first reading, or any of a clock that was behind the chain. The test is `after_an_outage_a_jump_ahead_is_believed_only_once_it_has_lasted_two_minutes`. An older test pinned the opposite for a clock that is two hours slow after a day's outage. The readings are the same, so that case has joined 480 as an expected failure.
