# 338. Declined transfers held up funded ones

**How it showed.** Behind eight unfunded transfers in `submit_many`, funded ones waited 60 s if one listed node was paused, and 11 of 20 expired at a till. It was found by a model that tested the clients, and wrote none of them.

**The cause.** A batch keeps its place until all of it is settled, and a node that had timed out was taken to hold it, so a declined batch waited for its expiry. Meanwhile Python went on signing.

**The fix.** Only a node that has begun to answer counts as holding a batch. Nothing is signed without room, since [287](bug-287-expired-in-our-queues.md).

**Small batches.** A declined batch keeps its place until a silent node is given up, or at a till until it expires. Since [385](bug-385-slow-source-expires.md), batches fill for up to a slot, so the short burst of `declined_transfers_at_a_till_…` passes. More batches were tried there, and undone.

**What is left.** Eight batches that each have a declined transfer still take all the room, and in TypeScript four do. To merge what is left of batches was not built. `full_batches_with_declined_transfers_…` is expected to fail.

**The test.** `a_paused_node_does_not_keep_a_declined_batch_…` failed before.

**The cost.** Beside a paused node a declined batch ends undecided, as a single transfer does, where it used to end with a proven expiry.
