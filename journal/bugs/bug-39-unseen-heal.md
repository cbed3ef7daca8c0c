# 39. A heal that pings do not show

**Found** on `136a673` by an independent attacker of stalls.

**How it showed.** In the simulator, all seals were lost for 200 s, and pings were not. Just after the heal, a leader of 19% sent no block, and its slot took 8.2 s where two are promised.

**The cause.** Timeouts grew after 10 s with nothing final, though nothing that a validator could see was slow. So nothing showed it the fault's end either, and the liar used the long timeouts up.

**No rule mends that wholly.** Let the network delay only what leaders send, for good. To make any block final, voters must at some time T wait over 2 s for a leader who has sent nothing.
Now let the same network heal just as that slot begins, and let its leader be a silent liar. Voters see the same in both. So either such a fault halts the chain for good, or the promise breaks after a fault of length T. Only T can be chosen.

**The fix.** T was 10 s, and is now ten minutes: `last_resort`. Before that, timeouts grow only while pings are slow, or a job has waited a slot for our own workers. Such a stretch ends with its sign.

**The tests** are in [`unseen_heal.rs`](../../testing/sim/src/attacks/unseen_heal.rs). `slots_take_two_seconds_at_once_after_a_heal_that_pings_do_not_show` is the first reproduction. It failed before, and now passes on its 24 seeds.
`but_not_if_the_fault_has_outlasted_the_last_resort` shows the limit. That test, and the three about how grown timeouts go back, set `last_resort` to zero, for otherwise none would grow in their time.

**The cost.** A fault that delays only pieces or seals now stops the chain for ten minutes before timeouts begin to grow. No format changed.
We looked for an ordinary fault of that kind, and found none. Forecasts of 20 validators for 60 s, with round trips of 330, 360 and 390 ms between ten regions, and syncs of 3, 150 and 400 ms, made the same number of blocks before and after: 97 to 146.

**Attacked.** The fix let liars halt a network that was merely slow. The lines of 39% of the stake were given 600 ms more each way, and a liar of 19% answered pings promptly and backed no block. The other 42% saw 60% prompt,
so their timeouts never grew: no block in 300 s, where a `last_resort` of 10 s gave over 100. Now pings are prompt only if under 20% of the stake is voting and fails to answer promptly. Liars alone are too few to feign that after a heal.
`a_liar_neither_hides_a_slow_fifth_…` in [`prompt_liar.rs`](../../testing/sim/src/attacks/prompt_liar.rs) failed without it. It also has the liar answer no ping after the heal, where votes go round and probes pause, among seven validators.
With it, 24 fresh crawls and 100 fresh seeds pass. The cost: while liars answer no ping, a heal shows only when nearly all others have, as it did already with a fifth down.
With 19% withholding and a fifth down, `last_resort` made little or no difference under syncs of 1.5 s, losses of 40 and 60%, or random delays of up to 6 s.
Only read: among 1,200 probes begin after 660 ms and go round in 760, which leaves a silent leader's slot after a heal next to no margin.

## Liars who hid a slow network

**How it showed.** Whoever attacked the fix found two more ways, with lines 600 ms slower and a liar of 19% that backs no honest block.

- **Under a fifth is slow, and others are down.** With 19% slow and 20% down, pings show just what they would on a healed network whose liars answer late. The chain stood until the last resort, which was the fix's doing.
- **Liars back their own blocks.** Each that was final began the 10 s afresh, and shrank what had grown. In the last minute of four, with 39% slow, no honest leader's block was final in two runs of four. This was older than the fix.

**The fix.** Pings do not show the first, but the slot does: the near validators hold a sealed block, and its words do not come. On a healthy network they come within 620 ms of the seal, even if they must be asked for.
So a third stretch is in force only while such words are overdue, and it may grow after 10 s. A leader that is silent, seals late or seals twice cannot use it up, so no heal needs to reset it. It grows four steps at a time, for only some windows show the need.

For the second, a validator counts the windows that it gave up on, less those that were timely. Ten of those count as 10 s with nothing final.

**The tests** are in `prompt_liar.rs`. `nor_does_it_hide_under_a_fifth_…` and `a_liars_own_final_blocks_…` were expected to fail, and now pass unchanged. `nor_do_they_where_it_hides_under_a_fifth` has both at once.
In `a_liar_cannot_use_up_the_wait_for_words_after_the_heal` the liar then shows its seals to few or none, and the oracle times each slot. The tests of an unseen heal pass as they were.

**The cost.** Validators probe, and wait longer for missing words, until enough timely windows have taken the stretch back: up to 94. No format changed.
A needed validator that restarts is no witness for a window, and the others waited for its word: that is [bug 87](bug-87-words-that-never-come.md).
