# Changing the committee on real processes

[The boundary](the-boundary.md) worked only in the simulator. No command made a proposal, and a node's links, names, index and pace came from the genesis. This step closes those gaps.

## Choices

The options that we did not choose were reasoned through, and not built.

| question | option | verdict |
|---|---|---|
| links for a new committee | start the network again | It costs every session, and so a pause, at each change |
| | a table of 2,048 links, or one that can grow | To find a link then reads its memory, which defeats the prefetching of the datagram path |
| | **the start's links in a plain vector, and later ones in an append-only one** | Chosen. A chain that has not changed takes the same path as before |
| keys that have left | close their links | One that was removed while it was away would never be told, and could hand over no share |
| | keep calling them | Each costs every member a hello a second for ever, and shows as unreachable |
| | **call only when either end has something to say** | Chosen. The price is that a retired key keeps a peer's turn in the inbox, as the smallest member has |
| how a new key learns its index | an epochs file that its operator copies | The file exists only once the change is final, so a person must act within the seven minutes |
| | a request on the links | It has no index, so no peer would know its key |
| | **`sources`, and `init` waits** | Chosen. `init && run` can be started days before. The same setting rescues one that slept until all its peers had gone |
| the route's cost | ask for a password | The approvals are the authority already, and the one who enacts need run no validator |
| | **one check at a time, then a rest 19 times as long** | Chosen. It needs no estimate of what a check costs |
| keeping a posted proposal | on disk | One more record, for something that lives a second or two |
| | **`enact` posts until it is final** | Chosen. It survives a kill of all |
| `expires` from 2^53 on | a string in JSON | Every other height is a number |
| | **not valid** | Chosen. No chain reaches such a height |
| "last vote" | from certificates alone | They hold the first 60% or 80%, so a distant validator would look dead |
| | **also the votes that it sends here** | Chosen. Those are not checked, so a liar can look alive. Its missed slots still show |
| "version" | the program's | No message carries it. The link's version tells 0.1.0 from 0.2.0, which is what `enact` must know |

## Measurements

One real validator with 99.5% of the stake, among 1,199 that were not running, on four cores of a busy machine. Each figure is the range of five runs of the release build.

| | one newcomer, 1,201 approvals | 400 newcomers, 40 approvals |
|---|---|---|
| `propose` | 1.0 to 1.2 s, which is this odd chain's read barrier. Among six it is 0.02 s | 0.8 to 1.0 s |
| `approve` | 16 to 22 ms | 0.8 to 1.0 s, for the proofs of possession |
| `enact --dry-run` | 62 to 69 ms, or 2.7 to 3.0 s if 240 are forged | 1.8 to 2.0 s. It checked each proof twice, and no longer does |
| `validators` | 12 to 16 ms | |
| the validator, while 32 clients post a forged proposal | 0.11 cores, against 0.06 idle | 0.26 cores, mostly for refusing 1,400 uploads a second |

Six validators of the real 0.1.0 were upgraded in turn and admitted a seventh, while one payer sent 795,000 transfers at 6,300 a second. Each was paid once, and the chain kept its id.
A validator and a follower that were left on 0.1.0 stopped at the reconfiguration block, and gave no balance. That validator went on from the same folder once it was upgraded.
Release 0.1.0 verified the receipts up to the boundary, refused a later one, and refused a folder of format 7.

## What went wrong

Playing the operator, under 9,400 transfers a second, found what the first tests had not:

- **Every boundary looked like a stall.** The new epoch counted the time since a final block from the validator's start. So `/health` failed for a moment, and the rules for a stall applied. We saw it only as "236 s ago" in a status.
- A key that was removed while it was away said "joining" for ever. We had judged by its last block, and it never gets another.
- `restore` said that no block was needed while all shares were lost, because a missing share is at first only to be copied.
- `enact` gave up after two minutes, though an earlier change may take seven.
- The API's share of the line kept the old block limit until a restart.
- Found by reading: posting a proposal restarted the 800 ms that a leader holds it first. Anyone could have put off its announcement for ever.

We guessed that two copies of the epochs were enough. But the lab damages every file at once, and the validator then stopped for good, though an empty disk comes back by itself. It now sets its log aside, and each start mends one copy from the other.

## What is open

- A validator takes no trusted hash. One with an empty disk, whose sources or old peers hold 60% of a past committee's keys, can be led onto a false chain. `init` prints the hash, for its operator to compare.
- One whose disk knows none of the present members needs `sources`. They call it, but it cannot tell their keys from strangers'.
- One that has left answers clients `catching_up`, which sends them elsewhere but names the wrong cause.
- Missed slots are counted since the node's start, and not over a recent span.
