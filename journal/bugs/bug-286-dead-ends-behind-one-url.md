# 286. Behind one URL, clients stayed with a dead end

**How it showed.** With one of four nodes cut off or gone: a transfer timed out at a node that did not serve, a batch stayed until all of it expired, one stale refusal ended a funded payment, and a proven no took 11 to 16 s. It was found by a model that tested the clients, and wrote none of them.

**The cause.** A status of 200, a heartbeat and the opening of a stream all counted as progress. One URL's refusal counted as every node's.

**The fix.** A node is judged by its height.

- A connection that brings `serving: false`, or `pending` after a wait, is not used again.
- When heartbeats stand still for three slots, the same URL is asked for its status, and the stream is left if that is ahead. Batches and the follower share this, and TypeScript has its twin.
- When all refuse, the client passes a read barrier and asks again. `POST /v1/transfers` takes `min_height` for that, and a stream begins with a heartbeat.
- At a sole URL, the wait for a transfer's last block is repeated beside a silent one.

**What else was tried or weighed.** To send a batch again whenever its heartbeats stand still would be simpler, but every dead leader would then bring a copy of every batch. Three refusals in a row prove nothing where other traffic turns the balancer. Neither was built.

**The test.** Those of `liars/dead_ends.rs` and `dead-ends.test.ts`, and `a_follower_leaves_a_cut_off_node_…`, failed before.

**The cost.** A refusal takes a barrier and a second request. A node of 0.2.0 is asked again without `min_height`, so its second stale refusal is believed.

**Tested again.** A model that wrote none of it found two regressions in TypeScript, which stopped asking, passed the barrier, and began anew. A till offered nothing for 3.6 s, and a refusal beside a silent node took 30 s in place of 15. The barrier is now a step within one round of asking, and `dead-ends.test.ts` has both cases.

**If every try at the barrier went to the cut-off node too,** that looked like a stall, and its refusal was believed. A client now goes on offering, and asking for a barrier, until one passes or a node shows that it has none. So a true refusal in a stall takes the whole timeout. `a_refusal_is_not_believed_…` was an expected failure, and TypeScript has its twin.

**TypeScript could not drop a connection.** After an answer of a dead end, its next request now says `Connection: close`, ten times a second at most. The test is "a balancer of connections does not keep a payment…". A browser leaves that header out, so it needs a balancer of requests.
