# 285. The clients' own retries shut a merchant out of the proxy

**How it showed.** Twelve payments waited 10 s at a node that said `catching_up`. They opened 1,745 connections in 10 s, the proxy allows 500, and none was paid before its expiry. It was found by a model that tested the system beside other programs, and wrote none of it.

**The cause.** A 5xx costs its connection, a sole URL was tried three times at once, and the pause after that was always 200 ms. The proxy counts the connections that it rejects.

**The fix.** The first three tries stay quick. After that the pause is half the time for which the URL has failed, up to 2 s. All calls of one client share ten retries a second at such a URL, and one good answer frees them all. Streams, and the program's wait for a height, pause in the same way. We wrongly took TypeScript to be [unaffected](bug-366-typescript-shut-out.md).

**What else was tried or weighed.** To keep the connection after a 5xx would be free, but behind a balancer of connections a client would then never leave a node that is behind.

**The test.** `payments_that_wait_for_a_node_stay_within_…` failed before. It now has 100 payments, where it had 20.

**The cost.** A payment can be up to 2 s later after an outage. Over about a hundred separate programs at one address can still pass the limit.

**Tested again.** A model that wrote none of it was shut out for good by 30 new sales a second, with no retries at all. We had paced only retries, and had made a status that does not serve cost its connection. Now one URL may cost 60 connections in vain, and then 20 a second. Beyond that a bad connection is kept, and while connections fail, a request fails unsent. `calls_that_fail_at_once_…` failed before.

**The limit failed sound calls.** A model that tested it had 140 of 200 calls fail at a healthy node, ten seconds after one had failed. Each request was charged as a loss before it was sent. Now only a real loss is, and nothing is held back from a URL that has answered within three seconds.
