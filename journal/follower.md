# A node for exchanges

**The problem.** Only a validator of the genesis could run a node. An exchange had to ask strangers for its balances, and to read every
block to find its deposits. [docs/guide/follower.md](../docs/guide/follower.md) says what was built.

## How blocks get to it

| option | why not, or why |
|---|---|
| The validators' UDP links, with keys for followers | Strangers' handshakes and repair would run on the threads that vote. That is the flood of [floods.md](floods.md), by invitation. Not built. |
| The client's stream of blocks, from one validator at a time | It looks at one other validator every 1.2 s, and lets a source trail by three blocks. A liar could keep a follower over a second behind for ever. Archived blocks would come one at a time. Not built. |
| Whole blocks from every source | 9.6 MB/s from each. Not built. |
| **Proofs from all, and each block from the quickest** | One round trip more than a stream. A liar is found out within a slot, and catching up uses several sources. |

The first sketch asked whoever announced a block first. But a liar can always be first, and then stall. So a source's time runs from when the
block is known to exist, whether or not it has announced it. The second sketch asked another source for every block that took over a slot. On a
thin line that makes each block slower still. So only the lowest block is asked for twice.

A true proof can be a weapon too. A source could prove every block through thousands of descendants, which would be in every receipt for
ever, or through a later one each time, so that the log never had a certificate. Hence the search for a shorter proof, and `Core::awaited`.

**What a validator risks.** The API's thread was [shared fairly](crowds.md) already, but not the line: a request of a hundred bytes brings 3.8 MB. So whole blocks
now have a budget of their own, as large as repair's. A client is charged when its block leaves, not when it asks, or one that asks and hangs up could spend it all.

Four validators carried 10,000 transfers a second, a quarter of them through a follower, while 100 connections read blocks from one of them for 40 s. The crowd got 32.2 MB/s.
The follower took 142 of its 150 blocks from the other three, no slot was skipped, and the p99 was 574 ms. That was one run, on loopback, where no line can fill: it shows the budget, not the harm without it.

## Transfers

A validator's verdict has no proof, and its receipt is no sooner than our own block. So the follower reads the answers only to know that the stream is alive.
That removed every rule about what to believe. The price is that a `busy` or a ban at the source costs four blocks, like any silence.

## The index

It could hold each transfer twice, at 160 bytes each time. It holds only "this block mentions this account", in 19 bytes, and a page is read from the blocks,
which a receipt needs anyway. So a damaged index cannot make a transfer up.

A program of a few lines wrote 48,000 such keys a block, for accounts at random among ten million, as fast as it could. One run each, on a shared AMD
EPYC of 32 cores with a load average of 30 to 100, so the times are rough. There are 400 ms between blocks.

| database | blocks | processor for a block | written for a block |
|---|---|---|---|
| redb 5, a B-tree, synced every tenth block | 1 to 100; 201 to 300 | 175 ms; 444 ms | 20 MB; 77 MB |
| fjall 3, a log-structured tree, in one era | 1 to 1,024; 1,025 to 2,048 | 140; 309 | 5.2; 8.8 |
| fjall, eras of 256 blocks | 2,049 to 3,072 | 136 | 5.4 |
| fjall, eras of 1,024 | 2,049 to 3,072; 5,121 to 6,144 | 186; 184 | 6.5; 6.7 |
| the same, with the writer waiting for each merge, as at the chain's pace | 1,025 to 2,048 | 298 | 10.4 |
| **the same, merging 12 tables at a time, not 4** | 1,025 to 2,048 | 210 | 7.0 |
| the same, with eras of 256 | 1,025 to 2,048 | 124 | 4.9 |

The B-tree fell behind the chain within two minutes. The log-structured tree also grew dearer, for every merge writes old keys again. With the era first in the key, old keys
are left alone. The price is one seek for each era searched, 77,000 for a year, which is why eras are not shorter still. SQLite is a B-tree too, and RocksDB needs a C++ compiler; neither was tried.

**A wrong guess.** Eras were 4,096 blocks at first, which is the second row: too long to help.

**Found by accident.** The machine's disk filled during that row's run. One of fjall's threads stopped, and the writer, which was waiting for it, waited for ever. A follower would have
served ever older statements, and hung when told to stop. It now does that waiting itself, and looks for a failure meanwhile.

## What full blocks cost

`benches/full_blocks.rs`, one run, on the same machine at a load average near 12, before tables were merged 12 at a time. The follower was held to two cores. There were
ten million accounts, and 200 blocks for each row. Its two sources were stand-ins on loopback.

| | |
|---|---|
| catching up, until all is indexed | 12.8 full blocks a second, on 1.92 cores |
| one block every 400 ms | 0.74 cores; receipts 51 ms after the block was to be had, p99 125, at most 137 |
| memory | 1,116 MB at most |

400 blocks are less than an era, so the index was cheaper than it will be. By the table above it settles near half a core, which puts the whole at about one. That sum is an estimate.

**From real validators.** In `scenarios/bench-follower.toml` the follower is confined to two cores, and one merchant of four knows nobody else. At 60,000 transfers a second for a minute it took 0.99 cores and 553 MB, and every
transfer was paid. That was one run of the debug build, with AVX-512, at a load average near 25. Two earlier runs were void, for other work held that above 100.

## Planted bugs

Four were planted, and the tests missed one: an index without senders. In the tests' chain, the account was paid in every block in which it paid, so those blocks were read anyway.
The checker caught it in a real run. The chain now has blocks of each kind, and the tests catch it too.

## In the simulator

| option | |
|---|---|
| Run the sources' tasks on a paused tokio clock | It would cover the racing of sources too. But their selects draw lots of their own, their hashing is on other threads, and a seed must replay. Not built. |
| Write the sources again as a state machine | 600 lines that decide only whom to ask, and so only speed. Not built. |
| **Take out what decides the promises** | The ledger, the order of sync and receipt, the pending transfers and the rule for serving became `Replica`. The last had been split between two threads. |

Four planted bugs were each caught within 80 seeds: in 79, 20, 8 and 6 of them. A follower in one seed of four made 200 seeds 7% dearer, in one run on a busy machine. It found no bug in the follower.

## Keeping less

A follower that drops blocks fetches them again from its sources. A block proves itself, but a transfer's absence does not: showing it takes a whole replay window of blocks, up to a
gigabyte, for any client who asks. So such a follower says `unavailable`, and leaves that proof to the client, which knows how to make it.
