# The root of history

A retired committee's certificates [prove nothing](the-one-door.md), so an old block needs hashes that tie it to a later epoch. Headers alone do that at 0.5 kB a block, which is 40 GB for a year. From protocol 3 on, each change commits to a Merkle root over the hashes of all earlier blocks, and the tie is a path of 27 hashes for that year.

One demand shaped the rest: **a node that lacks the history may cost a change of committee, and nothing else.** Every folder of 0.3.0 lacks it, and so does every node that syncs from a snapshot.

## Which blocks the root covers

| option | |
|---|---|
| up to a height that is sure to be final, such as the last snapshot | No height is sure to be, for a stretch without finality has no bound. So voters need the blocks above their tip anyway. |
| up to the boundary block | The change is announced 1,024 or more blocks before that exists. A second commitment in the end's proof would be a new format for every reader. |
| **every ancestor of the reconfiguration block** | A voter has executed them all, so it extends the peaks at its tip by the few that are not final. |

The blocks from the reconfiguration block to the boundary are tied by headers until the next change. `propose --history-root` makes one that does nothing else: it sets the protocol to what it is, which was valid already.

## Who checks it

| option | |
|---|---|
| a rule of validity | One that lacks the history could not execute the block, nor any after it. One with a wrong history would fork off. |
| **a condition for being the first to vote** | Under 20% lies, so a certified block has a voter who checked. A validator that cannot check follows once 20% has voted, as it does for a block whose attestations it lacks. |

Only whether a change *has* a root is a rule of validity, for readers can check that. A leader that lacks the history announces nothing. If under 20% has it, each of those leaders loses the rest of its window whenever it announces, until the others have caught up or the proposal expires.

## How a validator gets the peaks

| option | |
|---|---|
| a page of the snapshot | The first plan. A validator without peaks could then attest to no snapshot, and just after the upgrade that may be most of them. Nobody could join. |
| the last root, and the headers since | Proven by hashes, but a chain may go a year without a change, and has no root before its first. |
| all headers, from the archive's catalogues | Proven by hashes, and needed for paths anyway. But it is 1.25 million catalogues for each year, and one lost volume would stop all changes for good. |
| **the word of 20% of the present stake, and then the catalogues** | The archive takes a catalogue on the same word. It costs a few round trips. The disk's own peaks replace the peers' once its tree is whole. |

Only a validator that has caught up asks, so the members that it asks have not retired. Each keeps the hashes of its last 256 blocks, so that all can answer for one height. Snapshots and checkpoints keep their bytes.

At first only voters asked. Of 100 seeds with changes, 11 then never reached their last epoch. In the two that were traced, the founder had left, and its successors asked each other in vain. Now newcomers ask during the activation delay. Those who start later still depend on the catalogues, so the simulator walks down those too. The two were not tried apart.

## The tree on the disk

The file `history` has every node, in the order in which they are completed: 82 bytes a block, or 6.6 GB for 80 million. Keeping only the levels from a volume up would take a sixty-fourth of that. But a path would then need the volume's catalogue, which a follower lacks, and a lost block could not be restored against the tree.

Any node may be missing. One is worked out from its children, and a leaf from the parent hash in the next header, so the tree fills **from the top down** and believes no source. One rule thus covers an old folder, a snapshot sync, a crash and damage. Nothing is kept in memory, and each path is verified before it is given.

A follower that began at a snapshot has no catalogues. It asks its sources for a path, and keeps its nodes.

## Which answers are renewed

All in JSON. The binary form of blocks keeps the certificates, for followers and `restore` store what they get, and a catalogue cannot hold a path. A query parameter for that was dropped, because 0.3.0 refuses parameters that it does not know.

A path leads to the *first* root that covers its block. So it never changes, and asks the least of what a reader knows.

## Not done

- Filling in a year's tree was not timed. It takes a fifth of the archivist's thread at most, and five catalogues at a time from peers.
- The simulator models the file as the peaks that a restart would find. Its walk down the catalogues uses the real archivist, and not the store's code.
- A validator does not ask its peers for paths. After a snapshot sync it answers `unavailable` for older blocks until it has walked down to height 1.
