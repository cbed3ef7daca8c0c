# 338. Declined transfers held up funded ones

**How it showed.** Behind eight unfunded transfers in `submit_many`, funded ones waited 60 s if one listed node was paused, and 11 of 20 expired at a till. It was found by a model that tested the clients, and wrote none of them.

**The cause.** A batch keeps its place until all of it is settled, and a node that had timed out was taken to hold it, so a declined batch waited for its expiry. Meanwhile Python went on signing.

**The fix.** Only a node that has begun to answer counts as holding a batch. Nothing is signed without room, since [287](bug-287-expired-in-our-queues.md).

**What else was tried or weighed.** Declined batches still keep their places until a silent node is given up, or at a till until they expire. `declined_transfers_at_a_till_…` is expected to fail. To count only transfers would leave the connections unbounded, and to merge what is left of batches was not built.

**The test.** `a_paused_node_does_not_keep_a_declined_batch_…` failed before.

**The cost.** Beside a paused node a declined batch ends undecided, as a single transfer does, where it used to end with a proven expiry.
