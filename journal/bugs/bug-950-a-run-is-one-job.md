# 950. Under protocol 3, very slow workers lose leader after leader

**Open.** It was found when the forecasts that pin protocol 1 were first played on protocol 3.

**How it shows.** Among eight at 1,500 transfers a second, half of the stake takes 3 ms for each signature. The most honest leaders in a row that were skipped, in seeds 1 to 24:

| protocol | seeds with two or more | the worst |
|---|---|---|
| 1 | 0 | 1 |
| 3 | 16 | 7 |

In seed 5 the p99 was 3.9 s under protocol 1, 3.7 s under 2, and 9.8 s under 3. `forecast-tight-heal`, whose workers are 40 times as slow, skipped two in a row in three of six seeds under 3, and in none under 1.

**The cause, most likely.** [A run of half signatures](../half-aggregation.md) is checked as one job, where whole ones are shared among the workers in jobs of as few as 16. A run of 300 then takes these workers 0.9 s, which is past the slot's deadline however many of them are idle. We read that from the slots' times, and did not test it.

**Why it stays.** To share one run's check among workers is a new mechanism. A shorter run is a new format, for the slice's length fixes its runs.

**The tests.** `transfers_that_are_about_to_expire_…` and `the_backlog_of_a_partition_…` are expected to miss under protocol 3.
