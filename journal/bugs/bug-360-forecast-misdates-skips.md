# 360. Forecasts blamed the validator for leaders who were skipped while cut off

**Found** by a model that traced the returning leaders who "count as skipped" in `thin-return`.

**How it showed.** Two to four honest leaders in a row were reported as skipped, in forecasts with a partition.

**Cause.** A slot's start was the slowest validator's. At one who was cut off, every slot of the partition starts after the heal. So windows that had been skipped up to 40 s before, while their leaders were out of reach, counted as lost on a whole network.

**The fix** is in the forecast alone. A skipped slot's leader counts as absent if the slot was first certified during a partition, and the leader learnt that only after it.
In six forecasts like `cut-off`, honest slots skipped fell from 10–24% to 0–3%. None of those, and none of eight of `thin-return`, has two leaders in a row.

**The test.** `one_who_comes_back_over_a_thin_line_has_its_certificates_…` excused skipped leaders, and no longer does. Seeds 7 and 8 reported two in a row before, but the test stops at its first late certificate, and may not reach them.

**The cost.** A second reader found that the rule did not look at the leader's side, so it also excused a connected leader who got the certificate just after the heal. It now requires a side with under 60% of the stake, and `a_partition_excuses_only_the_leaders_that_it_cuts_off` failed before. Earlier counts of skipped leaders in forecasts with a partition are too high, as may be [292](bug-292-backlog-expires.md)'s on thin lines.
