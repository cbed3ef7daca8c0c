# What one validator among 1,200 pays

**The problem.** Among 1,200 real validators one took 0.46 cores at 48,000 transfers a second and 0.14 at 1,000, against targets of 0.30 and 0.07. That could be seen only on 240 machines.
A forecast has the real state machine, but no threads, sockets or signatures. Ten real validators have those, but neither collectors nor 1,199 links.

## The tool

[`tidewater-lab solo`](../docs/reference/lab.md#one-validator-among-many) runs the shipped program as one of 1,200, and plays the others from a script. We first thought of recording a forecast and playing it back, but every signature would have had to be made again.
The script's count of each message follows a forecast's table. Its first run gave 0.116 cores at 1,000/s, beside the real 0.14, and the threads at 48,000/s came in the same order of size.

It leaves out clients, leading, loss and snapshots, and the validator is no collector. Loopback charges a sender for the receiver's half of the kernel's work.

## Cost against roofline

These are milliseconds of processor a second, on five cores of a Xeon (Emerald Rapids) whose host was overloaded, which adds about half to everything. The two builds ran side by side, once, for 12 s.
There are 200,000 accounts, so **known keys are flattered:** with ten million they gain nothing. Rooflines are arithmetic, from [parts](cost-of-a-transfer.md) [measured](datagrams.md) on a quiet machine.

| thread | at 1,000/s: `73144e13` | `48a0c1ec` | at 48,000/s: `73144e13` | `48a0c1ec` | roofline | what is left |
|---|---:|---:|---:|---:|---:|---|
| checkers and workers | 10 | 11 | 250 | 235 | 125 | signatures are 200; then hashing and decoding |
| core | 32 | 29 | 96 | 95 | 20 | the ledger's cache misses 30, ticks 10, the allocator 8, signing 3 |
| receiving | 19 | 18 | 56 | 49 | 23 | the kernel 14, hashing 7, the allocator 6 |
| sending | 11 | 11 | 45 | 47 | 23 | the kernel 32, in one call for each datagram |
| archive | 2 | 2 | 42 | 33 | 14 | hashing everyone's cells 13, coding 7 |
| votes | 34 | 22 | 36 | 24 | 10 | three checks a slot |
| disk | 3 | 2 | 14 | 12 | 4 | the kernel 8 |
| **all** | **113** | **98** | **541** | **496** | **220** | |

**That is 0.87 and 0.92 of the cost before, where the targets need 0.50 and 0.65.** The profile is flat: besides the signatures and pairings, no function takes over 3%.

## What each change gains by itself

| change | at 1,000/s | at 48,000/s |
|---|---:|---:|
| A certificate's keys are added all at once, and those of the absent are taken from the sum of all. Adding them had cost more than half as much as the rest of the check | 12 | 12 |
| Pieces that come after their slice has enough are known by their first 75 bytes, and only counted | 4 | 10 |
| [Known keys](signatures-in-floats.md) | a loss of 1 | 17 |
| The archive hashes 96 cells at a time from one buffer, and codes a block where it lies | 0 | 3 to 9, measured together; the build before took 36 in other runs |
| The log writes transfers as they lie in memory | 0 | 2 |
| Copies of certificates, and heartbeats, do not wake the core | lost in the noise | lost in the noise |

**A wrong guess** was that the idle core pays mostly for waking. With 29% fewer wake-ups it takes 8% less. A third of it is the fifty ticks, each of 200 µs, which walk cold tables for a dozen components.

## Not built

| | by arithmetic | why not |
|---|---|---|
| [half-aggregated signatures](fewer-datagrams.md) | about 50 at 48,000/s | It is the largest step that is left, and a new block format. |
| a quiet leader's slice every 200 ms, not 110 | about 13 at 1,000/s | A leader is given up on after 480 ms, so it could lose one slice and not three. |
| two pieces to a relay, sent in one call | about 25 at 48,000/s | A slice would have half as many relays. |
| only some validators code each volume | 13 at most | A root needs the word of a fifth, beside a fifth who lie and a fifth who are gone, so 60% must still code. |
| snapshots whose interval grows with the ledger | up to 27 with ten million accounts | One who joins would have that many more blocks to fetch, and proofs of a balance would be that much older. |
| skipping a number's history when no account was opened lately | 2 | Only the lab's load opens none. |

## A second pass

`9bbb2ca6` and a build with all of the changes below ran alternately, for 8 s each, on four cores of the overloaded Xeon. That build also has the day's other work. These are ms of processor a second.

| | `9bbb2ca6` | after | target |
|---|---|---|---:|
| 48,000/s among a million accounts | 492; 504; 507 | 492; 491; 480 | 300 |
| the same without AVX-512 | 811; 796; 840 | 701; 712; 735 | 300 |
| 1,000/s | 110; 115; 102 | 107; 101; 101 | 70 |
| a collector at 1,000/s, for 6 s | 278; 283 | 230; 225 | |

**Both targets are still far off.** At 48,000/s signatures take 202, the core 99, the links 90, the workers 33, the archive 29, votes 23 and the disk 12. Signatures are near their roofline, so all the rest would have to fall to a third.

| change | what it gains by itself |
|---|---|
| A collector tries its words in batches that double. It had paid a pairing for every 48, and on full machines the coming leaders saw certificates late | its votes thread: 113 to 58 |
| [Signed floats and an aligned stack](signed-floats.md) | without AVX-512, the checkers: 516 to 409 |
| A lone urgent datagram leaves on the core's thread | 130 fewer wake-ups a second. Sending falls by 6, and the core rises by 4 |
| Only the piece that completes a slice wakes the core | 210 fewer wake-ups a second at 48,000/s, for about 5 |
| The replay window's tables say where an id is, and do not hold it again | 9 bytes a place and not 17: about 55 MB at full load, by arithmetic |

With larger batches a bad word is found later. With a fifth down and 19% signing their words badly, a forecast of 600 gave 772 / 1,788 ms before and 779 / 1,786 after. One of 1,200 gave 677 / 1,119 after. Each ran once, and no leader was skipped.

### Tried, and left out

| | gain | why not |
|---|---|---|
| [A small slice's signatures in one job, and no timers after a plain piece](patches/fewer-timers-and-jobs.patch), which applies to `859832aa` | 6 at 1,000/s; about 8 at 48,000/s | With it `a_sudden_overload_costs_no_two_leaders_in_a_row` failed, and on a later commit without it, passed. We did not find which half did that, or whether either did. |
| Fat LTO with one codegen unit | 10 at 1,000/s, twice; 32 at 48,000/s, once | The program alone took 17 minutes of processor to build, about half of it on one thread. |
| Huge pages for the whole heap | 2 at 1,000/s; 14 and 25 at 48,000/s | They [have stalled validators](full-blocks.md). |

**Snapshots still cost by the ledger when the chain is busy.** By arithmetic, 51 s of full load touch nearly every page of ten million accounts, and 60% of those of 100 million. Pages that end where their addresses say would bring the larger only from 19 s to about 9, and a joiner would need 60% more datagrams.
An interval that grows with the ledger would hold the cost under 0.06 cores at any size. But at 100 million accounts it is seven minutes, which is longer than the clients wait for a proven balance. Neither was built.

**Nothing cheap reaches 0.11 datagrams a transfer.** Pieces alone are 0.116 at any load.
