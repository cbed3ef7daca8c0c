# The outbox looks each transfer up once

**The problem.** An entry validator spent 2.6 µs of its core thread on each of its clients' transfers, against a roofline of 0.3. The courier's queues held ids, so a transfer's id was looked up nine times in its life and its sender six times, and each removal moved another entry into the gap.

| option | verdict |
|---|---|
| Shards by sender, on threads of their own | Not built. They would read balances while the core writes them, and the simulator would need their interleavings. Each shard would still look up every block's ids |
| **Entries that keep their places** | Chosen. Couriers hold a place and a serial number, and an entry holds its sender's place. Places are given out in rising order, so passes read memory from front to back. An id is looked up when it comes, when a block shows it and when that is final |

## Figures

**It gains about a quarter, and is still five times the roofline.** A throwaway program drove the old forwarder and the new in turn, three times, with 25,000 transfers of its own in each block of 100,000, among a million Zipf accounts. It had the old ledger, without LTO, on a busy machine. Each cell is ns for one of its own transfers, in the best of ten blocks.

| | admitting | sending | reviewing | seeing blocks | final blocks | all |
|---|---|---|---|---|---|---|
| before | 1,303; 1,336; 1,155 | 251; 257; 212 | 45; 44; 44 | 226; 212; 154 | 487; 497; 352 | 2,312; 2,346; 1,917 |
| after | 1,006; 1,167; 987 | 101; 123; 93 | 62; 68; 56 | 147; 180; 172 | 243; 303; 252 | **1,559; 1,841; 1,560** |

Admitting is what is left. We think that most of it is the ledger's look-ups, which the flat ledger has since replaced.

**A whole validator showed no gain.** Four validators at 100,000 a second spent 1.63 cores on their core threads before, and 1.61 after. That was one run each, with the old ledger, built without LTO, on a machine that was busy with other work. Executing each block four times took most of both profiles, and the outbox's table about 6% of the later one.
500,000 a second has not been tried. The leader's queue by sender is unchanged, though piles now pass it by.

[`receivers-not-looked-up`](patches/receivers-not-looked-up.patch) saves one of admission's two look-ups of an account, where the receiver's balance cannot change the verdict. It has been neither built nor run.
