# 545. Payments expired in the client's own queue

**Found** by a model that tested the bounds of [bug 436](bug-436-sockets-without-bound.md), and wrote none of them. It was never released.

**How it showed.** On a healthy chain, with 1,024 files and 7 URLs, 251 of 2,000 Python payments at a point of sale expired at 400 a second. In TypeScript, with 12 URLs, 327 of 1,000 did at 130 a second. With no bound all were paid.

**The cause.** The turns were divided among the URLs, but nearly all transfers go to one. Each turn lasts a block, so one of 7 URLs carried 135 a second, and a transfer that waited for a turn had not left.

**The fix in Rust, and so in Python.** Half of the turns are for requests that are answered at once. A transfer that finds no turn to wait in is handed over by one of those, and only its wait for the receipt queues.
All 2,000 were then paid, in a median of 0.29 s with 59 files. So were 3,000 at once, with 12 URLs.

**That failed in TypeScript,** where more expired than before in four of four pairs of runs, on a crowded machine. Its one thread is the limit, and the second request adds to that. There half of the turns are common to all URLs, so the one in use has over 192, or 480 a second, which is more than a thread signs. The 1,000 were then paid in a median of 0.31 s, as with no bound, against 1.6 s before.
Rust cannot do the same, for it keeps idle connections for a minute, and each URL in turn could hold that many.

**The tests** are `a_submission_that_must_queue_is_handed_over_first_…` and `the URL that gets the transfers is not held to an equal share …`.
