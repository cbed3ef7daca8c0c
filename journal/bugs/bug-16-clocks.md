# 16. Wrong clocks misdated every block for years

Protocol 2 closes what this page leaves open: see [a time that can leap back](../leap-back.md). The rest describes protocol 1.

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** The clocks of all eight validators were ten years fast for 50 s. The chain's time leapt there and stayed, so every later receipt proved the same false date.

**Cause.** A leader reported whatever its wall clock read. The rule for leaps withstands a minority of false clocks, but validators may share one source of time, or one machine.

**The fix.** A running validator counts by its uptime, and [believes a jump](../../docs/design/time.md#a-clock-that-jumps) only if the chain's time bears it out. The rule for a block's time is unchanged.
This is in the node and not in the state machine, so the simulator's wrong clocks and its liars still put the rule itself to the test.

**Tests.** `a_clock_that_jumps_ten_years_dates_no_block` has a real validator. The tests of `clock.rs` have each direction, a stall, a suspend, drift, and clocks that are put right.

**The first case now.** The time is 0.8 s behind the truth at the end of the 50 s, and 0.5 s and 0.6 s later on, as it was before them.

**What it cost.** If half the stake starts with slow clocks, putting them right [no longer moves the time](#slow-clocks-that-are-put-right): they must [be told to believe it](#a-restart-made-a-jump-believed). So must machines that were all frozen in a way that their uptime does not show. `ClockWrong` fires for both.

## Still open: a start with wrong clocks, and a way back

At the first start after a boot, a clock that is ten years fast looks the same as a chain that has stood for ten years. So half the stake that starts so still makes the time leap.

We modelled the mirror of the leap: a window is for going back if its leader's clock is over ten minutes below the time, skipped windows count against, and at a support of 24 the time goes to the *latest* reading
among the supporters, so that a liar cannot choose the place. It is as safe from liars as the leap is. In a million windows with 20% lying and 20% crashed, the support never passed 9. From ten years ahead it came back in 38 s, and with those
faults in 163 s at the median and 450 s at the worst of 200 tries.

We did not take it, for [a block's time never goes back](../../docs/design/time.md), and books are kept on that. No rule can have both: once a final block is dated ten years ahead, each later one is either as wrong or earlier.
Going back would also let most clocks, wrong at a start, date new payments into days whose books are closed. So it is a choice between two promises, and we keep the one that merchants have been given.
`a_time_that_has_leapt_too_far_comes_right` is expected to fail.

**Attacked.** A clock that was fast at the start, and was then put right, was believed if it later jumped that far again. Now the first reading stops counting once the chain agrees with another
(`a_first_reading_that_proved_wrong_excuses_no_later_jump`).

**Can that start be bounded?** Not without another wrong date. We went through these, and built none:

| | why not |
|---|---|
| believe a start only so far beyond the last block | A chain that has stood for longer, or is launched late, is then misdated. And each restart goes that far again. |
| ask the peers | After a restart of all they know no more. Where they have kept running, they are the leaders who oppose the leap. |

## A restart made a jump believed

Any start used to believe its clock, so a crash or an upgrade while the clocks were wrong undid the fix. That was a known issue, which an attacker of restarts took up. Now the data folder notes the highest setting that has been believed in this boot, and a start believes none beyond it.
It does believe a lower one, or a clock that was fast at the first start could not be put right by a restart. An operator says that a jump was right by deleting the note, `clock`, and restarting.

`nor_does_it_after_a_restart_unless_its_operator_says_that_it_is_right` has a real validator. Before the fix it proposed a leap of ten years.

The cost: a restart alone no longer mends a time that is behind, as in the next section, or after a virtual machine has been saved and restored with its validator stopped. That time can be mended, and one that is ahead cannot.
A start that cannot read the note warns, and believes its clock.

## Slow clocks that are put right

The fix broke a promise: to one machine, slow clocks that are put right look the same as right ones that jump, so the time stays behind until their operators step in. Two rules were tried against that, and taken out again.

**Attacked.** Each of them believed a false jump, in a test of `clock.rs` that failed with it. Neither ran on real processes.

| the rule | what it mended | why it lost |
|---|---|---|
| believe a jump ahead once it has lasted a thousand times its length | Clocks that were a minute slow were believed after 17 hours | So was a false jump of a minute: `no_jump_ahead_is_believed_for_having_lasted` |
| a clock that has been far behind the chain since the start gives way to a nearer reading | A power cut of machines whose clocks have no battery | A jump could land as far ahead of the chain as the start was behind it, which from 1970 is decades. A right clock that was started a day before `start_ms` believed a jump of two days: `nor_because_the_clock_started_behind_the_chain` |

No rule can have both, for the two cases give the same readings. A time that is behind is mended by operators, and one that is ahead is not.
So `slow_clocks_that_are_put_right_together_are_believed_in_the_end` and `so_are_those_that_started_before_the_last_block` are expected to fail.
Without the two rules, `promises/run clocks` broke nothing, in one run.
