# 247. A webhook's 200 did not count unless its body ended

**How it showed.** With Python's `http.server`, the first message was posted every 30 s, and no later one. It was found by a model that tested payouts, watching and statements, and wrote none of them.

**The cause.** The body, which is read only to keep the connection, was under the same timeout as the status.

**The fix.** The status decides. The body gets 50 ms of its own.

**The test.** `a_200_counts_though_its_body_never_ends` fails without it.

**The cost.** Such a server costs 50 ms and a new connection for each message.
