# 343. A follower that catches up uses its address's whole share of the proxy

**How it showed.** While a follower fetched 4,000 empty blocks through the shipped proxy, `balance` from its address failed about five times in 23 s. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause,** by reading: it passes 2,000 requests in 10 s, and does not slow down after a 429.

**The fix.** It asks an `https` source for at most 100 blocks or proofs a second, which is half of what the proxy allows. No node speaks TLS itself, so such a source is behind a proxy. Slowing down after a 429 would have come too late for the address's other programs.

**The test.** `a_source_behind_a_proxy_gets_half_of_what_the_proxy_allows_…` tests the pace by itself. The case was not run again through a real proxy.

**The cost.** A day of small blocks takes 36 minutes from one such source. Two followers that catch up from one address still use all of its share.
