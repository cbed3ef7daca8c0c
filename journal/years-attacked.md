# The archive, snapshots and time, attacked

One who had written none of it read the documents and the code, and tried to lose a block or get a wrong answer, with under 20% lying and another 20% gone.
Everything here ran in the simulator or in the crates' own tests, unless it says otherwise.

## What was found

The archive's argument was that nobody gives up a block before 80% holds shares. Snapshots were built beside it, and a leap went round that rule twice.

### Blocks that two fifths leapt over could not be rebuilt

Stakes are 19 (a liar), 20, 21, 20 and 20. The last two are cut off for 29 s, and leap when they are back. The 20 then goes for good. The 21 still holds every block whole, but
the others asked only for cells, and 21% of the cells decode nothing. So they could never give those blocks or make their shares, and the 21 could never drop another block. No disk was lost.

It failed in 7 seeds of 8; in the eighth the liar served its cells. The control, in which the 20 stays, passed all 8. The oracle awaits shares only of what was
dropped or leapt over before the healing, so the test heals the network 10 s before that. **Drawn seeds still have that blind spot.**

**The mend.** When cells fail, the stripe itself is fetched from those who hold its blocks whole. Among 1,200 archivists, with 40% leapt and silent, 20% gone and 19% lying, three of them got a full block
in 6.0, 1.8 and 5.8 s, at 200 ms a round trip.

### A leap threw away the last copies

As above, but the 21 is cut off in its turn for 12 s, and leaps too. That gave up its whole blocks, with no roll call. **Final blocks were gone for good**, in 7 seeds of 8, with the first mend in place.

| option | |
|---|---|
| leap only once a roll call shows one's blocks safe | Rejected unbuilt. Liars and 2% that is down could make one who was away for days fetch every block, and an empty disk has often fetched a few blocks before it hears of a snapshot. |
| keep the blocks for one retention more | Rejected unbuilt. Remaking takes longer than that. |
| leave them in the log, and drop them by the usual rule | Chosen. It removes the exception. |

The usual rule alone would have made a new way to fill a disk. A joiner's few blocks are of volume 0, of which 80% may never again hold shares, and dropping goes in order.
So for such blocks an honest peer's earlier roll call will do, and a word now tells dropping from leaping.

### One who could finish no snapshot never fetched a block

Blocks gave way to a snapshot "for one interval at most", but each newer snapshot began that interval again. Where only the first page of each arrived, the joiner was at height 0 after 20 s, and its peers at 97.
The interval now runs from the first.

A wrong guess: losing only one page of each did no harm. A download that is half done lets one snapshot pass, and blocks were fetched in that gap.

### Among 1,200, coding had no time to spare

Each stripe was charged for a message to every validator, though coding from the log sends none. Eight full blocks took 3.17 s, and the chain makes them in 3.2 s. So at full load a backlog would
never have gone, and a larger committee would have filled its disks. It is now 2.15 s. Those are the archivist's own pauses in simulated time, and leave out the processor.

### In the checks

- The simulator's disk served too few of the blocks that it held after a leap.
- The node's test of a join failed every time: it demanded a leap on a chain of two intervals. With 150 blocks it passed 3 runs of 3, on real sockets and disks.

## What was not found

These were looked for **by reading only**, beside the tests that were there.

| tried | what stands in the way |
|---|---|
| a replay after a leap and two restarts | the window is kept by height, and each checkpoint carries the part below the leap |
| a false "expired" where the index sheds keys and a power cut takes the word that they were dropped | a run's name says what it covers, so the rest is a gap and is indexed again |
| a false "unknown" at the edges of the replay window or of a volume | the bounds agree with the ledger's |
| a power cut in mid-leap, or a damaged checkpoint after one | the old chain or the new, or the genesis with no fence |
| a false digest, catalogue, certificate or page | each needs 20% or 60% of the stake, or is checked against what has |
| a flood of forged high certificates, to keep a joiner from a true one | each check bans one liar |
| a time in the future, or one that goes back | nothing beyond what [time.md](../docs/design/time.md) admits |

Nothing here was run with real processes at load. The limits that are left are in [archive.md](../docs/design/archive.md).
