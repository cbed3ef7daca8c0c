# 951. The repair storm's liar gave up every large block

**Found** when `repair-storm` and `forecast-steep-storm-400` were played on protocol 3. Both said that no full block had been withheld. They said so under protocol 1 too, and a short `repair-storm` did on 0.3.0.

**Cause.** The liar codes each slice again, with more spare pieces. Its accomplices sent those back to it, and the honest validator inside held two slices in one place. It kept evidence against itself and gave up the window, which was then skipped.
Among 20 that happened at 5,000 transfers a second, and not at 2,000. No test in `./test` had a storm with large blocks.

**So storms under load showed little.** A real run does not ask whether a block was withheld, and [two records](../earlier-benchmarks.md) [note](../benchmarks-of-0.1.0.md) that few or none were. We did not look for when it began.

**The fix** is in the liar, whose validator no longer sees those pieces. `full_blocks_that_are_kept_from_two_fifths_…` plays a storm of full blocks among 20. Before, its liar's window was skipped and 0.2 MB was repaired. Now 122 MB is, and all hold each block within 820 ms.

**What the storm now shows.** Under protocol 3 the same seed has other leaders. One block was held only after 1,068 ms, against the limit of 1,000, and the liar's blocks stopped at 21,166 transfers. No honest leader was skipped. That is an expected failure.
`forecast-steep-storm-400` now misses too: the last validator held a full block after 1,367 ms under protocol 1, and 1,027 under 3. An earlier record has 501. Every slot was decided within 1.7 s, and no honest leader was skipped. The storms of 1,200 have not been played since.
