# Telling a validator that it is banned

**The problem.** A banned validator still gets blocks and certificates, so at 25def5c it looked healthy to itself. It went on admitting
transfers that every leader dropped. Its clients waited until those expired, and its operator heard nothing.

| option | why not, or why |
|---|---|
| infer it from forwards that nobody acknowledges | Overload and a bad link look the same, and a validator without clients would never know. |
| a message at the moment of the ban, with its term | It can be lost. The banned forgets it when it restarts, and goes on believing it when the peer restarts and forgets. |
| **one bit in each pong** | Every peer is pinged in turn anyway, so it costs no datagram, and heals after a loss or a restart on either side. The stamp shows that it is fresh. |

A validator believes it of 20% of the stake, since one of those is honest. Below that it goes on serving: a transfer that meets one of those
leaders goes on to the next. The simulator's oracle fails a run in which an honest validator answers `banned`.

**The price** is the wait for the pings: up to 3.2 s in a small committee. Among 1,200, where a round of pings takes 24 s, a fifth of
equal stakes has answered in about 5 s, and the end of a ban takes up to a round to show. Those two are worked out, not measured.

**What ran.** In `floods.toml` on ef34c0b, where one of the flooders forges, its own clients were answered `banned` and went elsewhere.
