# 1050. Validators that returned to a fully loaded chain never caught up

**Found** by a model that tested the system's limits, and wrote none of it. Two of four validators, with 18% of the stake, were stopped for 55 s at 60,000 transfers a second. They then fell further behind for as long as the load lasted, on 0.17 cores. So did one of three, with slots of 100 ms.

**The cause.** One who is over 128 slots behind takes no live slices, so it must be served faster than the chain grows. A source gave all askers together a fixed part of its budget, whatever their number, and however few could serve.
That was under the chain's rate once about 35% of the keys were away. The budget also grew with the block limit, but not with shorter slots.

**The fix.** The part follows the number of silent validators for each that is heard, so that each can have two thirds of one validator's budget. By default that is 2.2 times the rate of full blocks. It is never less than before, nor over three quarters.
A source whose line is congested, whose pings are late or which is late itself gives only the old part. `Chain::scaled_rate` raises the budget with the transfers that the rules allow in a second.

We did not lend bulk all that live repair leaves, for [that cost leaders their slots](../catching-up.md) when a fifth came back. With a fifth away the part is still a sixth.

| | before | after |
|---|---|---|
| two of four, real processes at 58,500 a second | never | 39 s |
| `forecast-long-absence`, 29% away for a minute: the last has caught up | 20.8 s | 12.8 s |

The finder's other two cases pass too, but four cores carried only 23,000 of 60,000 a second among ten, and 60,000 of 150,000 with short slots. So only the unit tests show those at full load.

**What it costs.** Liars with many silent keys can raise the part to three quarters. They could always ask for the whole budget as live repair, and askers still take turns by stake.

**What is left.** With over 71% of the keys away from a full chain, and equal stakes among them, none gains. Sources that are all congested give only the old part.

**The tests** are `those_who_return_together_each_get_twice_…` and `the_budget_follows_the_transfers_…`.
