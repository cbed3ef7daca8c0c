# A proven no within ten seconds

## The problem

A refusal is one validator's word, and whoever has seen a transfer can submit it until it expires. So the only definitive no is an expiry. That took a minute to come, and its proof
was every block that could hold the transfer: a gigabyte when they are full, and over two as JSON. The TypeScript client read those inside a call of two minutes, and began
again after each failure, so on a loaded chain it might never finish.

A short expiry mends only the minute. A transfer that expires 12 blocks from now was valid in the 244 before.

## A proof of absence

Only the last of these was built. The sizes are for 256 full blocks.

| option | proof | against it |
|---|---|---|
| Read only the blocks since the till signed | 46 MB | It can give a false no. The same payment, with the same invoice as its reference, may have been signed and paid earlier. Nor can a merchant know when a payer's wallet signed. |
| A first height in each payment | 46 MB | Sound, but every transfer grows, and a till still cannot fetch that. |
| Validators with over 20% of the stake sign the no | one signature | A client knows three or four of 1,200. They would have to ask each other, for anyone who sends junk. |
| A snapshot's list of spent ids | | It comes every 51 s, and is in the blocks' order. |
| Each header commits to all the ids that expire at its height | 1 kB | Senders choose expiries, and can put six million ids on one. A block could no longer be checked against its header without the ledger. |
| Each header commits to its ids in buckets, by first byte | about 1 MB | No sorting, but anyone can grind ids into one bucket. |
| **Each header commits to its ids, sorted** | 0.45 MB | below |

That list is the *register*. Its proof depends on nothing that the client remembers, nobody can make it larger, and it serves every expiry, so the code that read whole blocks is gone.
Pages of 16 half-ids make an excerpt nearly as small as any: with 8 it would be 15% smaller, for nearly twice the tree.

What it costs:

- 1.16 ms to make a full block's register (the median of 100, on a busy Xeon), between the last slice and the vote. The same again whenever a block is read from the disk or fetched.
- 32 bytes a header. So nine ancestors fit a datagram, where eleven did.
- Up to 140 MB at each node, for the registers of the last 288 blocks. Without them the node would read the gigabyte in the client's place. It does so for older expiries, and once after a restart.
- A tiny request brings half a megabyte, so excerpts have a limit on their upload. It is their own, or a till would queue behind followers' whole blocks.

The excerpts come from the highest block down. Each is then checked as it arrives, against a block that is known to be final, and what one validator has proven need not be asked of the next.
A liar who drips them is raced by another after three slots. A page lists half-ids, of which a sender can make two collide, so a hit is settled by reading that one block.

## The till

A transfer lives for 4.8 s. Less would not outlast a silent first validator (1.2 s) and one leader who censors (1.6 s). More leaves too little for skipped leaders, whose slots add time but no height.

The client used to go round the validators, and wait for all of them before the next round. One that was paused held each round for 9.6 s. Now each is asked again on its own. And a till does not
wait to be told `expired`: after three slots it opens a stream that waits for the last block.

## Slow syncs

`slow-disks` kept breaking D46, and we blamed the chain's pace and the TypeScript client's start. A log of one till's requests showed otherwise: after the barrier, the proof of that very block took up to 2.3 s.
It was read from the log, which says what it holds only between syncs, while receipts with the same proof leave from memory. A till needs two proofs: of the height that it signs by, and of its last block.
The server now keeps the last 25 proofs, and gives one of those until the log has it.

| the slowest no, in seconds | the machine's load | `tidewater` | TypeScript |
|---|---|---|---|
| before; one run | 150 | 10.3 | 13.6 |
| with [overlapping barriers](read-barrier.md#rounds-that-overlap); two runs | 150 | 10.6, 9.7 | 10.9, 12.4 |
| and proofs from memory; two runs | 90, 140 | 7.4, 7.7 | 8.7, 9.1 |

The blocks come no sooner, so `slow_syncs_leave_a_till_half_of_its_ten_seconds` stays an expected failure.

## Measured

[BENCHMARKS.md](benchmarks-before-0.4.0.md#how-long-does-a-till-wait) has the three runs that count. A no takes 5 to 6 s on a chain that keeps its pace, liars or not. On one that is overloaded it takes as long as
12 blocks do, and with a third of the slots skipped that passed ten seconds. No client can mend that while expiry is counted in blocks. Counting it in the blocks' time would not help either, for that moves by at most two slots a block.

- The first try at full blocks had the delays of five continents, a withholding leader and 61,000/s, on a machine with a load of 55. Blocks held 6,400, the generator ran late, and the window had not filled before the load ended. No till paid, and the script passed. It now fails for that.
- An earlier run of `bench-till-liars` (seed 3; 829 answers, none wrong, the slowest after 7,903 ms) showed a TypeScript till paying 1.2 s twice for a silent first validator: for the height, and to submit. It now asks all for the height at once, and
  goes on with one that answered. Its median yes there fell from 2,023 to 721 ms. [Only a new client does so now](merchants-attacked.md).
- No run has had full blocks on a quiet machine, and the register's cost has not been compared end to end with the code before it.
