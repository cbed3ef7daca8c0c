# 39. A heal that pings do not show

**How it showed.** In the simulator, all seals were lost for 200 s, and pings were not. Just after the heal, a leader of 19% sent no block, and its slot took 8.2 s where two are promised.

**The cause.** Timeouts grew after 10 s with nothing final, though nothing that a validator could see was slow. So nothing showed it the fault's end either, and the liar used the long timeouts up.

**No rule mends that wholly.** Let the network delay only what leaders send, for good. To make any block final, voters must at some time T wait over 2 s for a leader who has sent nothing.
Now let the same network heal just as that slot begins, and let its leader be a silent liar. Voters see the same in both. So either such a fault halts the chain for good, or the promise breaks after a fault of length T. Only T can be chosen.

**The fix.** T was 10 s, and is now ten minutes: `last_resort`. Before that, timeouts grow only while pings are slow, or a job has waited a slot for our own workers. Such a stretch ends with its sign.

**The tests** are in [`unseen_heal.rs`](../crates/sim/src/attacks/unseen_heal.rs). `slots_take_two_seconds_at_once_after_a_heal_that_pings_do_not_show` is the first reproduction. It failed before, and now passes on its 24 seeds.
`but_not_if_the_fault_has_outlasted_the_last_resort` shows the limit. That test, and the three about how grown timeouts go back, set `last_resort` to zero, for otherwise none would grow in their time.

**The cost.** A fault that delays only pieces or seals, or a slow network whose pings look prompt only thanks to liars, now stops the chain for ten minutes before timeouts begin to grow. No format changed.
We looked for an ordinary fault of that kind, and found none. Forecasts of 20 validators for 60 s, with round trips of 330, 360 and 390 ms between ten regions, and syncs of 3, 150 and 400 ms, made the same number of blocks before and after: 97 to 146.
