# 975. One who was over 32 slots behind fetched every block that it already had

**Found** among 1,200 real validators, five to a machine, at 32,000 a second. A fifth was away for 12 s, and the last of them voted 53 s after its restart.
After 22 s only 67 of the 240 voted. Nearly all the others had fetched about 53 blocks, where 30 were missed, and were still 12 s behind.

**The cause.** Live slices wait for their parent for up to 128 slots. Once their slot is notarized they get no more checks, and may then make only the notarized block.
But notarizations are forgotten 32 slots below finality. So the block was made, was not known to be notarized, and was thrown away and fetched.
The slices of the next slots still passed for arrived, so nothing else was asked for. That is one block at a time from one source, which is no faster than the chain. Whoever once took 32 slots to close its gap stayed behind until the load ended.

0.3.0 checked such slices to the end, and did not have the fault. Here over half of the windows were skipped or resigned, so 32 slots passed in 5 s, and not 13. That is why smaller runs had not shown it.

**The fix.** A block that is proven final needs no checks when it is made from slices, just as when it is fetched. No bound changes.

These are forecasts, on seed 1 unless they say otherwise.

| | before | after |
|---|---|---|
| `forecast-slow-return`, seeds 1 to 4: of three, caught up within 33 s | 2; 1; 1; 1 | all, within 15.8 s |
| and the blocks that they fetched | 143; 170; 171; 172 | 120 on each |
| 100 validators on that fleet's recorded machines, a fifth away for 24 s: the last has caught up | 10.8 s | 9.3 s |
| the same for 12 s, with 12 MB/s for repair: of 20, caught up within 26 s | 15 | all, within 10.6 s |

The p99 did not change in any of them.

**What was not the cause.**

- **The bound of 128 slots.** Those who were stuck were about 75 slots behind, and still took live slices.
- **Waste in repair.** It sent 123 MB for each, and they fetched 49 blocks of 2.2 MB on average. A fetched transfer takes 160 bytes.
- **Resigning by those who came back.** All 15 windows were resigned by others, 14 of whom never trailed. Most of their machines were 55 to 80% busy, so we take it for [the rule for starved leaders](../resigning.md). Thirteen fell in the 17 s after the return.

**What is left.**

- Five validators shared a machine that lost over half of its time, and fetched at most ten blocks in 22 s. In a forecast, five with a third of three cores need 8 to 20 s for their gap, because pauses shrink their windows.
  Not blaming sources for our pauses brought the blocks more in order, and the slowest no sooner, so it was left out again. [Bug 1210](bug-1210-our-pauses-taken-for-loss.md) is the rest of that.
- For two seconds after the return, the busiest server gave nearly its whole budget, which is six times the share for old blocks. We did not trace what it was asked for.

**The tests** are `one_who_is_far_behind_makes_the_final_block_of_its_slices_…` and `one_who_catches_up_slowly_does_not_fetch_…`.
