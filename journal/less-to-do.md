# Less for each machine to do

**The problem.** One validator among 1,200 takes about 0.42 cores at 48,000 transfers a second, against a target of 0.30. What it does not take is the room in which a backlog drains.

**What follows gains a few percent. The target is not met,** and [the last section](#what-stands-in-the-way) says why.

This was a Xeon (Emerald Rapids) in a virtual machine with no counters of cycles, at a load average of 20 to 150. One unchanged program took 376 to 626 ms a second, so builds ran side by side on the same four cores, as two `solo` at once. Such a pair differs by up to 4% with no cause.
The signature code ran old and new in one program, in turns, 160 times, which is good to about half a percent.

## Where it goes

These are shares of 0.4.0's samples in `solo`, with ten million accounts.

| | with AVX-512 | without |
|---|---:|---:|
| signatures: the sum; square roots; the rest | 17; 12; 13% | 26; 18; 12% |
| the core, of which reading and writing accounts' rows | 21%, 5% | 15%, 3% |
| receiving; sending | 10; 7% | 7; 4% |
| the archive; the workers | 6; 6% | 7; 6% |
| votes; the disk | 4; 3% | 3; 2% |

A leader's core thread is as flat. Among three validators, with clients, no function took over 3% of it. Filling slices was 22% with all that it calls, the kernel 17%, and copies 10%.

## What each change gains by itself

| change | gain |
|---|---|
| **The ledger is loaded into huge pages,** and then the process refuses them again | With ten million accounts the core went from 118 and 95 ms a second to 107 and 87, which is 2% of a validator. A lone leader's core went from 103 to 95, and its snapshots from 34 to 30, once. With a million accounts, nothing that showed |
| The archive keeps its coder's 4 MB, and hashes shards where they lie | Its thread: 26.4 to 25.7, and without AVX-512 44 to 40, once each. It no longer faults in fresh pages, which had been 40% of a validator's |
| IFMA's product folds its upper columns in before the lower ones are doubled | 2% of a signature's check, in batches of 1,800 |
| New keys are remembered together, in a table on the heap | Their samples in `solo` fell from 310 to 152, once, which is 1% of the checkers' |

**An earlier page was wrong about huge pages.** `MIMALLOC_ALLOW_THP=1` gave [nothing](one-among-1200.md#a-fourth-pass-prefetches-in-bursts) because it got none: the lab forbids them to itself, and its children inherit that.

**Slack takes memory in a huge page.** At first a validator grew by 180 MB. A chunk of rows was 16 bytes over three of the allocator's slices of 64 KiB, and took four. One row fewer did not help, for the allocator has a head of its own. With 4,000 rows ten million accounts span 459 MB, and not 611, and a validator takes 765 MB where it took 730.

## Tried, and left out

| | gain | why not |
|---|---|---|
| Huge pages for the whole heap, all the time | 622 to 569, once, and 210 MB more | Clearing fresh ones took 23 ms a second, on the core too. They [have stalled validators](full-blocks.md) |
| [A reserve of huge pages](patches/heap-reserve.patch), touched at the start and never given back. It applies to `e14c1140` | about 2% here | It guesses the load from the ledger's size, and has to trick the allocator into preferring it. 160 MB were used up within 15 s |
| [Points that stay where they were decoded, and one conversion less for each bucket](patches/leaner-sum.patch). It applies to `91561017` | about 1% of a signature's check, and 2 to 3% in batches of 256 | Other work had that code at the time. It has only been timed, on valid signatures, and not tested |
| Never giving memory back | 1%; a third fewer page faults, for 40 MB more | A flood's memory would stay |

## Not built

- **Dropping the log from the page cache.** On rented machines fresh pages were a tenth of a validator's time, and the log's are a third of them. But they are dear only while a virtual machine touches its memory for the first time. After that the cache reuses its own. Peers that return, and a restart, would read from the disk.
- **Every account's `x` beside its key** would spare nearly half of the square roots among ten million accounts: 5%, or 8% without AVX-512, for 320 MB and 6 s more at each start. That is arithmetic.
- **`vpmullq` for every 19** should save a tenth of the sum on AMD, where it is one operation and not three. We had no such processor to time it on.

## What stands in the way

1. **Signatures take 0.17 of the 0.30,** and their loops are as long as their arithmetic. One addition in eight lanes is about 900 vector operations, of which 357 are the multiplier's, and it takes as long as 13 squarings of 71 each. Wider digits gain nothing in runs of at most 2,048, and runs cannot share a sum without longer weights.
2. **So all the rest would have to fall from 0.25 to 0.13.** Besides hashing and the accounts' rows, no function there takes over 1.5%. It is cold caches after 1,050 wake-ups a second, and the kernel's work for 10,000 datagrams.

Only a protocol in which a validator checks fewer signatures, or codes fewer volumes, would close that gap.
