# Lean pieces

At 48,000 transfers a second, every validator received about 450 bytes and a third of a datagram for each transfer of 160 bytes. Two of
the three factors were here: a piece's wrapping (1.37) and a fixed code (2, and 3 for a block's closing slices).

## The wrapping

A piece held 1,024 bytes in 1,400. It now holds 1,214 in 1,420: no root (32 bytes), path hashes of 16 bytes (128 saved), no length
prefixes (8) and a slot of 5 bytes (3). The count of spare pieces costs one.

With short hashes, a leader can find a collision in 2⁶⁴ hashes. We weighed two ways to check a path:

| | hashing | under a collision |
|---|---|---|
| Remember proven nodes, as before | about 0.8 µs a piece, on the thread that votes, since late pieces are not looked at | Two valid paths disagree about a node. Whoever saw one first bans the honest relay of the other, unless a mismatch falls back to the whole climb |
| **Climb every path while parsing** | 2.7 µs for every piece, on the receiving thread | A piece's worth depends on its bytes alone, so nobody can be framed |

We chose the second. It is less code, it leaves the voting thread only a comparison, and the late pieces that `Assembler::arrivals` counts
have been checked. It costs about 3% of a core at 48,000 a second. The figures for it are from `cargo bench -p tidewater-rotor`, in the dev
profile on a busy machine: for a full block's 3,165 needed pieces, parsing and checking took 9.6 ms at best, 25 signatures included, and
decoding and encoding again took 14.4 ms. No real collision was made: that part is an argument, in [distribution](../docs/design/distribution.md).

## The rate

The leader now chooses from 1.5 to 2, and sends every piece. At first it always chose 2; [now it follows the loss](adaptive-code.md). The tripled closing slices and the near relays
are gone, which is paid for in waiting. On five continents, one seed each:

| what ran | bytes a transfer | datagrams | p50 / p99 ms |
|---|---|---|---|
| forecast, 16 validators, 48,000/s, 30 s | 474 → 376 | 0.351 → 0.279 | 441 / 727 → 474 / 746 |
| forecast, 16 validators, 100/s, 30 s | 1,942 → 1,491 | 5.1 → 5.1 | 420 / 697 → 426 / 707 |
| 8 real processes, dev profile, 10,000/s, 8 s | 456 → 364 | 0.386 → 0.322 | 421 / 706 → 475 / 744 |

The later forecasts charged 0.5 µs less for a piece, and for rebuilding from one, than the forecast now does.

A slice keeps 24 spare pieces however small it is, so that it has 32 relays and three quarters of them must fail. At a rate of 1.5 that
binds below 48 needed pieces. One partial slice a block then costs 20 more pieces at worst and 4 on average, which is 1.5 and 0.3 bytes a
transfer at 48,000 a second. At low load it is nearly all the traffic: about 340 pieces a second, or 120 kB/s at 100 transfers a second.

A low rate is weak against relays that the leader does not know to be silent. This is the chance that a validator among 1,200 needs repair
for a full block (`examples/resilience.rs`, 4,000 blocks a cell, runs of two; "loss" adds 2% on each hop):

| needed / sent | cap, and who is silent | 20% silent | and loss | 25% | and loss |
|---|---|---|---|---|---|
| 128 / 192 | none, any | 9e-3 | 0.1 | 0.4 | 0.9 |
| 128 / 208 | none, any | 0 | 5e-4 | 0.01 | 0.1 |
| 128 / 224 | none, any | 0 | 3e-7 | 3e-4 | 2e-3 |
| 128 / 256 | none, any | 0 | ~0 | 0 | ~0 |
| 128 / 192 | 120%, the smallest | 0.8 | 1 | 1 | 1 |

## The allowance

Each slice was drawn afresh, so a small relay's count for a block was a matter of luck, and its allowance had 64 pieces for that. Among
1,200, a liar could have 99,840 pieces relayed: 13 full blocks. Now each relay's fraction is carried from slice to slice, and the
allowances come to about 32,000, or five. Most of that is the honest worst case of two full blocks with two fifths absent.

Drawing each slice by what relays are owed was the first idea, and was dropped on paper: debts that nobody pays grow, which gives many
tiny stakes more than their share. Ordering relays by how many slices they are from their next run does not. A relay's count being within
its allowance is tested, not proven. The two fifths are of the weight, which under a cap is not the stake.

## Details of the design as built

Forging a piece takes 2¹²⁸ hashes. A leader can find two sets of pieces under one root with 2⁶⁴, but that is only equivocation without evidence, because a block's hash is not shortened. It cannot get a relay blamed.
