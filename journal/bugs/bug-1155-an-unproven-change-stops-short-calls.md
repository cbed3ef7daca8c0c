# 1155. One liar with no key stops every call with a short timeout

**Found** by a model that tried to break the lease, and wrote none of the code. **It is open.**

**How it showed.** The last of three URLs named epoch 5 in its status, and answered 500 to all else. The other two were honest, and answered at once. Each `tidewater transfer --timeout 9` ended with "nothing was sent within --timeout", and named no node. 0.4.0 paid. That breaks D47. Nothing is lost, and no answer is wrong.

**The cause.** A URL that names a change has 24 slots to prove it, or 9.6 s, and no [lease](bug-1023-the-lease.md) is given meanwhile. It may name one at the end of its nine slots, so the longest wait is 33 slots, or 13.2 s. TypeScript has the same rule.

**Why it is not fixed.** These were considered, and none was built.

| option | |
|---|---|
| Give a URL up once it has refused the proof, or at its nine slots | An honest URL does the same when its node restarts, or its balancer deals the proof to a dead one. The client would then believe retired keys, though it had been told of the change. |
| Let a majority outvote the claim | Retired keys may be most of a list ([bug 890](bug-890-a-quick-majority-of-forgers.md)). |
| Allow `transfer` more than its 8 s for signing | It would overrun `--timeout` further, and help neither `submit` nor the libraries. |

A fix must tell a false claim from a true one whose proof is late, so the status would have to carry that proof.

**Meanwhile,** allow a first call 40 slots, or 16 s, as the default for a payment does, or take the liar off the list.

**The test,** which is expected to fail, is `a_node_that_names_a_change_and_refuses_its_proof_does_not_stop_a_payment_of_twenty_slots` in [`leases.rs`](../../crates/client/tests/liars/leases.rs).
