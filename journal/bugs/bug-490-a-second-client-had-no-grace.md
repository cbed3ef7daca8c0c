# 490. A second Rust client of one chain got no receipts until a boundary

**How it showed.** A model that tested the readers, and wrote none of them, gave two clients one `Chain`, as a program with validators and followers does. Once the first had fetched a retiring change, the second, with one node, refused every new block.

**The cause.** The grace belonged to the client that fetched the change. To the other it looked like one from a file. TypeScript and Python already shared it.

**The fix.** All `Epochs` of one chain share the grace, and a proof that the epoch has begun ends it for all.

**The test.** `a_client_with_one_node_pays_through_a_retirement_that_another_…` failed before.
