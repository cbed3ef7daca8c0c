# 229. The error of a final change that could not be applied was dropped

**Found** on `3bd97c64` by a model that reviewed the design. Nobody has found a trigger, so there is no test.

**Cause.** The validator ignored whether the chain took a final change. If it did not, the validator would have voted on past the boundary.

**The fix.** It halts. The latest logged epoch is also read from the last proof now, and not from their count.

## A leap over a block that nobody has synced as final

**Suspected** by [a reader](../suspected-votes.md). The loss itself was not reproduced, but its first step was: an attestation left before its blocks were synced. So a snapshot could be certified, the blocks' voters could leap to it, and a power cut could take the rest's copies.

**The fix.** An attestation waits for a sync, so honest validators with over 40% durably have every block that a certified snapshot passes over. `no_vote_leaves_before_its_sync`, which now traces attestations too, fails without it. It costs one sync for each snapshot.
A first version was in the machine, and shifted the timing that three pinned seeds need. So the node ordered it, and the simulator did not have it.

**In the simulator.** `Job::waits_for_sync` now states the rule once, and both obey it. The oracle also demands of every attestation that its sender has synced the blocks up to its height. Without the wait, the runs of `saved_snapshot.rs` break that at their first snapshot. With it, all 193 tests of the simulator pass on their own seeds. Forecasts cut no power, and do not charge for that sync.

## The chain that could not be fetched

**Closed, as [a hang of the lab](bug-145-hidden-boundary.md).** The one run that showed it had ended its fetch, and its record is gone, so that cause is inferred. What speaks against a lost block:

| evidence | result |
|---|---|
| The lab's hang, reproduced twice in that scenario | the same words from the judge, and every block saved |
| 85 runs of `boundary-kills`, before and after the lab's fix | every block saved |
| 44 more boundaries with 67 kills of all, on 0.3.0, by a model that wrote none of the code | nothing lost |
| The one way to lose a block that a reader found, above | mended, and now checked in every simulated run |

The last trial's records are not in this repository.
