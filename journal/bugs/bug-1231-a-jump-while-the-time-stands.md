# 1231. A false jump of the clock was believed while the chain's time stood ahead

**Found** by a model that tried to break the fix of [1019](bug-1019-a-false-jump-after-a-boot.md), on real processes, and wrote none of the code.

**How it showed.** Clocks that had been a minute fast were set right, and their validators restarted. They then jumped a day ahead, and ten seconds later a receipt was dated a day late. That breaks D119.

**The cause.** Any jump was believed of a clock that had started over ten seconds behind the chain, for that clock was taken to be wrong. But a right clock is behind a time that stands, for up to 20 minutes.

**The fix.** A clock counts as wrong only if it is further behind than the time can stand. To drop the exception altogether would make a machine without a battery, whose clock is set by hand, lead the time back by years.

**What it costs.** A clock that started up to 20 minutes behind the chain, and is then set well past the chain's time, is believed two minutes later.

**What is left.** Clocks that were over 20 minutes fast are still taken for wrong after their restart, until the time has leapt back. That takes 24 windows.

**The test** is `a_jump_past_a_time_that_stands_ahead_…`, which failed before.
