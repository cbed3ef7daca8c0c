# 1006. A whole copy brought no block back

**Fixed. Found** in 0.4.0 by a model that tested the storage, and wrote none of it.

**How it showed.** Most shares of a volume were lost, and one small validator had its blocks whole. No other would ask it, if all had restarted since the committee grew, or if leavers had stopped before their release.

**Cause.** A small holder was asked only if the roll showed a loss. That counted anyone with a file, in whichever committee gave the most. A former committee had long deleted those shards, and a new one had not copied them.

**Fix.** The roll counts only those who say that they hold all that is due to them in the latest committee. And once cells have failed to come, whole copies and single blocks are asked for, whatever the roll says.
Two more ways to have the bytes and not the block are closed. The seeded model found the second.

- A holder with an old copy refused a run that had grown since. It now names the shards that it has.
- Holders with enough shards, but under a fifth of the stake, could not vouch for their root. Their cells are now decoded all the same, and the blocks must match proven headers.

**What failed.** With the new count alone, retired keys that answered for a committee that was down could set off the search for headers, and an old test caught that. Now 60% of a committee that has not been replaced must have answered.

**Cost.** A stripe whose cells fail may be asked of a liar too. It is checked, so that costs one request.

**What is left.** A validator that has no catalogue of the volume still waits for 60% to answer, or it could keep one that liars have stripped of certificates.

**Tests,** in [`absences.rs`](../../crates/archive/tests/archive/absences.rs): the three `a_whole_copy_…`, `old_copies_of_the_shares_give_a_block_…`, and the model's last step.
