# The processor, after the pieces became lean

**The problem.** At 48,000 transfers/s each of 16 validators took 0.93 cores (e9ce567). The aim was 0.8 of that. With 2.7 times less
traffic, 975ca1b still took 0.98 to 1.00 of it, run alternately on a saturated EPYC without AVX-512. Its workers took more than before.

**Where it goes.** `perf` on a shared Xeon with AVX-512, at a load average near 80. Three runs with 400 ms slots fell behind and
profiled only the overload. So 16 validators ran with 1,200 ms slots and 16,000/s: the same blocks, a third as often. That overstates
wake-ups, which do not thin out with the blocks. One profile, before the changes below:

| | share |
|---|---:|
| transfers' signatures | 50% |
| the ledger, nearly all of it cache misses | 10% |
| the kernel: wake-ups, sockets, page faults | 13% |
| the allocator and copies | 8% |
| SHA-256 | 3% |
| all else: JSON, the outbox, coding, links | 16% |

Signatures alone are 0.47 cores with AVX-512 on an idle machine, and about a core without. So the aim needs all the rest to shrink
by two fifths in the first case, and by half in the second. **What follows gains about 5%, by
arithmetic from the figures below. That does not reach the aim.**

## What was changed

- **The ledger is told the accounts' numbers.** A slice names accounts by number. We turned those into addresses, and the ledger then
  searched for the numbers again. Now they go along as guesses, which it checks against the address, so a wrong one costs only
  the search. The transfers that a validator admits, or takes in as leader, have their accounts read together and not one by one.
  Finding and reading accounts fell from 0.109 of the signatures' time to 0.050, in one profile each. `cargo bench -p
  tidewater-ledger -- 1000000 90` executes a transfer in 1.08 µs before, 0.99 after, and 0.77 with numbers.
- **A block starts with room for a quarter more than its parent held.** Its transfers and tables grew by doubling, each time into
  fresh pages. The copies and page faults were 3% of a validator. The core's page faults fell to about a fifth.
- **Early slices were checked whole** (5e24487), until that proved to [mislead the flow control](first-blocks.md). Every slice was cut into parts of 256, so that threads could share the last one. Without AVX-512
  a signature costs 20.9 µs in a batch of 64, 17.2 in 256 and 15.8 in 900 (the fastest of 40 runs of `portable_all`), and a full
  slice is about 1,800. That is the likely reason why the workers took more: e9ce567 checked slices whole. Only slices near the
  block's end were then cut. It was not measured in a running validator. A forecast of 16 validators for 15 s shows what it costs in waiting:

  | seed | always in parts: p50 / p99 / most | now |
  |---|---|---|
  | 1 | 476 / 755 / 1,102 ms | 477 / 757 / 1,165 |
  | 2 | 485 / 758 / 1,163 | 485 / 759 / 1,335 |

## What failed, or was not worth it

- **Thin LTO.** Cores a validator in single runs: 0.40 before any change, 0.51 after the first two, and 0.37 with LTO as well. That is
  the machine's noise: the kernel's wake-ups alone differed more than twofold. It needs an idle machine to judge, and was left out.
- **One codegen unit for `curve25519-dalek`** was no faster: 16.6 µs a signature at best in batches of 900, against 15.8.
- **Huge pages** make the ledger's benchmark a quarter to a third faster (1.14 µs to 0.76 and 0.87), which is 2 to 3% of a validator.
  They [stalled validators](full-blocks.md) when the allocator used them for everything, and using them for the ledger alone takes
  an allocator of its own.
- **Hashing a transfer without allocating** could save 0.5%, and so could the verifier's table of what has passed. Not built.
- **A wrong guess** was that hashes and copies were being repeated. A transfer in a block is hashed once for its id and once for its leaf.

## What is left

Only cheaper signatures can give a fifth. `ed25519-simd` checks each signature by itself, in 252 doublings. One sum over a whole
slice, as the portable code makes, in the same eight lanes, would need no doublings to speak of, and we estimate half the time. We know
of no library that does it, and do not write curve arithmetic ourselves.
