# 1024. A client's own work used up its wait for every node

**Found** by a model that tested the clients, and wrote none of them.

**How it showed.** An honest node took 2 s for each answer. Its status named the later epoch in time, but the proof was a second request, and `transfer` ended with a forged receipt after 4 s. In TypeScript, 91 changes, a padded status or a browser's queue did the same.

**The cause.** One timer of nine slots ran over the requests, the downloads and the pairings. Whoever had not finished counted as silent.

**The fix.** Under [the lease](bug-1023-the-lease.md), a node that has named a change gets 24 slots, and as many after each change that is proven. Time is counted in steps of a quarter of a slot at most, so a busy or paused process loses its own time, and not the node's. The survey takes no turn in the client's queues, and fails if the process had no socket to ask with.

**What it costs.** A liar that names a change delays each new lease by 9.6 s. A client in use renews in the background.

**In TypeScript** only running time counts, so neither pairings, nor parsing, nor a caller that blocks the thread use up a node's slots. A browser has six connections to a host and one queue, which a page cannot see. While a URL is being heard, the page's other requests get two. If the survey is still a slot late, the older ones are ended and sent again, and that URL's nine slots begin anew. A fixed cap on payments would have slowed HTTP/2 for nothing, and a clock that stops while the queue is full would let a liar hold up every lease with open streams. Tests: `time in which the thread is blocked …`, and two `in a browser, …`.

**The tests** in Rust are `a_node_that_names_a_change_within_nine_slots_has_time_to_prove_it`, and the table's cases of late proofs and pauses.
