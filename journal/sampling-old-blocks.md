# Each validator keeps other old blocks

**The problem.** A log gives room back only from its front, so all validators lacked the same old blocks. If over 60% of the stake lost its shares, those blocks were gone, though the disks that were left had room for the history many times over.
Eight real validators showed it: three had each dropped the first 16 blocks, five lost their shares, and those of the 16 that held transfers were lost.

Let a disk have room for the fraction `f` of the history in whole blocks, and let `k` disks with under 40% of the stake be left.

| design | the part that is lost | verdict |
|---|---|---|
| All keep the latest | `1 - f`, whatever `k` is | As it was |
| Survivors rebuild and keep volumes whose shares run low | The same, when disks fail at once | Rejected by reasoning. It needs the same bytes as remaking, which donors already share |
| Some keep enough extra shares of a volume to decode it | The least, in a small committee | Rejected by arithmetic. Among 1,200 such a file has 480 shares and a label of over a megabyte, which each roll call reads. An audit would read 245 MB for 0.6 |
| Keep a sample among the rescued blocks | As below | Rejected by arithmetic. A file for each block runs out of inodes on a quiet chain, and a start looks at each |
| **Half of the room holds a sample, one file for each volume** | About `(1 - f/2)^k` | Chosen. One whole copy was already enough, so no message changes |

With `f` a tenth, that is 86% for three survivors, where it was 90%. For thirty it is 21%, and for three hundred nothing. For one survivor nothing is gained, and nothing can be. These figures are arithmetic.

**Which volumes.** Volumes lie round a circle by their bits in reverse, and validators by the multiples of the golden ratio. Each keeps the volumes that follow it, as many as fit. So the choice needs no message, and no state beside the files.
At most every other volume is kept, or a log that first runs short would copy half of itself before it gained a byte.

**Run on real processes.** The same eight: the three kept volumes 0, 2, 4, 6; 0, 3, 5; and 1, 2, 5, 6, and all were whole 3 s after the loss. Their logs began at height 29 or 33, and not at 17.

**What it cost.**

- The log holds half as many blocks beyond `retain_blocks`. Those between come from the shares, which is slower, and a look-up by id needs its `expires` sooner.
- Those blocks used to be whole at every validator, and now are only at some. With very few survivors a loss is no larger on average, but it can take newer blocks.
- Up to half of what is dropped is written once more, at 32 MB/s at most. That falls as the history grows.
- The sample is not scrubbed. A block that has rotted there is found only when it is needed.
