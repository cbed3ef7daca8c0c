# 106. Committing a long stretch can cost an honest leader its window

**Open.** A fresh seed of the simulator found it: 2700497, on `17c577e`.

**How it showed.** A liar had kept a chain certified and not final for almost four minutes. Just after that ended, an honest leader lost its window, 2.2 s after the heal.

**The cause.** Each validator then had 1,125 blocks to commit, at 1 ms each in this seed, and took one event between two blocks. None of those blocks had a one-round certificate, so on every tick it asked three peers about each of the last 32.
Nobody could answer, for [certificates are kept](../docs/voting.md#what-is-kept) for only sixteen slots below the highest final one. In that second the leader read 1,212 such questions, and under 200 other messages that a trace shows.
The votes that notarized its parent waited behind them for a second. It could not close its block without those, and its slot timed out.

This was seen only in the simulator. A real node [reads by priority](../crates/node/src/runtime/inbox.rs), but these questions are urgent too.

**A fix was tried, and is not in.** Do not ask about a block that is over sixteen slots below the highest final one. With that switched on from the stretch's end, the seed passes. So do all eight seeds of the test below, of which five fail without it.
It came after [the last run of fresh seeds](../BENCHMARKS.md#do-the-simulators-seeds-pass), and it shifts runs, so those would no longer have been of this code.
It does not save every leader. In 16 runs with stretches of two and four minutes, an honest leader lost slots in seven without it, and in four with it. In those four it was the validator that had just come back, and they were not traced.

**The test.** `committing_a_long_stretch_costs_no_honest_leader_its_window`, in [the simulator's attacks](../crates/sim/src/attacks/long_stretch.rs), is expected to fail. To be quick, it has a stretch of one minute, and 5 ms for each block.
