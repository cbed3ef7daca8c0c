# 343. A follower that catches up uses its address's whole share of the proxy

**How it showed.** While a follower fetched 4,000 empty blocks through the shipped proxy, `balance` from its address failed about five times in 23 s. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause,** by reading: it passes 2,000 requests in 10 s, and does not slow down after a 429.

**Open.** No fix has been tried, and no test shows it.
