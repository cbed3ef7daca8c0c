# Measuring what a machine carries

**The problem.** The guide to sizing gave calculated figures, and a chain's block limit was chosen blind. Rented machines of one type differed threefold in [the time that their hosts stole](where-the-time-goes.md).

| option | verdict |
|---|---|
| Time signatures, hashes and syncs in the shipped program, and add them up | No. It takes seconds, but misses what has bound us: one thread, wake-ups, and work that grows with a backlog |
| One run whose load rises in steps | No. Past the ceiling its record grows to gigabytes, and the backlog spoils every later step, so it cannot close in. It stays the way for several hosts |
| Load on the live chain | No. It needs funded accounts, and delays real payments |
| **One steady load after another, by `solo` and `run`** | Chosen. It doubles the load until that fails, and then takes geometric means until the two are within 15% |

A machine has two figures, for `solo` never leads, and leading costs the core thread most. The second is a lone validator, which leads all the time, has every client, and shares the machine with the generator. The lesser counts.
A late generator does not void a trial, for its lateness counts against the chain: a load that passes in spite of it was carried.

**What it does not show.** No real network, no snapshot within ten seconds, and no neighbour who comes later. Each load is tried once, so one bad moment lowers the result. The advice to use half is a judgement: [a quarter to spare was too little](where-the-time-goes.md#what-stands-in-the-way).
