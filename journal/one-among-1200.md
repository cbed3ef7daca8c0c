# What one validator among 1,200 pays

**The problem.** Among 1,200 real validators one took 0.46 cores at 48,000 transfers a second and 0.14 at 1,000, against targets of 0.30 and 0.07. That could be seen only on 240 machines.
A forecast has the real state machine, but no threads, sockets or signatures. Ten real validators have those, but neither collectors nor 1,199 links.

## The tool

[`tidewater-lab solo`](../docs/reference/lab.md#one-validator-among-many) runs the shipped program as one of 1,200, and plays the others from a script. We first thought of recording a forecast and playing it back, but every signature would have had to be made again.
The script's count of each message follows a forecast's table. Its first run gave 0.116 cores at 1,000/s, beside the real 0.14, and the threads at 48,000/s came in the same order of size.

It leaves out clients, leading, loss and snapshots, and the validator is no collector. Loopback charges a sender for the receiver's half of the kernel's work.

## Cost against roofline

[The last section](#where-it-stands) has the current table. These are milliseconds of processor a second, on five cores of a Xeon (Emerald Rapids) whose host was overloaded, which adds about half to everything. The two builds ran side by side, once, for 12 s.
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
| [A small slice's signatures in one job, and no timers after a plain piece](patches/fewer-timers-and-jobs.patch), which applies to `859832aa` | 6 at 1,000/s; about 8 at 48,000/s | With it `a_sudden_overload_costs_no_two_leaders_in_a_row` failed, and on a later commit without it, passed. [The third pass](#a-third-pass) tried each half. |
| Fat LTO with one codegen unit | 10 at 1,000/s, twice; 32 at 48,000/s, once | The program alone took 17 minutes of processor to build, about half of it on one thread. |
| Huge pages for the whole heap | 2 at 1,000/s; 14 and 25 at 48,000/s | They [have stalled validators](full-blocks.md). |

**Snapshots still cost by the ledger when the chain is busy.** By arithmetic, 51 s of full load touch nearly every page of ten million accounts, and 60% of those of 100 million. Pages that end where their addresses say would bring the larger only from 19 s to about 9, and a joiner would need 60% more datagrams.
An interval that grows with the ledger would hold the cost under 0.06 cores at any size. But at 100 million accounts it is seven minutes, which is longer than the clients wait for a proven balance. Neither was built.

**Nothing cheap reaches 0.11 datagrams a transfer.** Pieces alone are 0.116 at any load.

## A third pass

This machine was a Zen 4 with AVX-512, at a load average of 100 to 250. Variants ran side by side, three times for 8 s. Figures are ms of processor a second.

| change | what it gains by itself |
|---|---|
| Thin LTO with one codegen unit | 7% at 1,000/s, and 4% at 48,000/s: see below |
| The receiver pauses only if that will gather two datagrams. It wakes more often, but a timer costs more than a datagram's wake-up does | Its thread at 1,000/s: 24.3, 24.3 and 20.9 before; 22.5, 18.9 and 20.2 after. At 48,000/s, about 2 of 51. Both are near the noise |
| A first snapshot sorts its addresses in eight ranges, one after another | With ten million accounts it peaks at 948 MB, where it did at 1,089, and takes 0.5 s more, once. One run each; a checkpoint of 80 MB probably fell into the first one's peak, so 60 MB are the change's |

### The release profile

Each was built from nothing on two threads of a Zen 3 without AVX-512, beside four other builds. Then the programs ran side by side there.

| LTO, codegen units | build, s | at 1,000/s | at 48,000/s |
|---|---:|---|---|
| none, 16 | 679 | 159; 156; 162 | 1,070; 1,080; 1,033 |
| thin, 16 | 737 | 153; 149; 156 | 975; 990; 1,050 |
| **thin, 1** | 745 | 146; 148; 157 | 965; 1,028; 1,038 |
| fat, 1 | 896 | 147; 143; 154 | 964; 1,002; 1,019 |

Fat is perhaps 2% faster still, which is within the noise. But its last step uses one thread, so the whole workspace took ten minutes on sixteen, and every edit pays that step again. The tests use the dev profile, and take no longer.

### Tried, and left out again

| | gain | why not |
|---|---|---|
| [The patch's](patches/fewer-timers-and-jobs.patch) one job for a small slice | the checkers at 1,000/s: 10.0 to 6.2 | With it and the costs below, `thin-links` skipped two leaders in a row on one seed of six. Without it that happened on none of those six, and on none of 21 with the old costs. That is twice now, and we do not know why. |
| Its other half: no timers after a plain piece | the core at 48,000/s: 86, 84 and 94 to 82, 83 and 84; nothing at 1,000/s | Too little for a new rule about when timers fire. |
| A piece's path inline, which spares two allocations | none that showed | |
| Columns' chunks a cache line short of a power of two | 3 MB, where we expected 20 | |

**What is left when idle is cold caches.** The core wakes 320 times a second, at 90 µs each, and no function of ours takes over 3% of that. Pings and pongs are a third of the datagrams, so fewer of them is the largest step that needs no new format. They also tell who is down, so we left them.
Half of a snapshot's 2.5 s is cache misses, in reading accounts by the order of their addresses.

### The forecast's costs

They had come from warm loops. We held them against `solo` with ten million accounts, and took a small message's cost from what a collector pays more.

| thread, at 48,000/s | measured, twice | charged before | now |
|---|---|---:|---:|
| checkers | 189; 164 | 128 | 162 |
| core | 123; 114 | 58 | 108 |
| receiving | 70; 60 | 37 | 41 |
| sending | 61; 58 | 33 | 55 |
| workers | 31; 27 | 23 | 23 |
| votes | 16; 15 | 10 | 15 |
| archive, disk and snapshots | 91; 94 | nothing | nothing |

The charges are arithmetic, from the counts of that run. Receiving leaves out the 20 that its wake-ups cost at any load. A leader's own work was not measured again.
We first let the dearer pairing raise the cost of finding a bad signer too, which we had not measured. `badly_signed_words_cost_no_honest_leader_its_window_on_two_workers` then failed. It passes with the 4 ms of before, so that margin is under 60%.
On seeds 8101 to 8103, the forecast of 150 gave 535 / 804, 519 / 794 and 555 / 834 on `2355d717`, and gives 538 / 808, 523 / 799 and 558 / 840 with these costs. The seed matters more, and the 520 / 793 that we had quoted was a kind one.

## Where it stands

`2355d717` and `1cc6d27a` ran alternately on the Zen 4, at a load average of about 6. At 48,000/s they took 483, 468 and 463, and **473, 439 and 468.** At 1,000/s they took 115, 126 and 124, and **112, 110 and 113.**
So the third pass gains 9% when idle, and nothing beyond the noise at full load. We had expected a quiet machine to be cheaper, but the idle cost is higher there, perhaps because each wake-up finds a sleeping core.

| thread, as medians | at 1,000/s | at 48,000/s | roofline at 48,000/s |
|---|---:|---:|---:|
| checkers and workers | 15 | 196 | 125 |
| core | 34 | 98 | 20 |
| receiving | 26 | 62 | 23 |
| sending | 11 | 52 | 23 |
| archive | 2 | 25 | 14 |
| votes | 19 | 15 | 10 |
| disk | 3 | 13 | 4 |
| **all** | **112** | **468** | **220** |

0.1.0 could not be measured so, for it does not read the key files that the lab now writes.

## A fourth pass: prefetches in bursts

This was a Zen 5 with AVX-512 in a virtual machine. Eight cores were set aside, but the other 24 had a load of 100 to 230, and **one unchanged program took 382 to 539 ms a second** within half an hour. So only neighbouring runs compare.

**Our prefetches hardly overlapped.** Reading a row took about 140 ns though it was asked for sixteen rows ahead, where a bare loop in C took 22. Four fifths of the loop's samples were on the prefetch itself.
We think that it cannot retire until its page has been looked up, which is slow with nested paging. Then only those overlap that fit the processor's window together, and ours were hundreds of instructions apart.
So the ledger now asks for 32 at a time in a short loop, and execution goes table by table for 32 transfers, where it had three stages six apart.

| ten million accounts, with LTO | `60094963` | in bursts |
|---|---|---|
| the core thread at 48,000/s, as a median of three | 123 | **97** |
| all threads at 48,000/s, alternately | 449; 478; 433 | **420; 467; 408** |
| all threads at 1,000/s | 126; 127; 120 | 132; 120; 123 |
| a snapshot after full blocks, in seconds, side by side | 1.50; 0.92; 0.95 | **0.86; 0.70; 0.62** |
| a first snapshot | 2.30; 1.92; 1.37 | 1.54; 1.32; 1.36 |
| executing a live transfer; finalizing it, in ns, once | 545; 274 | 475; 159 |

**Both targets are still missed, and under protocol 2 we are level with 0.3.0.** Alternately, 0.3.0 took 419, 400 and 387 and this build 412, 378 and 399. At 1,000/s they took 121, 114 and 96, and 134, 112 and 115.
For that `withhold_upgrade` had to be cut from the config that `solo` writes, for 0.3.0 does not know it.

What is left at 48,000/s is signatures 129, the core 97, receiving 63, sending 51, the archive 28, the workers 22, votes 16 and the disk 15. Without AVX-512 signatures are half of all, and nearly all of that is the sum and the square roots.
Switching and waking threads are a seventh of the samples, and a quarter when idle. Half of the wake-ups are the receiver's.

**The first snapshot no longer sorts while payments wait,** for a launch has hashed the genesis beforehand since `687c22fb`. Its hashing rests between bursts of 2 ms, and its saving writes 32 MB a second. Neither was measured among 1,200 again.

| tried, and left out | what it gave |
|---|---|
| Huge pages for the whole heap, by `MIMALLOC_ALLOW_THP=1` | 386 and 368 against 382 and 392, with the core unchanged. We did not check how many it got |
| Reading a snapshot's rows in the order of their numbers | nothing, in the loop in C |
| Remembering a batch's new keys in a loop of their own | nothing: the stores still took 10 ms a second |
