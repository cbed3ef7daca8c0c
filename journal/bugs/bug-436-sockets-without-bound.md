# 436. The Python and TypeScript clients opened sockets without bound

**Found** by a model that built a checkout on the clients, and wrote none of them.

**How it showed.** A service has 1,024 files by default. With that limit, 127 of 500 checkouts at once failed in Python, and 128 of 800 at 100 a second around a stall of 5 s. TypeScript had 4,030 files open for the same 500.

**The cause.** Each `sign` asked every node for the height, and each `submit` held a connection to one more node for every three slots that it waited.

**The fix in TypeScript.** Calls that sign within one slot share one question. Each route of each URL has its own turns: 384 submissions in all, and 96 reads. With one limit for a URL, payments that wait in a stall would hold up every read, and a stream would wait for the requests that it makes itself.
To wait for the next question, in place of joining the running one, would double a till's wait beside silent nodes.

Four validators and the client shared two cores of a busy machine. There was one run of each.

| | most files, before | after | median wait, before | after |
|---|---|---|---|---|
| 500 at once | 4,030 | 502 | 17.2 s | 2.8 s |
| 50 a second | 65 | 53 | 0.31 s | 0.31 s |
| the same, with a stall of 5 s | 1,398 | 617 | 4.1 s | 3.4 s |

**The tests** are in `connections.test.ts`. Three of the four failed before, and the fourth guards the sharing.

**The fix in Rust, and so in Python,** has the same two changes, and differs in two ways.

- The limits are shares of the process's limit on files: 3/8 for submissions, [in two halves](bug-545-payments-expired-in-the-queue.md), and 3/32 for each other route, which is 384 and 96 of 1,024. A fixed 384 would hold a program that has raised its limit to about 1,100 single submissions a second.
- Time in the queue is taken off a submission's long poll. Otherwise transfers that are never paid could hold every turn, and the others would reach the front just as they time out.

Only signing shares the question. `height` and `fee` still ask for themselves, so their answers are no older than the call. Streams of blocks, statements and batches take no turn, for their caller opens each on purpose.

`test_connections.py` was an expected failure, and now sets the limit of 1,024 that it speaks of. It counts the client's open files, for its old mock counted closed connections too, and ran out of files itself. With the bound out of reach it sees 1,358, and with it 392, of which 8 are the runtime's. In `liars/connections.rs`, 200 calls asked 200 times before the fix.
