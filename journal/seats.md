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
| **own seats, seats that must be earned, and closing those who do not read** | [Chosen](../docs/node.md#seats). Nobody is refused, and the seats that matter cost one good transfer for every two. |

Since nobody is refused, a line without a seat no longer exists, nor does the second limit that bounded those.
An answer now keeps its seat until the socket has taken it. A connection's buffers went from 64 to 16 KiB, and the kernel is told to take no more than
32 KiB that it cannot send.
