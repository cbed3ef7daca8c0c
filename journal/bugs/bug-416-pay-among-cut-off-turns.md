# 416. `pay` gives up behind a balancer most of whose nodes are cut off

**Open.** A model that tested the clients on real processes found it, and wrote none of them.

**How it showed.** HAProxy dealt requests in turn to four places, of which three were cut off. `pay` stopped with status 3 after 6 s, for a node "says, with no proof, that the validator is catching up". `transfer`, Python and TypeScript paid there in 2 to 23 s. Nothing was paid twice.

**The cause** has not been traced, no fix was tried, and there is no test.
