# 229. The error of a final change that could not be applied was dropped

**Found** on `3bd97c64` by a model that reviewed the design. Nobody has found a trigger, so there is no test.

**Cause.** The validator ignored whether the chain took a final change. If it did not, the validator would have voted on past the boundary.

**The fix.** It halts. The latest logged epoch is also read from the last proof now, and not from their count.

## A leap over a block that nobody has synced as final

**Suspected** by [a reader](../suspected-votes.md). The loss itself was not reproduced, but its first step was: an attestation left before its blocks were synced. So a snapshot could be certified, the blocks' voters could leap to it, and a power cut could take the rest's copies.

**The fix.** An attestation waits for a sync, so honest validators with over 40% durably have every block that a certified snapshot passes over. `no_vote_leaves_before_its_sync`, which now traces attestations too, fails without it. It costs one sync for each snapshot.
The node orders this, so the simulator does not have it. A first version was in the machine, and shifted the timing that three pinned seeds need.

## The chain that could not be fetched

That is still put down to [a hang of the lab](bug-145-hidden-boundary.md).
