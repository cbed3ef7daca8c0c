# Forwarding with short windows, and with many forwarders

**The problems.** With slots of 200 ms, a window can be over before the one before it is certified, and forwarders still aimed at it. And if all 1,200 validators have clients, each forward holds one or two transfers.

- **Forwarders look two windows ahead.**
- **A leader passes on what has just missed its window.** Those transfers use its own turns at the next leader, and a liar can choose them. So they are at most an eighth of a block, and a backlog is left to its forwarders.
- **A datagram fills for up to 60 ms,** but for no more than half of the time until the next close, and no longer than the leader's answers wait. So a committee of under 80 sees no change.

A sketch also stopped a leader from making up for a late block, so that forwarders could foresee its window's end. We left that out. It lengthens the mean slot, and at 200 ms the second block's close reaches every forwarder in time.

## Figures

**The first two changed nothing in calm forecasts.** Among 50 at 3,000 a second with slots of 200 ms, seeds 5901 to 5903 gave 381 / 601, 400 / 625 and 385 / 595 ms, before and after. Only about 20 transfers a run were forwarded twice. Their sketch gained 10 ms of p99 at 100 ms.
The fill was measured only as a sketch: among 600 at 150,000 a second, forwards nearly halved, and the waits stayed within 20 ms.
