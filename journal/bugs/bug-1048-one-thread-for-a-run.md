# 1048. One thread checked a whole run of signatures

**Found** by a model that read the project's tests and records, where it was known issue K72.

**How it showed.** Half of eight validators take 3 ms for each signature. Under protocol 1 no leader was skipped. Under protocol 3 several were in a row, and the promise check had seen seven.

**The cause.** Whole signatures are cut into small jobs for slow workers. A run of halves has one equation, so one thread took all of it, for longer than the timeouts allow, while the others stood idle.

**The fix.** Each part of a run gives its share of the equation's sum, as a point, and the part that ends last adds them up. If that does not vanish, the run is checked whole as before, so the library still judges every refusal, and what is valid has not changed. [Another page](../a-slow-minority.md) has the other options. The figures after the fix were taken together with two rules from there, which have not shipped.

| forecasts | seeds | the longest wait for an outcome, in ms: geometric mean; worst |
|---|---|---|
| before | 6 | 2,148; 5,219 |
| after | 12 | 835; 1,565, and never two leaders skipped in a row |

**What it costs.** Nothing on workers that keep up, for their runs stay whole. Slow ones pay 3% more for parts of 1,024, and 80% more for parts of 64. A forged run costs them one more sum.

**The tests** are `transfers_that_are_about_to_expire_do_not_swamp_the_slower_half`, which no longer expects a miss, and `a_long_run_is_checked_in_parts_and_one_forgery_fails_it_in_whatever_order_they_end`. Every aggregate in `agreement.rs` is also summed in parts, in each backend.
