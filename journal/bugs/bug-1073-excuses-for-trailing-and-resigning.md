# 1073. The judges excused two fifths for trailing, and any leader that said it had resigned

**Found** by a model that read the project's tests and records, and wrote none of them.

**How it showed.** The brief allows a fifth to be crashed. The lab's checker, its report and the forecasts left out the times of up to 40% on their own word that they trailed, beside the crashed. Among 1,200, up to 331 were left out of "the slowest outcome". The scenario `uneven-trailing` had dropped B5 and B6 after it broke them.
A window counted as resigned whenever its leader said that it was starved, so a bug that made sound leaders resign would have passed.

**The fix.**

- Those who trail are excused only while they and the crashed hold at most a fifth together. Beyond that none of them is. The report also gives `slot_final_max_with_trailing_ms`, which excuses none.
- A resignation is excused only where the scenario takes processor time from that machine. On rented machines it therefore never is. The promise check's limit on what it may cost shrinks with the slot.
- `uneven-trailing` is judged on B5 and B6 again.

**What it costs.** Runs in which over a fifth trails now break B5, as they always did by its words.

**What is left.** The checker knows that a validator trails only from the statuses in the record, so it can undercount them. The report reads every validator's trace.

**The tests** are `one_that_trails_excuses_only_itself_and_only_while_at_most_a_fifth_does`, `nobody_is_spared_while_over_a_fifth_trails_or_is_down`, and the cases of B14 in `doctor.py`. The former judge missed "two leaders that nothing starves resign".
