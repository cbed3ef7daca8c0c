# The outbox looks each transfer up once

**The problem.** An entry validator spent 2.6 µs of its core thread on each of its clients' transfers, against a roofline of 0.3. The courier's queues held ids, so a transfer's id was looked up nine times in its life and its sender six times, and each removal moved another entry into the gap.

| option | verdict |
|---|---|
| Shards by sender, on threads of their own | Not built. They would read balances while the core writes them, and the simulator would need their interleavings. Each shard would still look up every block's ids |
| **Entries that keep their places** | Chosen. Couriers hold a place and a serial number, and an entry holds its sender's place. Places are given out in rising order, so passes read memory from front to back. An id is looked up when it comes, when a block shows it and when that is final |
