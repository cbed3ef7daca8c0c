# 65. Three more ways in which dropping stopped, or fell behind

An attacker of the disks showed all three, in simulated time. A reader of the archive had suspected the last two. In each, a disk grows by whole blocks until its validator stops.

## A row that is never mended

**How it showed.** A validator could not read a row of `heights` in its oldest volume, and dropped nothing for as long as the test ran.

**Cause.** [The fix of 9](bug-09-spoilt-share.md) waits for every row of a volume before it drops the blocks, without end. A row that the log has lost too is fetched by the hash that the next block names, and the last block before a leap has no next.

**The fix** removes that rule. The share has the headers already, and a row is needed only to find better certificates. A failure to read those has a wait of its own, of four minutes.

**Test.** `nor_does_it_wait_for_ever_for_a_row` failed without it. **The cost** is that such a block may keep a worse certificate than the log once had.

## Volumes that come faster than a roll is called

**How it showed.** Among 120 validators with a volume every 0.2 s, dropping 4 s of blocks took 6.4 s. By arithmetic, 1,200 at 400 ms fall behind so if the replay window is under 16. The default's volumes last 25.6 s.

**Cause.** The roll was called for one volume at a time, which takes up to 1.5 s and a round trip.

**The fix.** The rolls of as many volumes as end in that time are called alongside. That stops if the oldest needs a second round, for those who lack a share go by which volume peers keep calling for.

**Test.** `short_volumes_are_dropped_faster_than_they_come` failed without it. **The cost,** by arithmetic, is up to 4,000 calls a second among 1,200 with the shortest window, and nothing with the default.

## What stays open

A validator has left behind a part of a volume, and no share of that volume is left anywhere. That takes [the loss of bug 3](bug-03-disks-in-turn.md#what-stays-open) first. It can never make its share, so it never drops those blocks, nor any later ones.

To give them up would destroy the last copies. To pass over them would need a log that gives room back from its middle, or a file of their own for them, and either is a new format. That has only been reasoned about.
`a_volume_that_is_lost_does_not_stop_the_dropping_of_later_ones` is expected to fail.
