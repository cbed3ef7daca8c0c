# Keeping blocks while there is room, and taking lost ones back

**The problem.** Validators dropped every block that was a day old, whatever room they had. Four real validators did so with 67 GiB free. Three then lost their shares, and all four said `unavailable`,
while a follower beside them served the block. Among four, a share is two thirds of the history. So dropping saved little, and turned "any one disk" into "any two". [Faster remaking](bugs/bug-03-disks-in-turn.md) had only narrowed that window.

## When is a disk short of room?

| rule | verdict |
|---|---|
| Under a fixed percentage of the file system is free | Rejected by arithmetic. Our test machine had 62 GB free of 252, so a quarter would have had a chain of a few megabytes drop its blocks, which helps nobody |
| Under a fixed number of bytes is free | Rejected by arithmetic. A day is 0.3 GB on an idle chain, and 0.9 TB at full load |
| **The largest of: a quarter of the room that the log could have, four times the last day's blocks, and 4 GiB** | Chosen. The quarter covers a rise in load and the largest merge of the id index. The days are for waiting out a fifth of the stake, and keep the three days of `DiskFilling` quiet. The floor is for checkpoints. The three figures are judgements, and were not tuned |

The free bytes alone would not do. The log gives room back only two or three checkpoints after a drop, which is over an hour on an idle chain, and a roll call takes milliseconds. One byte too few would have dropped all down to `retain_blocks`.
So the store measures the files that are dropped but still there, and counts them as free.

`retain_blocks` in the config became a floor, for the generated config has always had that line, and it says nothing of what its operator wants. The flag `--retain-blocks` is typed on purpose, so it stays a cap, as it is at a follower.
A follower drops nothing unless it is given that flag, so it did not have the fault.

## What keeping more costs

One run of the store alone, with a debug build, a warm cache, and files of 8 KiB to stand for those of 256 MiB:

| blocks | files of the log | as many as in | a start | runs of ids | open files | looking up an unknown id | measuring the room |
|---|---|---|---|---|---|---|---|
| 2,000 | 324 | 87 GB | 17 ms | 6 | 16 | 44 µs | 33 µs |
| 20,000 | 3,230 | 0.9 TB | 74 ms | 11 | 21 | 128 µs | 54 µs |
| 200,000 | 32,300 | 8.7 TB | 425 ms | 11 | 21 | 321 µs | 65 µs |

A start lists the files, which is too little to mend. Memory was not measured: by reading, it grows by one entry of 16 bytes for each file.

**One thing grew badly, by arithmetic.** The id index did one merge at a time. With 10 TB of full blocks the largest is 400 GB, which takes 3.5 hours, while a new run comes every 17 s. That is 700 runs, each an open file and a read for each look-up.
A merge now gives way to those of later runs. Only a unit test has shown that.

**Not mended:** a start that has lost all its checkpoints replays the whole log, and a leap after damage searches it. Both take as long as the log is.

## One whole copy was not enough

We expected the code that serves whole stripes to do. It did only if holders had 20% of the stake, for a catalogue was taken on their word. But headers prove themselves, by the last one's certificates or by the next volume's first header.
The rest of a catalogue is worked out again by whoever codes the blocks. So a validator now takes that *outline* from anyone, and no message had to change.
It does so only once 60% has answered the roll, and under 60% claims shares. Otherwise liars could give a validator that is cut off a catalogue with certificates left out, which it would keep for good.

**Our first version livelocked.** A share is given up after 8 s without a stripe, and one holder serves 16 MB/s to all. In simulated time, with 64 validators and a volume of 15 MB:

| | all have their shares after |
|---|---|
| all ask the holder at once | not within 300 s |
| who fails stays away for a random time that doubles | 164 s |

We did not try two other ways, for each gives liars a lever. Waiting for as long as chunks come lets one who drips hold up all remaking. Seats at the holder can be taken by liars, also where no disk was lost.

## Taking blocks back from a follower

| design | verdict |
|---|---|
| A follower's URL in each config, asked when peers fail | Rejected. It is off unless set, and gives the validator an HTTP client for a day that may never come |
| A command that writes only this validator's share | Rejected. Operators with 40% of the stake would each have to run it, which among 1,200 is 480 |
| **A command that hands one running validator the whole blocks** | Chosen. That validator is then the one whole copy, and the rest is the case above. The blocks lie in `shares/rescued/`, and go by the same roll call as any |

The same folder closes [the last case in which dropping stopped](bugs/bug-65-dropping-stops.md#what-stays-open): what a leap has left of a lost volume moves there, and the log goes on.

A lost volume used to hold up the remaking of others for 8 s at each turn. It is now passed over as soon as the roll and the cells show the loss, and the status counts it.

**Run on real processes.** Four validators, two of them of 0.1.0, and a follower of 0.1.0. One kept every block on a file system of 8 GiB, and dropped down to its retention when that was cut to 1 GiB.
All four then lost one volume. After `restore` at that one, all four were whole and served the block.

## What stays open

- Nothing brings back a block of which every copy is gone, and rot shows only when it is read. Whole blocks are not scrubbed.
- A small holder beside many liars who also claim the blocks is found slowly, for sources are drawn by stake. Liars who bring a true digest to 20%, and overstate their certificates, can keep others from taking the catalogue. Restoring at validators with 20% ends both. Neither was run.
- The simulator's disks are always short of room, and never lose a volume. So only the archive's own tests and one test of the program cover this.

## The lab's `archive` scenario

On four cores of a busy machine, 0.1.0 passed two runs of three. This code passed none of four: one had a slot of 2,269 ms, and in three the generator was too late to count.
On twenty cores, with the later speed changes, it passed its one run, with 809 ms for the slowest slot and all 209,930 transfers final. Its twelve validators used 2.8 cores there.

## Details of the design as built

A roll call first shows that enough shares exist. In the **audit** that follows, each holder checks all its cells of the volume against the root, and its answer counts for a minute at most. A holder reads up to 64 MB/s for this, and askers take turns by stake. If blocks cannot go for 16 s, the status says how much of the stake has shown its shares.

The store drops blocks only when [the archive](../docs/design/archive.md) tells it to. A read below the first whole block then gives the error `Pruned`, and so does a look-up by id that finds nothing. So no caller can take a dropped block for one that lacks a transfer.
The room comes back a file at a time, two or three checkpoints later. With under 4 GiB free, those come a replay window apart.
