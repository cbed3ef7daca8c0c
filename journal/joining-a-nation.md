# Joining 200 million accounts, and the first snapshot

## The problem

[An empty disk could not join](bugs/bug-760-too-large-to-join.md) at that size. And among 1,200 with ten million accounts, [the first snapshot](where-the-time-goes.md) took 0.09 cores over a run, on all machines at once.

## A snapshot that lasts

| option | |
|---|---|
| The joiner keeps the pages that the next snapshot shares | At full load a quarter of 200 million accounts' pages change in each interval, and nearly all of 20 million's. So it ends only above 45 MB/s, and a new account shifts the pages after it. Not built |
| An interval that grows with the ledger | A change of protocol, and a proven balance would wait 20 minutes. Not built |
| **Peers lend the one that is being fetched** | No new message or format. A lender holds one more image, and what changes meanwhile |

The loan lasts as long as the snapshot takes at 8 MB/s, which is what full blocks come at: a slower joiner could not catch up afterwards. It ends at the first interval with no request in the last 22 s. Only the peers that were asked keep it, about 32 of 1,200, so the joiner stays with those. It also does not leap
to a large snapshot over fewer blocks than would come meanwhile, or a young chain's joiner would leap twice. Nothing changes below about 15 million accounts at the usual interval.

## One ledger, not two

| option | |
|---|---|
| Drop the genesis's ledger while fetching | The joiner turns to blocks if the snapshot fails, and would have to load it again. An empty ledger might answer a question. Not built |
| **Keep only the balances of the genesis's numbers** | Those never go to another address, so the joiner has them. It is 8 bytes an account, and the ledger is whole at every moment |

Other accounts go into rows as their pages come, and are indexed off the core thread. The leap itself takes over the old rows and tables in place. A keyed sum over the addresses that were left out shows first that they are ours. The first version copied the rows and freed the old ones. By reading, that relied on the allocator to give
the core thread what the main thread had had, so it was replaced unmeasured.

## The first snapshot

A validator at height 0 with a log hashes the genesis as it starts, so the first snapshot costs what any other does. That moves the sort and the full pass to where nobody waits, and saves no work. After a restart it would only add some, so there it is not done.

The hashing rested for 8.5 s and then did the rest at once, so a machine that needed 2.5 s had a burst of 1.5. It now rests by its progress, and ends within 17 s at an even pace: 15% of a core for that machine. A large snapshot is certified up to 8.5 s later for it.

**At full load the work still follows the ledger** up to about 100 million accounts, for [nearly every page changes](snapshots-that-follow-changes.md#pages). Neither change has been measured on a fleet.
