# Fuzzing

Nothing may panic on input. Every decoder of network, API and disk bytes has a target in `testing/fuzz`, and each target
also checks something stronger than "no panic".

## Two ways to run

`cargo test`, and so `./test`, runs each target on its seeds and a fixed number of seeded mutations. That takes 6 s on
two cores and needs no tools. It fails if too few inputs get past a target's first checks. It also replays every input
that ever found a bug.

`fuzz/run [SECONDS [TARGET...]]` runs the same functions under libFuzzer, on stable Rust. It is not in `./test`: it needs
`cargo-fuzz`, a C++ compiler and a second build of everything, which took minutes on eight busy cores.

Seeds are made from the code and its test vectors, so they follow each change of format.

## Runs

libFuzzer without a sanitizer, one core each, on a shared 32-core Xeon that was heavily overloaded.

| target | input | also checks | seconds | runs | found |
|---|---|---|---|---|---|
| `message` | a datagram between validators | one spelling for each | 60 | 23 million | |
| `json` | 16 kinds of API body and stream line | round trip; proofs are verified | 60 | 1.4 million | |
| `genesis` | a genesis file | round trip; arithmetic on its stakes | 60 | 9.9 million | |
| `frame` | a block in binary | one spelling; its proof is verified | 60 | 2.7 million | |
| `config` | a config file | round trip | 60 | 2.6 million | |
| `store` | every decoder of disk bytes, with good checksums | | 60 | 4.5 million | |
| `packed` | a run of packed transfers | packing again loses nothing and is no longer | not run | | |
| `pieces` | a script for a leader and a relay | two subsets agree; nothing changed is relayed | 60 | 32,000 | |
| `links` | a script for an attacker on the wire | nothing forged or replayed is delivered | 210 | 4,800 | |
| `validator` | a script for a liar with 19%, among three real validators | no fork, loop, false blame or oversized message; the chain goes on | about 850, over 7 processes | 28,000, many of them replays of the corpus | one stall |

The last two manage only 20 to 40 runs a second with coverage counters in, and were still finding new paths. They deserve
hours. The validator target stands in a hash for each signature.

## What it found

**A stall that never ended.** A validator missed the notar votes of a window's first slot, and voted to skip the window.
With the liar's help that slot got a skip certificate. The second slot stood at 54% notar and 27% skip, so it needed that
validator's notar-fallback vote. That vote waits for a notar-fallback certificate on the parent, which needed the votes
that it had missed. Nobody sent them again, because their slot had a skip certificate. Now votes are sent again from the
start of the first open slot's window. 2,000 seeds of the simulator had not shown it.

The first failure was the target's own. It handed a validator a forged transfer that the API would have refused, and
the leader rightly blamed the forwarder.

## Can the targets fail?

Three bugs were planted, and `cargo test` was run.

| bug | caught |
|---|---|
| a link accepts its newest datagram twice | yes, by `links` |
| a rebuilt slice's root is not compared | yes, by `pieces` |
| a leader takes forged transfers from a forwarder | no: the validator target does not check that honest blocks succeed |

## The last four decoders

Tables, payout journals, the archive's labels and parcels, and the operator's socket got targets. In 150 s each under libFuzzer, on a crowded machine, they took 33,000, 618,000, 7.3 million and 11.6 million inputs, and none failed.
The table's target also requires that no row is left out, and that a journal's copy of the rows reads the same.

To reach the socket's decoder we had it read each request to its end. The `confirm` of 0.1.0 keeps its connection open, so it got no answer, as a model that tested the change found. The word is again taken at its line's end, and the upgrade's check tries that.
