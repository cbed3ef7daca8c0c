# 840. After a succession, `restore` refused cold storage and new blocks

A model that tested the succession, and wrote none of it, restored a survivor from cold storage. `restore` asked for a trusted hash, which the config had. From a node it took no block of the new epoch. And this is when blocks are likeliest to be missing.

**The cause.** `restore` read its sources from the genesis alone, for the validator checks each block anyway. No source can prove a succession.

**The fix** gives it the validator's own epochs up to the last succession. The config's hash would have shut out a source that is behind it, and a validator takes no block before it knows that epoch.
