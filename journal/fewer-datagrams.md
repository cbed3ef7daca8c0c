# Fewer datagrams

**The problem.** A rented machine sends about 60,000 datagrams a second, and holds five validators. So 96,000 transfers a second needs under 0.11 datagrams for each. Among 1,200 at 48,000/s there were 0.139,
and 0.134 in a forecast, of which 0.116 are pieces. Datagrams are also [about a third](one-among-1200.md) of what a validator pays besides signatures.

**The choice is half-aggregation,** which [has since been built](half-aggregation.md). It alone meets the target with no cost in time or in tolerance. It also changes what a block is, and what old receipts and the stream of blocks hold.

## The options

These are forecasts of 150 validators on links of their own, at 48,000/s for 8 s, on seed 4417, one run each. Times are p50 / p99 in ms, after the datagrams for each transfer.

| | all well | 19% drop pieces | a fifth dies |
|---|---|---|---|
| as it is | 0.130; 515 / 788 | 0.134; 510 / 782 | 0.139; 584 / 878 |
| **half-aggregated signatures** | **0.087**; 517 / 788 | 0.090; 519 / 796 | not run |
| 128 bytes less wrapping | 0.119; 517 / 789 | not run | not run |
| 1.25 pieces for each that is needed, not 1.5 | 0.115; 543 / 814 | 0.116; 543 / 814 | 0.152; **794 / 2,040**, and a leader skipped |
| less wrapping, and 1.25 | 0.106; 547 / 819 | not run | not run |

[The patch](patches/fewer-datagrams.patch) reads the variants from the environment. It applies to `48a0c1ec`, and must never ship. The redundancy is real. The other two only shorten a forecast's stand-in signatures, by as much as fills a datagram alike.

    X_SIGNATURE_BYTES=32 X_REDUNDANCY=150 target/release/tidewater-lab forecast --scenario FILE

- **Leaner redundancy** costs 28 ms even when all is well, for a slice then waits for farther relays. When a fifth dies it sends more than before, and misses two seconds. No.
- **Cheaper wrapping** cannot reach the target: with none at all, pieces alone would be 0.098. The 128 bytes are already more than is safe. They take path hashes of 8 bytes, with which a leader finds collisions at will,
  and pieces without the leader's signature, whose relays could not be blamed. Hashes of 10 bytes would give 4%, for a second format beside that of protocol 1.
- **Other messages** are 0.015 to 0.018, and half that at twice the load.

## Half-aggregation

A slice carries each signature's `R`, and one `S` for all. The patch has the real arithmetic, on our sum. For 2,700 signatures on a busy Xeon, in µs each:

| | checking singly signed | checking the aggregate | making it, at the leader |
|---|---:|---:|---:|
| IFMA | 3.07 | 3.45 | 0.31 |
| AVX2 | 8.39 | 8.78 | 0.33 |

The difference is the hashing for the weights, which was not done in lanes, and could begin from the ids. What is left to build, for a new protocol:

1. A leaf covers the payment and `R`. A block keeps each slice's length and `S`, and its header commits to them, so that a fetched block can be checked.
2. A transfer that failed is left out of its block, but its term is in its slice's `S`. So blocks must keep those too, or a leader must aggregate only at the end.
3. Only the validator that took a transfer, and its leader, ever have its `S`. Old receipts, statements and the stream of blocks lose the signature, and clients, the checker and the archive must expect that.
4. No library checks an aggregate. So the rule that our arithmetic may only accept needs a second sum, on `curve25519-dalek`, to judge what it refuses.
5. A validator can no longer leave out the signatures that it has already checked, unless it keeps their `S`. Nor can others resend a dropped block's transfers.
