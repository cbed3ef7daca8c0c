# The coded archive

With every block full a disk grew by 0.9 TB a day, at each of 1,200 validators. Other chains prune and give old blocks up, but promise 3 says that any honest validator
can return any final block. [docs/design/archive.md](../docs/design/archive.md) describes what was built. This is why.

The frame was given: under 20% may say falsely that they hold their shares, and another 20% may vanish. So 80% must hold theirs before anyone drops a block, and any 40% must decode.

## No certificate

The plan was a BLS certificate for each volume: 80% sign the root, and the certificate is kept and passed on. It would have needed sums, a search for bad signatures, a second
file, and a way to spread it. Working out who *reads* it showed that nobody needs one.

- To drop, a validator needs to know that 80% hold their shares. It can ask them, for links are authenticated. That is 2,400 small datagrams for each 26 s, beside the thousands a second of live blocks.
- To read, it needs the true root. It made that itself, or else any 20% of the stake can tell it, since all honest validators make the same one.
- A volume that has *not* reached 80% must be readable too. With a fifth gone for good and the liars silent none ever will, and one who joins from a snapshot must still serve it. So the second way was needed in any case.

A roll call is also stronger. A certificate says what was so on the day of coding, and the roll what is so a day later, when the blocks are about to go. What is lost: a stranger cannot check that
a volume was held, and a validator that falls behind cannot drop on the strength of others' old words.

## What is coded, and when

| choice | why not the other |
|---|---|
| A volume is coded at once, not as it leaves the retention | Its blocks are still in the page cache, operators who retain more hold nobody up, and stragglers have a day. The price is that the cost shows from the first minute. |
| Stripes of about a block | One code over a volume would make one block cost 245 MB to read. One stripe for each block would make an empty block cost 1,200 hashes. |
| A Merkle path for each cell | A path for each datagram would be a third of it, and one for each piece as much on the disk. A cell has one sender, so a bad one still names its liar. |
| Certificates stay whole at every validator | They differ between validators, so they cannot be coded to one root. Keeping one for each volume would save 23 GB a year of 700, but old receipts would carry up to 63 headers, and one-round certificates would be lost. |
| A coded index, 8 bytes a transfer | With only the expiry, finding a transfer takes the 256 blocks that could hold it: 1 GB. The index costs 5% more disk, and makes it five stripes of 256 KB. Finding one by its id alone would take a stripe of every volume. |
| Pieces by rounding up | Rounding down lets many small validators hold 40% and no piece. Rounding up is always safe, and wastes up to a piece each, so the units are made finer until the waste is 8%, which keeps shares and catalogues together under three times full blocks. |
| The disk is lent through a trait, not driven by events | The archivist has a thread to itself, so it may wait for the disk. That spared a state for each read, and the simulator still runs the same code. |

Not built: a two-dimensional code, with which a lost share costs about its own size to remake, and not the whole history. At 40% in each direction it takes well over three times the history.

## The blocks just below a snapshot

A volume was first coded 32 blocks after its last, when no better certificate could come for it. Snapshots were built apart from that, and are certified within a second or two.
So one who leapt to a fresh snapshot had no way to the blocks just below it: 13 s of waiting, and at full load 15 s of coding. That broke promise 3 in 33 seeds of 100,000.

| way | |
|---|---|
| fetch such blocks whole from peers | The headers and the blocks prove themselves. But an old transfer is found by the index, and without it the search is 245 MB. Peers would have to look ids up for others, and a fifth of the stake say "not here". That is a second archive, for a few seconds in a validator's life. |
| attest to a snapshot only once its volumes are coded | Every join would have 70 more blocks to fetch, and it has no time to spare. Proofs of balances would be half a minute older. |
| say `catching_up` meanwhile | Another name for the same miss. |
| code a volume as soon as it is complete | That leaves the 15 s. |
| **code it as its blocks become final** | Only the index is left at the end, which is a twentieth. The wait and its constant are gone, and the work is spread evenly. **Chosen.** |

It took two more changes. The snapshots' interval is rounded to whole volumes. And a better certificate may now come after the share is written, so the log's are served while it has them, and put into the share before
the blocks go. That copies the file. Coding the volume again would have been less code, but liars who hold back a vote could then have had every volume coded twice, which is more than the coder's budget.

## What it costs

All on one shared 32-core Xeon with SHA instructions, and while the code still allowed 2.75 times a stripe.

| `cargo bench -p tidewater-archive`, a full block, median | 16 validators | 1,200 |
|---|---|---|
| code it, and hash every cell | 7.3 ms | 12.4 ms |
| decode it from spare pieces alone | 12 ms | 29 ms |

**Processor and memory.** Seven real validators on one site took 48,000/s for 170 s, with a replay window of 64, 75 blocks retained and their data in memory. The archive's thread used 0.037 cores of each
validator's 0.76, which is 4.9%. By the benchmark, 1,200 would add 0.01. Memory stayed between 214 and 277 MB, p99 was 451 ms, and the log began to give its room back after 150 s. There was no run without the archive beside it.

**Disk and reading.** Two runs of `bench-archive.toml`, with 16 validators on five continents, are void as measures of time: others had the machine at a load of 90 to 110, and the first broke promise 4.
In the second the largest validator's shares were 160 MB of 1,564 in all, which is 47 bytes a transfer where the log and its index take 172. Fifteen dropped blocks, nine of them full, came back in 0.5 to 1.7 s, starved as it was.
The run of 20 minutes with 300 blocks retained has not been made.

**1,200 archivists** in one test, on a model network with a round trip of 200 ms and no limit on bandwidth or processor: all had dropped a volume after 1.9 s, and none had sent over 70 KB for it. A full block came back
in 0.42 s. With a fifth of the validators gone and a fifth dripping or silent it took 1.1 s, and 2.5 s for one that had to get the catalogue first.

**Faults.** `archive.toml` and `archive-return.toml` first ran at a load of 100. Every block came back, but both broke promise 4 and left transfers unanswered. At a load of 20 to 30, unchanged, both passed.

## Wrong guesses

- "The log can be cut at the first block that is kept." Blocks are not written in order: one who catches up logs live blocks long before their turn. So the log notes for each file the highest slot that begins in it.
- "Only the newest checkpoint matters." A restart may fall back to an older one, which needs its own replay window. The room therefore comes back about two windows late.
- "A damaged share is thrown away and made again." If most validators have one bad cell each in the same volume, that loses it, though every stripe could still be decoded. The file now stays until its successor is synced.
