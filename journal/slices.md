# Slices: the coder, the width, the rate and the relays

A 4 MB block must be checked, decoded and encoded again from a random half of its pieces in 30 ms on one core. The last
slice's rebuild delays the vote. At low load slices are tiny, so fixed costs rule. And a block should seldom need repair.

Times are medians on one core of a shared, busy 32-core Xeon (SHA-NI, AVX-512, GFNI). They move by about 10% between
runs. To repeat them: `cargo bench -p tidewater-rotor`.

## Processor time

| 24,000 transfers, slices of 128 / 256 | first version (`e21b54c`) | now |
|---|---|---|
| check 3,750 pieces and 30 signatures | 11.8 ms | 7.3 ms |
| decode, encode again, compare roots | 31.7 ms | 13.3 ms |
| **both, in one run: the target** | about 43 ms (their sum) | **18.4 ms** |
| parse and hash the transfers | 13.9 ms | 11.8 ms (same code) |
| all three, in one run | 61 ms (fastest 44) | 30.3 ms |
| all three, for a slice of 1 transfer | 494 µs | 77 µs, mostly its signature |
| all three, for a full slice | 1.34 ms | 1.07 ms |

Three changes did it.

- `reed-solomon-simd` evaluates its erasure locator at all 65,536 points of the field, and reads at most 256. Its
  `Engine` trait lets us replace that one step. A test checks that both give the same values.
- Paths share most of their nodes. Proven nodes are remembered, and compared instead of hashed. This runs on the
  thread that votes.
- Each thread keeps its coder's buffers. We did not time this alone. It did nothing visible for encoding.

A wrong guess: that allocation made transfer ids slow. Without it they took 10.9 ms instead of 11.0, so the change was
dropped. About two thirds of what is left is SHA-256, by counting blocks.

### Against a GFNI coder

Encode / decode in µs, from a random `needed` of the pieces, in a scratch program that was not kept.
`rustfs-erasure-codec` 7.0.1 chose its GFNI AVX-512 backend.

| needed + spare × bytes | `reed-solomon-simd` | with our locator | rustfs, matrix | rustfs, Leopard GF(2⁸) |
|---|---|---|---|---|
| 8 + 24 × 64 | 0.7 / 230 | 0.7 / 6 | 1.5 / 4 | 3 / 13 |
| 32 + 32 × 1,024 | 10 / 259 | 10 / 32 | 22 / 80 | 10 / 51 |
| 64 + 64 × 1,024 | 25 / 311 | 25 / 73 | 105 / 522 | 26 / 139 |
| 128 + 128 × 1,024 | 74 / 585 | 74 / 254 | 431 / 3,736 | `TooManyShards` |

GFNI does not make up for the matrix coder's quadratic work and its inversion. The crate also needs Rust 1.95. ISA-L was
not tried: it needs an assembler. What we kept has one cost: 8 MB of tables in each process, built in 10 ms at start-up.

## Width and rate

| needed / sent | slices | leader encodes | receiver rebuilds | leader's upload (computed) |
|---|---|---|---|---|
| 32 / 64 | 118 | 13.3 ms | 21.7 ms | 2.62 × the block |
| 64 / 128 | 59 | 10.6 ms | 18.9 ms | 2.68 × |
| **128 / 256** | 30 | 10.2 ms | 18.4 ms | 2.74 × |
| 128 / 192 | 30 | a slice in 52 µs, not 74 | a slice decodes in the same 256-point transform | 2.05 × |
| 96 / 256 | 40 | not timed | not timed | 3.65 × |

Now the chance that one validator cannot rebuild a full block without repair. There are 1,200 validators with the stakes
of `profiles/five-continents.toml`. Relays with that share of stake are silent, and the leader does not know. "Loss" adds
2% on each hop. Each cell is 20,000 blocks dealt by the real `Seating`, so figures under 1e-4 are rough, and "0" means
that none failed. To repeat: `cargo run --release -p tidewater-rotor --example resilience`.

| needed / sent | relays a slice | 20% | and loss | 25% | and loss | 40% | and loss |
|---|---|---|---|---|---|---|---|
| 32 / 64 | 64 | 0 | 2e-5 | 2e-4 | 3e-3 | 0.8 | 1 |
| 64 / 128 | 128 | 0 | ~0 | 0 | 1e-7 | 0.1 | 0.6 |
| 128 / 192 | 96 | 7e-3 | 0.1 | 0.3 | 0.9 | 1 | 1 |
| 96 / 256 | 128 | 0 | ~0 | 0 | ~0 | 0 | 2e-7 |
| 128 / 256, `SEATS` = 64 | 64 | 0 | 2e-7 | 0 | 5e-4 | 0.6 | 0.9 |
| **128 / 256** | **128** | 0 | ~0 | 0 | ~0 | 0.09 | 0.4 |
| 128 / 256, `SEATS` = 256 | 256 | 0 | ~0 | 0 | ~0 | 6e-4 | 0.03 |

A wrong guess: the first version gave each of 64 relays a run of 4 pieces, and expected the strength of a 256-piece code.
It had little more than that of a 64-piece one. Pieces that share a relay are lost together.

We chose 128 / 256 through 128 relays. The case that lasts is just under 20% lying with 20% crashed. The leader leaves out
the crashed, so 25% of the rest are silent, and that is now safe. 40% unknown lasts only until the crashed are missed,
under a second, and repair covers it. 256 relays would cover that too, but each relay would lose segmentation offload
and make twice the send calls, always. 96 / 256 would cover it for a third more traffic, past the limit of 3 × the block
for a leader. 128 / 192 is too weak.

## What a cap on relays costs

The silent stake is now the smallest validators', which a cap favours. 128 / 256, through 128 relays.

| cap | busiest relay's share | its upload at full load | 20% | and loss | 25% | and loss | 40% | and loss |
|---|---|---|---|---|---|---|---|---|
| none | 0.94% | 2.4 Gbit/s | 0 | ~0 | 0 | ~0 | 0.1 | 0.4 |
| 400 | 0.33% | 0.84 Gbit/s | 0 | ~0 | 0 | 2e-7 | 0.2 | 0.7 |
| 200 | 0.17% | 0.42 Gbit/s | 0 | ~0 | 0 | 2e-6 | 0.9 | 1 |
| 100 | 0.08% | 0.21 Gbit/s | 1e-3 | 0.01 | 0.4 | 0.8 | 1 | 1 |

Uploads are computed. Here a cap of 400 or 200 costs little up to 25%, and equal shares cost a lot. Steeper stakes would
make it worse. So would an attacker who splits its stake over many validators: under a cap, it is their number that
counts. The cap never bears on safety. It is off by default.

## What review and tests found in repair

- Three peers that flooded took every token of the common budget. A fourth had 0 of 20 requests answered. There is now
  a reserve for modest peers. Its first version still refused 2 of 20 under 240 flooders, so refusals count too.
- A round trip was timed from the latest asking. A peer 320 ms away seemed near, and was dropped as stalled.
- One lost request threw away all of a source's late segments. With 3% loss a 1.3 MB fetch took up to 1.8 s.
- A dripping source held a fetch for 1,220 ms. It is now asked again twice at most.
- That fix counted a segment's path as progress. The simulator then found liars that sent only paths, and kept a block
  from an honest leader until it was skipped. Only transfers count now.
- A leader could sign one header twice. Pieces with the second signature were dropped, and there was no evidence.

## Width, end to end

On 207aaa5, with `tuning.slice_pieces`: 16 validators, five continents, 20,000/s for 15 s, 32 quiet AMD cores without AVX-512.
Seeds 1, 2 and 3. The two narrow widths ran alternately, just after the widest.

| pieces needed | p50 ms | p99 ms | checking ms | cores a validator |
|---|---|---|---|---|
| 32 | 451, 479, 449 | 734, 765, 728 | 10 to 11 | 0.99 to 1.01 |
| 64 | 457, 485, 471 | 740, 770, 757 | 11 to 12 | 0.88 to 0.94 |
| 128 | 466, 491, 476 | 743, 770, 763 | 15 to 16 | 0.82 to 0.85 |

Narrow slices are 12 to 27 ms faster at p50, for less is left to check when the block closes. They cost a fifth more
processor, and are far easier for silent relays to lose. We kept 128. The rate of the closing slices is
[an entry of its own](closing-slices.md), and came after the figures in the sections above.
