# 702. Those who came back could not gain on the chain

**Found** by a model that tested the routing around slow validators, and wrote none of it.

**The fault.** One that is over 128 slots behind takes no live slices, so it must be served faster than the chain grows. The share followed the size of live blocks, and came to 0.28 of their rate at each server from half of the limit on.

| times the chain's rate that each gets, among 24 or more, by arithmetic | a fifth is back | 29% is back |
|---|---|---|
| at 24,000 a second, as in 0.3.0 | 6.2 | 3.8 |
| with the share that followed the blocks | 1.4 | **0.85** |
| with a fixed twelfth | 2.8 | 1.7 |
| at 48,000, with the share that followed | 1.1 | **0.68** |
| with a fixed twelfth | 1.4 | **0.85** |

**The fix.** The share is a twelfth of the budget at any load, which is what 0.3.0 gave beside full blocks. A constant and the exception for snapshots go.

These forecasts ran on the old program, with its budget set so as to give each share. The first two rows have two seeds, and the last has one.

| | a twenty-fourth | a twelfth |
|---|---|---|
| 60 validators at 12,000 a second, a fifth away for 12 s: the p99 | 933 and 1,415 ms | 947 and 1,415 ms |
| and when the last had caught up | 5.4 and 5.4 s | 3.5 and 3.3 s |
| `forecast-long-absence`: how many of seven had caught up after 47 s | none | one |

**What is left.** That last case needs about 85 s, where 0.3.0 would need 21. Keeping live slices for longer would mend it without a larger share.
If over a quarter of the stake returns from a long absence to a nearly full chain, all do not gain at once. That was so in 0.3.0 too.

**The test** is `old_blocks_get_as_much_beside_small_blocks_as_beside_full_ones_…`.

**Later** the share [became a sixth](../one-rate.md#the-share), and that last case takes 21 s.
