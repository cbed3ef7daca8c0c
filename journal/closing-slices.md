# More pieces for a block's closing slices

This has since been taken out: see [lean pieces](lean-pieces.md).

**The problem.** With everything else near the floor, distribution was the largest part of the wait that the wires did not
fix: 100 to 113 ms. A validator needs half of a slice's pieces, so it waits for the *median* relay. With 40% of the stake in
Frankfurt, even a Frankfurt block for a Frankfurt validator goes by way of Washington.

**The floor model** (`tools/floor.py`, with `NEEDED` changed) says what other rates would give:

| pieces needed | p50 | p99 | upload |
|---|---|---|---|
| a half | 450 ms | 730 ms | 2.85 times the block |
| a third | 425 | 712 | 4.3 |
| a quarter | 418 | 704 | 5.7 |

A third for every slice breaks the bound of three times a block's bytes. But only the slices of the last 70 ms are waited
for; earlier ones have that head start. So slices of up to 85 pieces are *coded* at a third, and the leader *sends* the
last third only as the block closes. A block that is nearly full goes without, which keeps the bound.

**Measured** alternately on a quiet machine (32 AMD cores without AVX-512, 16 validators, 20,000/s, 1 million accounts,
20 s, five continents). 141cc44 is without, and 45f3eb3 with; `tuning.hurry_close = false` also turns it off.

| seed | p50 without | with | p99 without | with | distribution without | with |
|---|---|---|---|---|---|---|
| 1 | 527 ms | 501 | 790 | 766 | 113 | 92 |
| 2 | 513 | 499 | 777 | 779 | 107 | 91 |
| 3 | 502 | 474 | 766 | 743 | 99 | 81 |

It costs 10% more relay bytes at this load. Checking also fell, from 21 to 16 ms, because the closing slices are narrower.
We kept it. Seed 2's p99 did not improve; we did not find out why.

## The extra third, through near relays

At 1,200 validators, blocks of one leader in Tokyo reached the median validator in 115 ms or in 148, by the luck of the draw.
But a relay next to the leader is no detour on the way to anyone. The floor model, with the extra third dealt in the
leader's region:

| | p50 | p99 | p99 with 20% down |
|---|---|---|---|
| a third needed, all relays by stake | 427 ms | 716 | 817 |
| the extra third near the leader | 411 | 692 | 760 |

It costs no more bytes. The first two thirds are dealt as before, so a region of liars takes away only the gain. The near
relays are the nearest that have a twentieth of the weight between them, so that none is overloaded.

Measured as above, 1ac42b6 without and 9e519b4 with:

| seed | p50 without | with | p99 without | with |
|---|---|---|---|---|
| 1 | 521 ms | 500 | 793 | 769 |
| 2 | 503 | 476 | 784 | 752 |
| 3 | 476 | 464 | 747 | 737 |

We kept it. A relay's upload now follows its stake only over many leaders. Full blocks have no extra third, and gain nothing.
