# Joining 200 million accounts, and the first snapshot

## The problem

[An empty disk could not join](bugs/bug-760-too-large-to-join.md) at that size. And among 1,200 with ten million accounts, [the first snapshot](where-the-time-goes.md) took 0.09 cores over a run, on all machines at once.

## A snapshot that lasts

| option | |
|---|---|
| The joiner keeps the pages that the next snapshot shares | At full load a quarter of 200 million accounts' pages change in each interval, and nearly all of 20 million's. So it ends only above 45 MB/s, and a new account shifts the pages after it. Not built |
| An interval that grows with the ledger | A change of protocol, and a proven balance would wait 20 minutes. Not built |
| **Peers lend the one that is being fetched** | No new message or format. A lender holds one more image, and what changes meanwhile |

A snapshot should come at 8 MB/s, which is what full blocks come at. The loan lasts four times as long as that takes, or until it has kept 1.5 GB of changes. It ends at the first interval with no request in the last 22 s. Only the peers that were asked keep it, about 32 of 1,200, so the joiner stays with those. It also does not leap
to a large snapshot over fewer blocks than would come meanwhile, or a young chain's joiner would leap twice. Nothing changes below about 15 million accounts at the usual interval.

## One ledger, not two

| option | |
|---|---|
| Drop the genesis's ledger while fetching | The joiner turns to blocks if the snapshot fails, and would have to load it again. An empty ledger might answer a question. Not built |
| **Keep only the balances of the genesis's numbers** | Those never go to another address, so the joiner has them. It is 8 bytes an account, and the ledger is whole at every moment |

Other accounts go into rows as their pages come, and are indexed off the core thread. The leap itself takes over the old rows and tables in place. A keyed sum over the addresses that were left out shows first that they are ours. The first version copied the rows and freed the old ones. By reading, that relied on the allocator to give
the core thread what the main thread had had, so it was replaced unmeasured.

## What it takes

`cargo bench -p tidewater-snapshot -- N sorted leap`, built without LTO, once each, at a load average of 200 on 32 cores. The times are seconds of processor, and provisional. Each joiner's ledger then had the snapshot's root.

| accounts | 2 M | 20 M | 200 M |
|---|---|---|---|
| loading the genesis, less drawing and hashing it | 0.4 | 3.7 | 43 |
| hashing it, now at the launch | 0.43 | 4.2 | 40 |
| a snapshot after 128 blocks of 19,200 | 0.31 | 2.2 | 8.4 |
| most memory of a ledger with two snapshots, GiB | 0.40 | 1.7 | 14.1 |
| a joiner takes the pages, with reading them from a file | 0.5 | 2.6 | 21 |
| the leap, on the core thread | 0.15 | 1.3 | 12 |
| most memory of that joiner, GiB | 0.29 | 1.4 | 12.9 |

**By arithmetic a lender of 200 million passes 16 GiB,** with 1.2 more for the image and up to 1.5 for changes. No validator was run at that size. The leap holds up the core thread of one who is not voting yet. A joiner with an old disk still holds the accounts that were opened since the genesis twice.
`tidewater genesis` is unchanged, and would take 29 GB.

`bench-join-large` has six real validators and 20 million accounts, on that same machine:

| run | what came of it |
|---|---|
| the restart at 145 s, with 10,000/s | Void, for the chain was starved. It had only 303 blocks, so the joiner rightly fetched those, and voted after 29 s |
| at 180 s, with 5,000/s | The joiner's core thread waited for a processor nine tenths of the time, and the rate fell from 15 MB/s to 2. Peers lent the snapshot for nine intervals. But the loan then lasted only as long as 8 MB/s takes, so it ended at half, and **the join failed.** |
| the same again, less starved | It fetched at a steady 10 MB/s for a minute, to two thirds, within 1.4 GB. Then the pages stopped, and it fetched all 707 blocks and voted after 77 s. Starved validators had left snapshots out, so this one was old when the fetch began, and most likely its loan ran out |

Hence the factor of four. **No real run has had it, so no join of 20 million from a snapshot has been seen to end.** The simulator's, with 300,000 and a million accounts, ended without it.

## The first snapshot

A validator at height 0 with a log hashes the genesis as it starts, so the first snapshot costs what any other does. That moves the sort and the full pass to where nobody waits, and saves no work. After a restart it would only add some, so there it is not done.

The hashing rested for 8.5 s and then did the rest at once, so a machine that needed 2.5 s had a burst of 1.5. It now rests by its progress, and ends within 17 s at an even pace: 15% of a core for that machine. A large snapshot is certified up to 8.5 s later for it.

**At full load the work still follows the ledger** up to about 100 million accounts, for [nearly every page changes](snapshots-that-follow-changes.md#pages). Neither change has been measured on a fleet.
