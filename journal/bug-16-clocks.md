# 16. Wrong clocks misdated every block for years

**How it showed.** The clocks of all eight validators were ten years fast for 50 s. The chain's time leapt there and stayed, so every later receipt proved the same false date.

**Cause.** A leader reported whatever its wall clock read. The rule for leaps withstands a minority of false clocks, but validators may share one source of time, or one machine.

**The fix.** A running validator counts by its uptime, and [believes a jump](../docs/time.md#a-clock-that-jumps) only if the chain's time bears it out. The rule for a block's time is unchanged.
This is in the node and not in the state machine, so the simulator's wrong clocks and its liars still put the rule itself to the test.

**Tests.** `a_clock_that_jumps_ten_years_dates_no_block` has a real validator. The tests of `clock.rs` have each direction, a stall, a suspend, drift, and clocks that are put right.

**The first case now.** The time is 0.8 s behind the truth at the end of the 50 s, and 0.5 s and 0.6 s later on, as it was before them.

**What it cost.** If half the stake starts with slow clocks, putting them right [moves the time only late](#slow-clocks-that-are-put-right), unless they restart. So it is with machines that were all frozen in a way that their uptime does not show. `ClockWrong` fires for both.

## Still open: a start with wrong clocks, and a way back

At a start, a clock that is ten years fast looks the same as a chain that has stood for ten years. So half the stake that starts so still makes the time leap.

We modelled the mirror of the leap: a window is for going back if its leader's clock is over ten minutes below the time, skipped windows count against, and at a support of 24 the time goes to the *latest* reading
among the supporters, so that a liar cannot choose the place. It is as safe from liars as the leap is. In a million windows with 20% lying and 20% crashed, the support never passed 9. From ten years ahead it came back in 38 s, and with those
faults in 163 s at the median and 450 s at the worst of 200 tries.

We did not take it, for [a block's time never goes back](../docs/time.md), and books are kept on that. No rule can have both: once a final block is dated ten years ahead, each later one is either as wrong or earlier.
Going back would also let most clocks, wrong at a start, date new payments into days whose books are closed. So it is a choice between two promises, and we keep the one that merchants have been given.
`a_time_that_has_leapt_too_far_comes_right` is expected to fail.

**Attacked.** A clock that was fast at the start, and was then put right, was believed if it later jumped that far again. Now the first reading stops counting once the chain agrees with another
(`a_first_reading_that_proved_wrong_excuses_no_later_jump`).

**Can a start be bounded?** Not without another wrong date. We went through these, and built none:

| | why not |
|---|---|
| believe a start only so far beyond the last block | A chain that has stood for longer, or is launched late, is then misdated. And each restart goes that far again. |
| ask the peers | After a restart of all they know no more. Where they have kept running, they are the leaders who oppose the leap. |
| keep the doubt across restarts, until a reboot | It would stop a crash or an upgrade from making a jump believed, but not a reboot. And a restart is the one way for an operator to say that a jump was right. |

## Slow clocks that are put right

The fix broke a promise: to one machine, slow clocks that are put right look the same as right ones that jump, so the time stayed behind for good. Two rules now bound that.

- **A jump ahead is believed once it has lasted a thousand times its length.** A minute takes 17 hours, and ten years never come. `slow_clocks_that_are_put_right_together_are_believed_in_the_end` failed before.
- **A clock that has been far behind the chain since the start gives way to a reading that is nearer.** That is a power cut of machines whose clocks have no battery, after which the time stood still.
  `a_first_reading_from_before_the_chain_gives_way_to_a_nearer_one` failed before.

**What it cost.** A jump of half the stake's clocks does now move the chain's time, if it is left for that long while `ClockWrong` fires. The time is then ahead by a thousandth of how long it was left,
and stands still for as much once the clocks are right. Clocks that drift by a thousandth have always done the same. Neither rule has run on real processes.

**What stays open.** A step of a day is believed after nearly three years, or at a restart. Any rule that believes it sooner believes a false jump of a day as soon, and a time that is behind is mended by a restart, while one that is ahead is not.
`clocks_that_were_a_day_slow_are_believed_within_a_month` is expected to fail.
