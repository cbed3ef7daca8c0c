# Half-aggregation

**The problem.** Among 1,200 validators on rented machines, the way out was the largest single cause of a collapse at 48,000 transfers a second. A packed transfer takes 89 bytes, of which 32 are its signature's `S`.
[One `S` can serve for many](fewer-datagrams.md), which was the only way to fewer datagrams that cost no time and no tolerance. That page left five tasks, and they decide what a block is.

**The choice.** Under protocol 3, a leader that knows its parent sends each `R`, and one aggregate for up to 2,048 transfers. A block holds each such **half** in the same 160 bytes, with the aggregate where the last two had their `S`.
So the header, the log, the archive, segments, the stream of blocks and receipts keep their forms, and any copy of a block can still be checked in full. A window's first block keeps whole signatures.

## What it gains

Before is `b6936e42`, and after is that with only this change. The forecasts are on five continents, and give p50 / p99 in ms. "a; b; c" is seeds 1 to 3.

| | before | after |
|---|---|---|
| 150 validators at 48,000/s, seed 4417: datagrams and bytes that each receives for a transfer | 0.131, 172 | **0.099, 126** |
| their latency | 507 / 770 | 508 / 771 |
| 60 at 84,000/s, five to a machine that sends 60,000 datagrams a second | 595 / 971; 628 / 983; 753 / 1,370 | **538 / 817; 536 / 807; 534 / 813** |
| datagrams that those machines dropped, in thousands | 59; 88; 198 | 14; 12; 13 |
| `forecast-uneven-tiny --seconds 12` | 2,543 / 9,599; 2,999 / 10,514; 2,499 / 10,424 | 2,032 / 8,779; 2,557 / 8,925; 1,018 / 6,111 |
| its unanswered transfers, in thousands | 21; 145; 146 | 26; 65; 18 |
| `solo`, one among 1,200 at 48,000/s: datagrams a second in and out | 5,867, 6,664 | 4,341, 4,941 |
| its cores for sending, receiving and coding; for signatures; in all | 0.140; 0.246; 0.601 | 0.117; 0.265; 0.593 |

So it meets the target of 0.11 datagrams, and is a cure where those are the wall. **It is no cure for uneven machines,** and it saves no processor time. `solo` ran once each, on a crowded machine, with runs of at most 1,024. Its times are provisional, like these, which are the best of 24 with IFMA:

| µs a transfer | |
|---|---|
| checking 1,024 whole signatures, and a run of as many | 3.6 to 3.8, and 3.8 to 4.0. The difference is the seed's two blocks of SHA-256, which the ids could halve. Forecasts do not charge it |
| making the aggregate, on the leader's core thread | 0.21. It was 0.5 while the library reduced each term |
| making a half, on everyone's core thread | 0.04 |

## A transfer that fails

A leader sends a window's first block before it knows the parent, and whatever then fails is left out. But its term is in the aggregate, and its bytes are in the seed.

| option | why, or why not |
|---|---|
| Do not check a fetched block, for a fifth of the stake has voted for it | One honest voter has then checked it, while Byzantine validators hold under a fifth. At a fifth they could take anybody's money, which today takes 60%. No |
| Keep what failed beside the block | It may be as large as the block. It needs a place in the header or a way to blame its source, a kind of request, and a record in the log |
| The last slice gives a new aggregate for each run that lost a transfer | The leader must execute before it closes, and all check those runs again, just when the vote waits |
| One aggregate at the block's end | The weights depend on all of a run, so no check could begin before the parent is known |
| **Halves only where nothing can fail, and a failure voids the block** | One rule. It covers three blocks in four, and so gains a quarter where a third was hoped for |

The last quarter could partly be had by a leader that tries its first block on the likely parent, and halves what succeeds there, if a slice on another parent were left out whole. That was not built.

## What a receipt holds

A validator never sees an `S`, so no leaf can cover it. Ids never did.

| option | why, or why not |
|---|---|
| The leaf covers the payment and `R`, and the sender's receipt keeps its own `S` | The aggregate then has no place under the header, or needs a longer path in every client. And a lookup by id or a statement lacks the `S` all the same |
| Halve only slices of over 110 transfers, below which no datagram is saved | A program that compares whole signatures would then work until its chain's busiest hour |
| **The receipt holds the half, as the block does** | A stream already has a `signature` that replaces the sender's, which costs 143 bytes a line. `stands_for` compares the payment and `R`, which have only one valid `S`, so [marks](equal-payments.md) still work |

**A wrong guess:** that release 0.3.0's clients would refuse protocol 3 by themselves. One that has not heard of the upgrade checks a receipt against the latest committee that it knows, which passes if no key has changed.
It would take its own half for an equal payment, and `transfer` would pay again. So a half's leaf has a tag of its own, and the old rule proves no half: that release's `verify` refuses the vectors' one.

**Piecing a damaged block together** told a sound transfer by its signature. A half has room for a checksum, which does that too. A liar could already spoil a try with another signed transfer, so nothing is lost.
The aggregate is split over two halves so that those have room for theirs.

## The arithmetic

- The seed is SHA-256 of the chain's id and every payment and `R` of the run. A payment holds its key. The weights are 126 bits each of ChaCha20's stream.
- The equation is the weighted sum of ZIP-215's, cofactor included. So signatures that pass one by one always give an aggregate that holds, and no transfer can make a leader void its own block. Every batch of the older tests is now aggregated too: the published vectors, all 196 pairs of small order, and points of mixed order.
- `curve25519-dalek` judges what our sum refuses. The lab's checker has a third, written from the formats' page.
- A validator still checks no signature twice. It remembers the `S` of what it has passed, and takes those terms out of the aggregate. That memory grew from 11 MB to 19.
- The slice's length fixes its runs. A leader that could choose them would choose runs of two, which cost about ten times as much for each.

## What else it costs

- A run is one job. Slow workers used to get jobs of as few as 16 signatures, and now get up to 2,048. With 16 validators at 2,000/s, the slowest 40 times as slow, one forecast went from 497 / 767 to 510 / 790. At 10,000/s and 8 times, it stayed at 530 / 804.
- A transfer from a block or a receipt cannot be submitted again. Its sender still has the whole.
- A statement or an old receipt no longer shows a third party the sender's own signature. It shows that 60% of the stake has checked it, and the whole block shows the rest.
- The disk gains nothing, for a half is stored in 160 bytes.
