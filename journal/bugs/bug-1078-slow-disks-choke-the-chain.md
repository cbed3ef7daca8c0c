# 1078. Slow disks at a minority choked the chain

**Found** by a model that looked for the causes of the tail, and wrote none of the code.

**How it showed.** Nine real validators were offered 9,000 transfers a second, and three with 28% of the stake took 600 ms for each sync ([`uneven-slow-disks`](../../scenarios/uneven-slow-disks.toml)). The chain carried as few as 1,528 a second. With that 28% dead it carried all. In forecasts, one slow disk at 8% was enough beside liars who report no capacity.

**The cause.** While a vote waited a slot for its sync, a validator took an eighth off its capacity in every slot. A smaller block makes no sync faster, so nothing stopped the fall before 250 transfers. It had executed each block in time, so it was never late, and its report counted.

**The fix** removes that rule. [Two others were tried](../the-tail-in-forecasts.md#disks), and both failed where all disks are slow.

| real processes, on six shared cores | seed | before: carried a second; p99 in ms | after |
|---|---|---|---|
| 28% takes 600 ms for each sync | 5 | 8,417; 19,318 | all; 982 |
| | 6 | 1,528; never | all; 976 |
| | 7 | 8,193; never | all; 963 |
| 28% writes only 1 MB a second, of the 1.4 that are needed | 5 | 5,796; 10,418 | all; 1,654 |
| all do | 5 | 4,593; never | **3,198**; never |

The figures before, for seeds 5 and 7 of the first case, are the finder's. For the last two cases, a preloaded library made each sync last as long as its bytes needed.

**What it costs.** Where most disks cannot write the load, blocks no longer shrink. Slots stretch instead, and in that one run the chain carried 30% less. It was overloaded, and broke the two seconds, with the rule too.

**The tests** are `slow_disks_make_no_block_smaller_whether_a_minority_has_them_or_all`, `liars_and_one_slow_disk_do_not_choke_the_chain` and `a_slow_disk_lowers_no_capacity_and_a_hung_one_reports_none`.
