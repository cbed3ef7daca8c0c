# 106. Committing a long stretch can cost an honest leader its window

What stays open here has [since been mended](../coming-back.md#committing-a-long-stretch).

**Fixed in part: [it still can, less often](#what-stays-open).** A fresh seed of the simulator found it: 2700497, on `17c577e`.

**How it showed.** A liar had kept a chain certified and not final for almost four minutes. Just after that ended, an honest leader lost its window, 2.2 s after the heal.

**The cause.** Each validator then had 1,125 blocks to commit, at 1 ms each in this seed, and took one event between two blocks. None of those blocks had a one-round certificate, so on every tick it asked three peers about each of the last 32.
Nobody could answer, for [certificates are kept](../../docs/design/voting.md#what-is-kept) for only sixteen slots below the highest final one. In that second the leader read 1,212 such questions, and under 200 other messages that a trace shows.
The votes that notarized its parent waited behind them for a second. It could not close its block without those, and its slot timed out.

This was seen only in the simulator. A real node [reads by priority](../../crates/node/src/runtime/inbox.rs), but these questions are urgent too.

**The fix.** A validator [asks](../../crates/validator/src/finality.rs) only for a one-round certificate that its own pool would take. It threw the other answers away, so that costs nothing. The seed passes.

**The tests.** `committing_a_long_stretch_costs_no_honest_leader_its_window`, in [the simulator's attacks](../../testing/sim/src/attacks/long_stretch.rs), plays eight seeds, of which five failed without the fix. To be quick, it has a stretch of one minute, and 5 ms for each block.
`no_one_round_certificate_is_asked_for_that_the_pool_would_refuse` is among [the committer's](../../crates/validator/src/finality/tests.rs).

**Attacked.** An independent tester played other seeds of that test. 13 of 24 fail without the fix, and 3 with it. So **the test shows that the fix helps, and no more:** 16 of 80 seeds still fail, and a change that shifts its eight may turn it red.
In 14 of the 16 the leader had just come back. The fix of [bug 104](bug-104-votes-in-a-heap.md) brings back about 60% of the questions that this one saves, with no clear effect on the failures.

## What stays open

The fix does not save every leader. With it, and before that of [bug 104](bug-104-votes-in-a-heap.md), eight seeds of each of these were played:

| The stretch | To commit a block | Runs that failed | How |
|---|---|---|---|
| one minute | 5 ms | 0 | but see above |
| two minutes | 1 ms | 2 | the validator that had just come back lost a slot |
| four minutes | 1 ms | 0 | |
| two minutes | 5 ms | 7 | an honest leader lost a slot, in six of them one that had not been away |
| four minutes | 5 ms | 8 | a slot waited over 2 s for its certificate |

These were not traced, and no fix was tried. The likely cause is that a validator still takes only one event between two blocks that it commits.
`nor_does_committing_a_stretch_that_is_twice_as_long` and `slots_take_two_seconds_while_a_far_longer_stretch_is_committed` play the last two rows, and are expected to fail.
