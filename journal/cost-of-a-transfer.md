# What a transfer costs besides its signature

**The problem.** In 0.1.0 every validator paid about 6 µs for each transfer besides checking its signature, against a roofline of about 1. No single cause was over 1 µs.
**What follows takes off a quarter. Most of the gap remains.** No format changed. [A later page](one-among-1200.md) has the current table.

Everything here was measured on six cores of a shared, busy Xeon with AVX-512, unless it says otherwise. So trust the ratios, and not the times.

## In a validator

Three real validators carried 24,000 transfers a second among a million accounts, with the standard skew. The *bystander* has 0.01% of the stake and no client, like nearly all of 1,200.
The builds took turns on seeds 911 to 913, and every run passed the checker. These are µs for each transfer, from `/proc/PID/task/*/schedstat`, over 9 s with no snapshot.

| thread | before | after | |
|---|---|---|---|
| core | 2.48; 2.25; 2.45 | 1.83; 1.94; 2.00 | −20% |
| archive | 1.18; 1.04; 1.13 | 0.55; 0.61; 0.63 | −47% |
| workers | 1.09; 0.99; 1.06 | 0.62; 0.64; 0.69 | −38% |
| receiving | 0.85; 0.79; 0.83 | 0.72; 0.75; 0.77 | −9% |
| disk | 0.33; 0.30; 0.31 | 0.31; 0.31; 0.32 | |
| **all of the bystander but signatures** | 6.94; 6.22; 6.62 | 4.79; 5.03; 5.22 | **−24%** |
| the core of one that leads and has clients | 7.50; 7.06; 7.42 | 6.38; 6.25; 6.56 | −13% |

A first run at 36,000 a second overloaded the six cores, with a p99 of 23 s and no violation, and is left out.

## Each change by itself, against its roofline

These are ns for each transfer, in loops over blocks of 19,200, with the builds side by side. Each is the median of three runs. The ledger has ten million accounts.
Rooflines are arithmetic: here a block of SHA-256 takes about 25 ns in sixteen lanes, and we allow 12 ns for a cache miss that overlaps others.

| step | change | before | after | without AVX-512 | roofline |
|---|---|---:|---:|---:|---:|
| id and leaf | sixteen lanes, and no Borsh | 476 | 222 | 292 | 150 |
| the block's tree | sixteen lanes | 195 | 73 | 106 | 50 |
| the register | sixteen lanes | 95 | 68 | 71 | 11, and a sort |
| parsing pieces | each inner node is hashed once | 288 | 187 | 201 | 55 |
| rebuilding slices | sixteen lanes; then GFNI | 270 | 226; 156 | 304 | not found |
| the archive's code among 1,200 | sixteen lanes; then GFNI | 690 to 970 † | 805; 497 | ‡ | 190 for its hashing |
| numbers to addresses | no cell lies in two cache lines | 184 | 169 | the same | 50 |
| executing | drafts keyed by number, read in batches | 651 | 471 | the same | 25 |
| applying a final block | the same | 271 | 156 | the same | 40 |
| a leader's trial and numbers | 64 at a time | 1,348 | 994 | the same | 85 |
| a leader's queue | two slabs, and no allocation for a sender | 390 | 188 | the same | not found |

† Timed on two occasions. Beside the 970, the lanes alone gave 820 and 930. ‡ It was 876 beside the 690, for a copy that only lanes repay. That path now hashes in place, as before, and was not timed again.

The archive also codes a block from the store's cache, with the ids that it has, where it read the block back and hashed them again. Three validators are too few for lanes in that code,
so the archive thread's gain above is mostly this change and the cheaper encoding of a transfer.

## Snapshots

`cargo bench -p tidewater-snapshot -- ACCOUNTS` hashes a snapshot after each 128 blocks. These are seconds, from one run each. The larger shared its cores with the simulator and the lab.

| | 10 million accounts | 100 million |
|---|---:|---:|
| afresh; in 0.1.0 about a fifth more | 2.3 | 21 to 25 |
| from the last one: no transfers | 0.34 | 2.8 |
| 1,000 a second | 0.49 | 3.1 |
| 48,000 a second | 1.4 | 10 |
| the same, and each block opens one account | 1.5 | 19 |
| the same, and each opens 2,000 | 2.3 | 33 |

We have not shown whether that 33 is the machine's noise or a real loss.

**A busy chain's snapshot still costs by the ledger, and only a new format can end that.** A page holds the next 30 accounts by address, so one new account moves every later page. And 51 s of full load
touch most pages anyway. It needs pages that end where their addresses say, by a hash and with a greatest size, in a tree that an insertion does not shift. Or the interval could grow with the ledger,
which all validators must agree on. Either is a change of protocol. Neither was built.

## What was weighed and left out

- **Trusting a slice's account numbers** would spare the ledger one read of each address. But a caller's mistake would then pay the wrong account, so they stay guesses that it checks.
- **Spotting a leader's repeats by 64 bits of `foldhash`.** A transfer that collides would be dropped on every resend in that window, and the hash is not built against chosen input.
  Repeats are still told by the whole SHA-256, now in lanes.
- **Libraries.** We know of no kept crate with SHA-256 in sixteen lanes, and `reed-solomon-simd` has no engine for GFNI, though it takes one. `zerocopy` does every cast, so the only `unsafe` lines
  call a function once the processor is known to have its instructions. The tests run each way of hashing that the machine has, and the library's.
- **The queue's memory** is now room for the most that it has held, until it is empty and no window of ours is near. Such a queue is emptied within a few ticks.
- **Two messages in turn with the SHA instructions** gain only 6 to 16% on ids and leaves here. We expected twice the speed. They stay, and have not been timed on a processor that lacks AVX-512.
- **Huge pages,** asked for through the C library's allocator, gave the ledger nothing: 480 ns against 471. We did not check that it got them.
- **The allocator and page faults** are about 0.2 µs and 0.09 faults for each transfer, while memory still grows. Nothing was changed there.

## What is left

In the bystander's profile SHA-256 is still 0.8 µs, the kernel 0.7, the ledger 0.6, copies 0.3 and votes' signatures 0.2. Pieces are hashed one at a time as they are parsed, even the third that is not needed.
Every validator still codes and hashes every cell of the archive, which only a change of protocol can spread over a few. A leader executes each transfer twice, and finds its accounts twice.

A bare ledger of ten million accounts, with 59 full blocks and one snapshot, peaked at 1134 MB before and 1143 MB after, in one run each. [A running validator](ten-validators.md#ten-million-accounts) took up to 1,199 MB in runs of 55 s.
