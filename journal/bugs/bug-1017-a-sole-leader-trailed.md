# 1017. A validator that made every block never stopped trailing

**Found** by a model that tested the validator's core on real processes, and wrote none of it.

**How it showed.** A validator trailed at the boundary of a change that left it the only member. It then made blocks, and refused every transfer.

**The cause.** Only another leader's block could take a strike off.

**The fix.** While a validator trails, a notarized block of its own takes one off too.

A review proposed to build the state anew in each epoch instead. That would end only this case, and have a starved machine take clients again at every boundary.

**What it costs.** Nothing measurable: a validator that trails resigns its windows, unless the chain needs it.

**The test** is `one_that_makes_every_block_stops_trailing`.
