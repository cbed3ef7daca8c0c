# 1049. 1,200 validators had never carried full blocks

**Found** by a model that read the project's records, and wrote none of the code.

**How it showed.** No run among 1,200 had offered more than blocks hold on machines that could carry it.

**What was done.** [One now has](../where-the-time-goes.md#among-1200). Offered 66,000 a second, 1,200 validators on sound machines carried 57,562 in blocks of 24,000, answered all, and broke no promise. Two windows of 15 were resigned, so `fleet-full-blocks`'s limit of no skipped honest slot is missed. 0.4.0 did not run beside it, so this may be no gain of any change.
