# 1154. A remembered silence let a forged receipt past a node that was up

**Found** by a model that tried to break the lease, and wrote none of the code.

**How it showed.** A list had a node with retired keys and an honest one, which was down during one `tidewater balance`. Two seconds later it was back, and took 0.6 s for an answer. `tidewater receipt` said "Final. The receipt is verified" of a forged payment. 0.4.0 refused it, so this came with [the lease](bug-1023-the-lease.md), and was never released.

**The cause.** A run wrote down whom it had given up. For the next 205 s, later runs gave those one slot and not nine. A far node needs more than that for TCP, TLS and the request.

**The fix** deletes that record. Each run gives each URL nine slots, and only a survey that has done so begins a lease. Within one client, `renew` still hardly waits for a node that its own lease has given up, but that survey lengthens no lease.

To excuse only a node that fails as it did before was considered, and not built. A silent node and a slow one look alike, and three quick failures may be a balancer's dead nodes, which was bug 1023.

**What it costs.** Each run of the program waits 3.6 s beside a node that is silent, dead or unhealthy. 0.4.0 did so for a silent one, but not for one that refuses connections. With the record, later runs waited 0.4 s at most. A client that is kept waits once, as before.

**The test** is `a_node_that_an_earlier_run_gave_up_has_its_nine_slots` in [`leases.rs`](../../crates/client/tests/liars/leases.rs).
