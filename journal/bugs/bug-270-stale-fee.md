# 270. `fee()` missed a rise behind a load balancer

**How it showed.** It quoted 1, 47 s after a rise to 50 was final, and the transfer paid 50. A model that tested the clients, and wrote none of them, found it.

**The cause.** Only a status tells of a pending change. A cut-off node gave the status, and healthy ones the barrier and the proof.

**The fix.** If the status is over a replay window behind, `fee()` asks for it again, and so do Rust's balances. It fails if no node is current.

**The test.** `no_fee_is_quoted_by_the_epochs_of_a_node_that_is_far_behind`, in Rust and TypeScript. An earlier form of each failed before.

**The cost.** A long stall allows no quote.

**Two failed attempts.** TypeScript first asked again only if the block was not dated now. Its test passed, and the real balancer still gave 1, for there the barrier came first and its block was new. The next try failed there too: the request for the change then reached the stale node, whose empty page passed for an answer. Rust had the same hole. A status now counts only once the change that it tells of has come. The tests cover all three.

**Tested again.** A second model found that `pay --dry-run` still quoted the old fee, in 2 of 200 calls. It went by the epochs that reading a balance had happened to bring. It now calls `balance_to_spend`, which fails unless they are current. `a_dry_run_quotes_no_fee_while_…` failed before.
An older test needed a dry run to pass though every status was stale, which is this bug. Its `stale_proxy` now gives a current status between a barrier and its balance, and nowhere else.
