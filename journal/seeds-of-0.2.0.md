# The seeds of 0.2.0

100,000 fresh seeds were wanted on the last code, half of them with changes of committee. About 8,000 of those had run.

## What the seeds did not draw

A quarter of the ordinary seeds sent as a large committee does, and **none of those that change the committee.** Now half of each do.
The ranges 800,000 to 1,000,000 and 3,000,000 to 3,001,000 keep their plans, for tests and planted bugs pin them.

Six traps of [the design's list](handing-over.md#where-each-schedule-is-tested) were tested only in part, or only by chance: 2, 5, 6, 11, 12 and 14. Each now has a schedule, and none found a fault in the validator.
One found a fault in the oracle. Its bound on state counted no suffix slot once any validator knew of the end, though those slots are open for the others.
Trap 3 has not been tried on the programs of 0.1.0. A suffix block is hashed in a domain that they lack.

## What failed

**An epoch's first leaders were skipped (3,500,573; mended).** With collectors, a validator is heard by all through certificates, which leave out the slowest fifth. So a leader speaks to all for twelve windows before its own.
That looked only within the epoch. At a boundary the new windows come into view at once, and a slow leader lost three of them in 60 ms. The first leaders of an announced epoch now speak too, which is 12 more speakers during an activation delay.
We could have counted every member as heard at a boundary. Dead first leaders would then cost their timeouts.
Our first test for this, 16 equal validators with one collector, passed without the mend. The one that we kept fails without it.

**The chain stops for newcomers who cannot sync (3,301,807 and 3,302,205; open).** It takes all of these:

1. Founders are switched off before their release, and their successors had joined from a snapshot, so some old blocks are lost.
2. A later change needs its newcomers for a quorum, and they have not synced by the boundary.
3. A suffix block ends that epoch, so every ledger stops short of the boundary block.
4. All restart, which loses every snapshot. Only a ledger that is at the boundary block takes one again.

Both seeds pass if leavers stay until they are released. We left the seeds as they are, so such seeds go on failing.

| mend | verdict |
|---|---|
| At a start, take a snapshot at any of the usual heights | It would help a quarter or half of these seeds, and one real case in 128 |
| Take one at whatever height the ledger has | The activation delay is rounded so that a snapshot's height says whether it follows the announcement. Other heights break that |
| Keep snapshots on disk, or take the boundary's from its draft | Either should mend it. Both are new design, and were not built |
