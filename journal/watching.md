# Watching many addresses, and finding one payment

## The problem

With 1,000 merchants, the TypeScript client of 0.1.0 delivered none of 1,000 payments, and gave no error. Each of its streams proved the height anew at every block, which is a pairing of
tens of milliseconds. That asked one thread for over a minute's work a second, and a stream only ever threw after two minutes without a first page. This is from reading that code; I did not run it again.
Sharing the proof had mended the pairings, but left a request for each merchant and block, at 80 requests a second.

One run each: 1,000 payments to 1,000 merchants over ten seconds, on a devnet in a debug build that shared three cores with the client and with tests. The lag is from the leader's clock in the block.

| client | delivered | p50, ms | most, ms |
|---|---|---|---|
| `statements`, a request for each | 1,000 | 2,188 | 13,641 |
| `statements`, sharing a watchlist | 1,000 | 164 | 214 |
| `watch` | 1,000 | 99 | 121 |

Streams that begin over 256 blocks back still fetch their first pages one by one. From height 1 of a chain of about 290 blocks, in a release build, all 1,000 payments came, with a p50 of 2,514 ms and a most of 4,717.
By arithmetic, 10,000 such streams would run into the client's timeout, and throw. `watch` is the call for so many.

## How a follower learns the set

Only the last option was built.

| option | why, or why not |
|---|---|
| The client filters whole blocks | Nothing can be omitted, and it remains the way for those who trust no follower. It takes 77 Mbit/s, and TypeScript falls behind near 25,000 transfers a second. |
| `follow --watch FILE` | One set for each follower, and a restart to change it. |
| The set as the body of the stream's request | No state, but an `EventSource` cannot send a body, and each reconnection sends 32 MB. |
| A Bloom filter | A tenth of the upload or less. But a client of plain HTTP would get strangers' payments, and might credit them. |
| **Upload it, and name it by its hash** | A stream is a plain GET. The follower may forget a set whenever it is idle, so nothing is stored, and a bound is easy. |

A page holds transfers of one block, and that block's proof once. So every page proves its own `next`, where a statement's page needs two more requests.
The follower searches each block with two look-ups a transfer, and uses no index. That suits a million addresses, and is slow for a few addresses over a long past. Using the index for short lists is not built.

With full blocks and a million of ten million accounts watched, a block has about 4,600 payments to deliver. The figures are in [BENCHMARKS.md](../BENCHMARKS.md#what-does-each-call-take).

## What `--since` means

Time can leap back, so bisecting the heights can miss a stretch in silence, and its answer would depend on the chain's height. Filtering the account's whole history is exact, and takes as long as that history.
So the meaning is the filter, and the bisection only finds where to begin: the index notes each block that is dated before its parent, and the client bisects between those.
An index of 0.1.0 has no such notes and needs none, for protocol 1 never leaps back. The first block after each start is noted too, which saves reading its parent.

The balance is worked out backwards from the present one, because a follower keeps no earlier balances, and one that began at a snapshot has no start to add up from.
The price is that an old day of a busy account reads every transfer since. A balance in each key of the index would end that, but the index is made from the log, without a ledger.

## Webhooks

One request for each payment, in order, is one payment for each round trip. A whole page is up to 1.5 MB, which common servers refuse. So a message has 25 at most by default, which stays under 100 kB.
The cursor is saved beside the deliveries, and none waits for its sync. A kill repeats what was delivered since the last save.
