# 1023. A dead or cut-off node answered for its whole balancer

**Found** by a model that tested the clients, and wrote none of them.

**How it showed.** A reader's list had a node with retired keys, and a balancer over honest nodes and one that was dead or cut off. The program and Python took a forged receipt, `submit` called a paid transfer expired, `watch` delivered a forged payment, and a follower stored forged blocks. `renew` and `epochs` failed behind such a balancer with nobody lying.

**The cause.** The wait for every node was a delay, and not a condition. It asked each URL once, took any failure or status for that URL's word, and returned nothing, so a proof was believed however it had ended. This was the third round in which a lost honest answer became a forgery.

**The fix** is [a lease](../../docs/guide/writing-a-client.md#the-lease). `survey.rs` has the rule, over a trait, so that [the table of cases](../../docs/lease-vectors.json) runs in simulated time. `lease.rs` dates and renews it, and every check of an answer takes its verifier from one. The three variants of the wait, the exception for one URL and the rule of three quarters are gone.

| option | |
|---|---|
| Demand a majority of the URLs | It fails closed, but one live node of three could no longer pay (D47). |
| Give up a refused connection after three tries | A node that restarts, or a balancer with many dead ones, could have been heard within nine slots. |
| Keep the whole lease between runs | A run would sign by a fee or a change that is minutes old. |
| Keep only who was given up, until that lease ends | It was built, and gave those one slot in later runs. That [let a forgery through](bug-1154-a-remembered-silence.md). |
| **Keep nothing between runs** | Each run waits nine slots for a node that it cannot hear. |
| Date a lease strictly, with no least term | With a short replay window, or near a boundary, a survey beside a dead node outlasts its own lease, for ever. |

Three things were tried, and failed tests. To ask for the height only after the lease made signing in a fresh stall wait for read barriers, so both are asked together. A request every slot held 24 sockets at a silent URL, so it now holds eight. To wait 24 slots for a node that says a boundary has passed, and gives no block, let one liar hold up every payment. That word only disputes the grace, as before.

**What it costs.** A listed node that refuses connections or is unhealthy now delays a first lease as a silent one did, and so does a stall. That holds for each run of the program, and for `balance` too. Near a retirement's boundary such a node can hold a call up for 2.4 s. A node that names a change and never proves it costs 9.6 s, which [stops short calls](bug-1155-an-unproven-change-stops-short-calls.md). `transfer` allows 8 s for signing whatever its `--timeout`, where it allowed 4.

That breaks D227, which allows the wait only for a silent or `busy` node, and not before signing. It is an open bug, with two expected failures: [`a_node_that_refuses_the_connection_is_not_waited_for`](../../crates/client/tests/liars/freshness.rs), and TypeScript's [`a silent validator is not waited for to sign`](../../clients/typescript/test/failover.test.ts).

| `tidewater transfer`, ms (median of 5, in turn; 4 validators; a busy machine) | 0.4.0, first run | next run | with the lease, each run |
|---|---|---|---|
| one URL | 389 | 405 | 411 |
| three that answer | 405 | 395 | 398 |
| the third refuses connections | 404 | 406 | 4,001 |
| the third is silent | 3,622 | 3,617 | 3,969 |

The last column was timed on first runs. While silence was remembered, a next run took 399 and 799 ms in the last two rows. The new program was built with the `dev` profile, which is optimised. Python shares this code, and was not timed.

**What is left** is L2: no honest node could be heard. A URL counts as heard at its first healthy status, so a balancer must not have the forger itself behind it.

**In TypeScript.** TypeScript's rule is in `lease.ts` and `hearing.ts`, and it runs the same cases on a simulated clock. Its one door is `Ties.tie`, which waits for a lease and marks the proof: the check refuses any proof without that mark. Requests for a status's proof are repeated too, a varying number of times, or a balancer that deals in turn could give each to a stale node. `lease.test.ts` has the balancers.

| a new TypeScript client's first payment, ms (median of 5, in turn; 4 validators; a busy machine) | 0.4.0 | with the lease |
|---|---|---|
| one URL | 419 | 348 |
| three that answer | 354 | 346 |
| the third refuses connections | 220 | 3,832 |
| the third is silent | 3,627 | 3,983 |
| any later payment | about 400 | about 400 |

**The tests** are `a_dead_or_cut_off_node_behind_a_balancer_does_not_answer_for_it` and the rest of [`leases.rs`](../../crates/client/tests/liars/leases.rs), and `a_survey_ends_as_and_when_the_table_of_leases_says`.
