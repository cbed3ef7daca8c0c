# Seats that nobody can take from a merchant

**The problem.** At 25def5c the desk had 262,144 seats for transfers that are unanswered, or whose answer is unread. Whoever found none was
told `busy`. Three kinds of client took them all, while `/health` said 200.

- Copies of one pending transfer each held a seat, and each raised the sender's standing. One that [could not be paid](unpayable.md) was pending for 100 s.
- A connection in the worst standing could always have 64 seats, and there can be 8,192 connections. Each also filled about 350 KB of buffers.
- A connection in good standing could take any seat, and kept it by not reading.

**The options.** Only the last was built.

| option | why not, or why |
|---|---|
| one seat for all copies of a transfer | Each line is still owed an answer, so memory is unbounded or the copies are refused. It does nothing about the other two. |
| a connection may hold as many as are left free | Each hoarder halves what is left, and gives none back. Eighteen leave nothing. |
| when all are taken, close whoever holds most | Among 8,000 small hoarders, that is the merchant. |
| keep the upper half for those in good standing, as before | One good transfer buys the standing, and 512 lines of junk come in before it is lost. |
| **own seats, seats that must be earned, and closing those who do not read** | [Chosen](../docs/design/server.md#fair-shares). Nobody is refused, and the seats that matter cost one good transfer for every two. |

Since nobody is refused, a line without a seat no longer exists, nor does the second limit that bounded those.
An answer now keeps its seat until the socket has taken it. A connection's buffers went from 64 to 8 KiB, and the kernel is told to take no more than
32 KiB that it cannot send.

**What ran.** Four validators as real processes, with 2,000 transfers a second and merchants that never fail over, on a shared Xeon of 32 cores
whose load average was 45 to 125. One run each. The runs before the mend lasted 45 s, and the others 180 s. The last row of each scenario is
of a seed that was not used on the way. The rise is from the run's middle third to its last, and 30 MB are allowed.

| scenario | code | p99 | in the victim's region | told `busy` | most memory | rise |
|---|---|---|---|---|---|---|
| `copies` | 25def5c | none: 28,646 unanswered | | 265,036 | 152 MB | |
| `copies` | d6e1c30: only [the outbox](unpayable.md) mended | 1,104 ms | | 8,334 | 253 MB | |
| `copies` | **ef34c0b** | 758 ms | 753 ms | 0 | 144 MB | 10 MB |
| `hoarder` | d6e1c30 | 5,118 ms | 5,501 ms | 24,347 | 294 MB | |
| `hoarder` | **ef34c0b** | 770 ms | 779 ms | 0 | 249 MB | 19 MB |
| `deaf` | d6e1c30 | 4,042 ms | | 67,675 | 2,674 MB | |
| `deaf` | 68fc2f7: the seats, with buffers of 16 KiB | 770 ms, but a watcher heard of slots 30 s late | | 0 | 727 MB | 44 MB, a miss |
| `deaf` | b2a4b9d: a lane for strangers' transfers | 734 ms | | 0 | 711 MB | 37 MB, a miss |
| `deaf` | 7e6ba42: half as many open seats | 969 ms | | 0 | 695 MB | 48 MB, a miss |
| `deaf` | **ef34c0b**: buffers of 8 KiB | 790 ms | 826 ms | 0 | 537 MB | 20 MB |

The commits are named as they landed. Each ran on a slightly earlier state of the rest of the validator.

**Wrong guesses.**

- The deaf streams shared a lane with those who follow events, each of whom then had one 8,000th of it. So there are [four lanes](../docs/design/server.md#lanes).
- We took the rise for waiters that pile up before the archive once the flood's transfer has expired, and made them fewer and smaller. It did not help, and a
  count showed few waiting there. The HTTP library holds up to three read buffers for a connection whose input waits, and halving those did: side by side
  on one seed, the rise was 56 MB with 16 KiB and 17 MB with 8.

**The price.** A request's head may have only 8 KiB. In one noisy pair of runs the API's thread took 11.5 µs for a transfer, and 10.2 before.

**Not fixed.** A deaf crowd still costs about 60 KB a connection, and the kernel's buffers besides. One who sends good transfers at about the chain's
whole rate can fill the reserved seats, as it can fill the chain. Then a merchant's stream has only its own seats until hoarders are closed.
