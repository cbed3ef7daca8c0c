# 387. Several `submit_many` at one address are shut out of the proxy in a stall

**Open.** Seven Python clients sent ten transfers a second each through a stall of 25 s. The proxy still rejected them 65 s after it, and 107 of 2,100 had receipts. 0.2.0 does the same. It was found by a model that tested the clients, and wrote none of them.

**The cause,** by reading. Each batch has its own offers, checks of heartbeats and audit, and idle connections are kept for a minute. One client reached 62, and the proxy allows 128.

**To try.** One wait for the height for each client, and a cap on idle connections. No test shows it yet.
