# Certified snapshots

## The problem

A validator with an empty disk fetched and executed the whole chain, which at full load grows by 0.9 TB a day. And a balance was one
validator's word. Both need a root of the ledger that anyone can check against the genesis. The aim was a first vote within 60 s, with 10 million
accounts under 48,000 transfers a second, at a cost of a percent or two of the processor and none of the wait for a receipt.

## Where the root goes

The first design put the root into a header, some blocks after the state that it is of. Every voter works out the header by itself, so each must have
the root in time. What does one do that has not?

| it | then |
|---|---|
| does not vote | 40% that are slow stall the chain, and they are slow just when it is busiest. One that has restarted has lost the state at that height, and must keep or replay it |
| votes for the leader's root unchecked | the certificate says nothing of the root |
| votes if the leader leaves the root out | honest leaders must guess how far the voters have come, and lose their windows when they are wrong |

So the root is in no block. Validators sign it apart, when they are done, and 60% of the stake is a certificate. That takes 1,200 small datagrams
each way and one pairing a validator, once in 51 s. Nothing in voting, leading or the header changed. The manifest holds the header, so the one certificate
proves the block too, and a joiner needs no search for a block that names the root. A validator whose own root differs learns that its ledger is wrong.

Over 20% would be enough to include an honest signer. It is 60%, so that a proof of a balance is as hard to forge as a receipt.

The archive's roots are not in the snapshot, as the first design had them. [Its validators count for themselves](../docs/design/archive.md), and a joiner asks them.

## The tree

| option | for | against |
|---|---|---|
| a trie, kept up with every block | a root at every height | about 24 hashes for each of 38,000 accounts a block, on the path to a vote or beside it |
| pages by account number | no sorting; the genesis's addresses need not travel | cannot prove that an account is empty; its gain is only for accounts of the genesis, which a chain that has run for years has few of |
| **pages by address, hashed afresh** | one tree serves joining and proofs, of zero too; no state between snapshots; the worst case is the usual one | a sort, and all of it hashed each time |

The first two were not built. Addresses are the senders' to choose, so pages hold a fixed count and not a fixed prefix.

The replay window is kept a second time, as one list for each block in the block's order. That needs no sorting, and consecutive snapshots share the lists.
Copying its hash tables would have stopped the core thread for tens of milliseconds. Fetching the window's blocks instead would be 786 MB in place of 88.

## Fetching

Blocks are fetched in segments, each from one peer with one path, since a path beside each datagram would take half of it. Here the tree's upper levels
travel first, 32 hashes to a datagram, for 3% more. Every datagram is then checked by itself, any peer can fill any gap, and nothing unchecked is held.

One wrong guess was found by reading. "Ask anyone but the peer who was asked last" lets two silent peers pass the top fragment between them for ever.
Peers with equal room now take turns.

## The interval

It is no parameter of the genesis. One was tried, and had only one use: to make it small in tests, where the replay window is small already.
A shorter one costs more hashing, and a longer one leaves a joiner more blocks: 128 blocks are up to 393 MB beside the snapshot's 541.

## What it costs

All of this is from a machine that was shared with other work, at a lower priority than that work. None of it is a clean measurement.

`cargo bench -p tidewater-snapshot`, with 10 million accounts and a full replay window, which is 398,871 pages and 541 MB:

| addresses | on the core thread | hashing | restoring |
|---|---|---|---|
| random | under 1 ms | 1.8 s | 4.0 s |
| all alike in their first 16 bytes | under 1 ms | 2.7 s | 3.1 s |

`bench-join.toml` has 10 validators, 10 million accounts, 48,000 transfers a second, and 15% that serve false snapshots. It was run three times.

| load average, of 32 cores | what came of it |
|---|---|
| 50 to 84 | void: the validators got 0.27 cores each, and the chain fell behind before the first snapshot |
| 40 to 52 | the joiner voted after **79 s**, which misses the aim. The chain was overloaded from 17 s after one snapshot until well after the next |
| 18 to 42 | it voted after **57 s**: 4 s to start, 34 s to fetch and restore, and 19 s for 209 blocks. Every transfer was paid. One slot, before the first snapshot, took 2.3 s to be final, so the run failed |

In the last, the `snapshots` thread took 0.028 of a validator's 0.85 cores, or 3.3%. In the seconds of the second and third snapshots the p99 was 1.6 and 1.0 s,
against about 0.8 s around them. All ten validators hash at once there, on one machine, and other seconds were as bad for other reasons.
**The effect on `bench-steady` has not been measured:** its one run was void.

The snapshot came at 18 MB/s from seven honest peers, which is about the least share of their budgets that those who catch up are given. A larger
committee has more peers to ask. In `join.toml`, with 200,000 accounts, a joiner leaps after 2 s and votes at its fence, after 13 s.

## Why joining was slow

On a quiet machine `bench-join` then took 60.6 s. Nearly all of that is bytes over a rate: 541 MB of snapshot, and 7.7 MB for each second since it was taken. Three things held the rate down.

| | now |
|---|---|
| A peer's share for catching up grew only in a slot in which it had refused, and fell to the least in any other. But one who is refused asks for less, so the two kept each other down. | It stays at twice the demand while no queue shows. |
| One peer could have only three quarters of that share, though nobody else wanted any. | It may have all. What a peer serves in all is as it was. |
| A source's window grew by a quarter in a round trip, from 45 kB, and every refusal of a burst halved it again. | It doubles until the first failure, and a burst counts once. |

With 8 validators, 4 million accounts and 16,000 transfers a second, the joiner voted after 21.1 s before and 15.7 s after, once each on a busy machine. The fence alone takes 13 s. A run between those two was void, for the
machine was so starved that the chain fell behind: the peers gave half their usual share, and it took 41.5 s. `forecast-shared-return`, in which 30 come back at once, had the same p99 before and after, and they caught up in 13.9 and 13.0 s at the median.

`bench-join` itself was run once more, in the debug build at a load average near 50, and was void too: the chain carried 29,000 of the 48,000 a second, and was behind from long before the restart. The joiner voted after **93 s**: 4 s to start,
48 s to fetch and restore, and 36 s for 210 blocks. Catching up gives way on an overloaded chain, so there the aim is not met.

Two other ways were weighed, and not built. Leaving out the addresses that the genesis lists helps only a young chain. And a joiner could keep the slices that come while it fetches, but that takes up to 500 MB, and it may have to check their signatures.

## For a follower

A follower has only HTTP. There a request is dear and a megabyte is cheap, so it asks for 512 pages with one path, and not for the tree's tiers. Against four real validators on loopback it had two million accounts in 1.7 s, in one run.

## What is left

- In a small committee whose network shows queues, the share stays at its least, about 25 MB/s from all together. At ten million accounts and the worst age of a snapshot, that works out at 50 to 60 s.
- The hashing sorts afresh and reads every address from memory at random. The last snapshot's order could be merged with the new accounts instead.
- Snapshots are in memory only. After a restart of all there is none until the next, and one who is far behind meanwhile takes the archive's way.
- The simulator's accounts fit one page, and its trees have two tiers. Only the crate's tests and real runs have more.

## Details of the design as built

Such a signature can contradict nothing, and is not logged. But it waits until the blocks up to there are synced, for peers give up theirs when they sync from the snapshot.
