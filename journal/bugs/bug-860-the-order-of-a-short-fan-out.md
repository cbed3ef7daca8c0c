# 860. The order of a short fan-out cost slots on a full line

**Found** by two forecasts that failed once several changes had come together.

**The fault.** Pieces and seals went to [the nearest quorum first](../nearest-quorum.md) in a committee of any size. Among eight a fan-out leaves at once, so that gains no time.
But a line with no queue drops the end of a burst. We think that this then fell on the farthest validators, who have the least time to ask again.

**The fix.** A committee of up to 128 sends to the farthest first, as 0.3.0 does.

These are forecasts of eight validators on a shared line, with each suspect behind a switch:

| | the start of an overload: seeds of the first ten with a block that was not final in one round | a long backlog, on seed 1: slots skipped |
|---|---|---|
| before | seed 7 | 10.9% |
| without [the earlier fetch](bug-750-full-block-at-the-last-moment.md), which we had suspected | seed 7 | 5.3% |
| **the farthest first** | none | 7.3% |
| both | none | 7.3% |

**This is weak evidence of the cause.** Either switch mends the second column, so that is partly chance, and an overload still comes back on some seeds, as [the known issues](../../docs/known-issues.md) say.

**The tests** are `the_blocks_that_begin_an_overload_of_a_shared_line_…` and `a_long_backlog_does_not_bring_…`.
