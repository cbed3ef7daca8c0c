# A validator whose disk hung at a boundary denied every later block

**Who found it.** A model that tested the core, and wrote none of it.

**How it showed.** Its height stayed at the boundary while it knew of 140 later final slots. It said `serving`, `not_found` of each later block, and `too_early` of a payment that was final.

**Cause.** Nothing of an epoch is committed until the end of the one before is synced. But being behind was judged by what is executed, and execution went on.

**Fix.** A validator that waits for that sync is behind once the new epoch has 32 final slots, like any other that far back. That alone left 9 s of `not_found` in the tester's script. So a node that stands at a boundary also passes later blocks on as soon as it knows of three.

**What stays.** It still holds each later block in memory until the disk is back.

**Cost.** At a boundary, a request for a block that the node lacks asks the core for its status.

**Test.** `one_whose_disk_hangs_at_a_boundary_stops_serving_and_passes_later_blocks_on`.
