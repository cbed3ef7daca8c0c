# 48. A starting node kept its clients waiting

**How it showed.** The check of the promises broke D16 in `bad-index`, on `95dea17`. A follower that had restarted took connections, and answered none for 1.6 s. One of them had asked with `wait_ms=0`.

**The cause.** Both kinds of node opened the API's port before the slow part of a start: a validator before its store, and a follower before its index of statements. The system takes connections for an open port, though nobody serves them.
[The fix of 45](bug-45-small-ones-of-the-node.md) had mended only the wait for a snapshot.

**The fix.** The port is still bound first, so that a clash shows at once. But only the server itself opens it, as it starts. Until then a client is refused, and turns to another node.

**Test.** `it_takes_no_connection_before_it_can_answer` failed without the fix. `a_follower_that_waits_for_a_snapshot_refuses_clients_and_stops_cleanly` now rests on the same code.

**The cost.** Of two nodes that start on one port together, the slower finds out only at the end of its start.
