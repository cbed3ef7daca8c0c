# One sum over a batch, in our own arithmetic

**The problem.** Every validator checks every transfer, and signatures were [the largest part](processor.md) of its processor time: 0.47 cores at
48,000 a second with AVX-512, and about a core without. `ed25519-simd` [checked each signature by itself](signature-verifier.md), in 252 doublings. It also needed a compiler
wrapper and an unstable flag, so a build from outside the checkout did not get it.

**The options,** in µs a valid signature, in batches of 1,800, on one thread of a busy AMD EPYC (Zen 5), the fastest of 21 rounds:

| | AVX-512 IFMA | AVX2 |
|---|---:|---:|
| 0.1.0 | 5.3 | 13.7 |
| `curve25519-dalek` 5.1, with its IFMA code, which needs a flag | 10.4 | |
| `ed25519-zebra`, `ed25519-consensus`, `solana-ed25519` | | 13.7 to 16.2 |
| `commonware-cryptography-curve25519`, which is alpha and brings about 125 crates | 3.2 | 18.5 |
| **our own sum, with every step in vector lanes** | **1.33** | **5.9** |

We took our own, on three conditions. It may only accept, and `ed25519-zebra` judges whatever it refuses. Its field code is [proven](proving-the-field-code.md). And the lab's checker does not use it.

## How it works

Each signature becomes a term with a secret weight of 126 bits. Points are decompressed, and messages hashed, a signature to a lane. A large batch is then one
sum by Pippenger's method, with a digit position to a lane. A small batch, or one whose sum fails, is shuffled and cut into groups of up to four. Each lane sums one
group by Straus's method, from the same decompressed points. A group that fails is halved, and the second half's sum comes from a subtraction. If every group of the first
step fails, the search gives up and the library takes the batch.

## Cost against roofline

From here on, figures are µs a signature on one thread of a shared Xeon (Emerald Rapids, 2.1 GHz), with 146-byte messages and distinct keys. **The machine was never idle:**
its load average was 30 to 160, and medians were about a third above the fastest rounds. The versions took turns in one program, so trust the ratios. The AVX2 rows ran on
that processor too, as `TIDEWATER_NO_AVX512=1` makes a validator do. `cargo bench -p tidewater-ed25519` times today's code.

Two decompressions take 506 squarings and 36 multiplications. At 1,024 signatures the sum adds 408 multiplications to each.

| fastest rounds, at 1,024 | square, multiply | decompression | sum | hashes and scalars | roofline | measured | share |
|---|---|---:|---:|---:|---:|---:|---:|
| IFMA, eight lanes | 15.5, 20.2 ns | 1.07 | 1.03 | about 0.2 | 2.3 | 2.7 | 85% |
| AVX2, four lanes | 26.3, 41.3 ns | 3.70 | 4.21 | about 0.4 | 8.3 | 9.9 | 84% |

That roofline takes our own multiplication as given. An IFMA squaring is about 78 operations for two vector ports, so at 2.1 to 3 GHz it cannot take under 13 to 19 ns.
More must come from doing less, such as keeping decompressed keys, which would save a fifth and take 320 MB at ten million accounts.

## Against 0.1.0

Medians, as 0.1.0 → now: of 21 rounds, and of 5 for the last three rows. The library's single check took about 75 in these conditions, and 47 on a quiet machine.

| forged | batch | IFMA | AVX2 |
|---|---:|---|---|
| none | 2 | 51.3 → 43.3 | the same code |
| | 8 | 14.7 → 12.4 | the same code |
| | 16 | 11.5 → 7.3 | 30.1 → 24.2 |
| | 64 | 15.0 → 8.0 | 38.4 → 26.0 |
| | 128 | 16.5 → 5.8 | 36.1 → 20.6 |
| | **a block's parts: 256 → 1,024** (11 rounds) | **17.2 → 4.8** | **33.2 → 16.0** |
| 5% | 4 | 30.5 → 28.8 | the same code |
| | 8 | **16.7 → 18.0** | the same code |
| | 16 | **15.7 → 17.0** | 56.9 → 52.6 |
| | 32 | 16.3 → 15.9 | 60.7 → 52.3 |
| | 64 | 15.8 → 15.6 | 62.4 → 49.4 |
| | 128 | 16.5 → 14.5 | 61.7 → 47.5 |
| | 256 | 15.6 → 13.8 | 57.4 → 46.7 |
| | 1,024 | 15.5 → 13.9 | 59.3 → 46.5 |
| 1% | 128 | 14.9 → 9.7 | 48.6 → 37.7 |
| 25% | 128 | **16.8 → 38.8** | 83.2 → 84.5 |
| all | 128 | **17.2 → 78.0** | 92.3 → 88.0 |

A stream with 5% forgeries was to cost no more than before. **With IFMA, batches of 8 and 16 miss that by 8%:** a step of the search costs nearly what the old check did, and the library's verdict comes on top.

**With IFMA a flood of forgeries costs 4.5 times what it did.** That is the price of the library's last word, and is what processors without IFMA always paid. The API gives
[such connections](floods.md#one-clients-flood) half of a thread at most, and a validator that forwards a forgery is banned. A block's check ends at the first forgery that the library confirms.
We kept the rule, because a wrong refusal would make validators disagree about an honest block.

## What each change gains by itself

| change | IFMA | AVX2 |
|---|---|---|
| the sum, in parts of 256 | 17.2 → 6.6 | 33.2 → 20.8 |
| parts of 1,024 | 6.6 → 4.8; 11% and 17% less in two other runs | 20.8 → 16.0 |
| parts of 2,048 or 4,096 | lost in the noise; under a tenth by arithmetic | the same |
| at 5% and 128, as a ratio to 0.1.0: the first search, in groups of eight | 1.21 | 1.05 |
| and groups of four, one term of each without a weight, and no sum right after a batch with a forgery | 0.88 | 0.77 |

The last three were measured only together. By arithmetic the skipped sum gives most, and the missing weight 6%. It is the one thing that a thread remembers between
batches. A stream in which every other batch is clean defeats it, and its forged batches then cost as in the row above.

**The sizes of batches.** A part of 1,024 takes about as long as one of 256 did with IFMA, and twice as long with AVX2. With `--portable-signatures` it takes three and a half times as long.
Whole slices would gain little, and once [misled the flow control](first-blocks.md). The API stays at 128: it checks on the thread that sends receipts, and 128 forgeries now
hold that for 6 ms. A follower has the same API, and does not check final blocks' signatures. A leader's jobs already grow to 1,024 when it has a backlog.

## What gained nothing

- **Multiplying by 19 with shifts and adds.** We guessed that `vpmullq` was slow here. The compiler turns many of the shifts back into it, and both forms took 3.4. Without AVX-512 DQ it made longer code still.
- **AVX2's products column by column,** to spill fewer registers. The compiler reorders them, and spilled slightly more.
- **Staying in ten limbs through AVX2's runs of squarings.** A count of operations promised 7%. The medians rose from 15.2 to 18.4 and 19.2; we did not find out why.
- **Fetching the next point's buckets ahead:** 4.1 and 4.3 became 4.6 and 4.7.
- By arithmetic: merging equal senders, of which under 1% repeat in a part; and hints of `x` from the leader, which save a fifth for 36% more traffic.

## The forecast

It charges the new costs, scaled to a quiet machine, and the library's check for each forgery. A machine with a `slowdown` pays the costs of AVX2. They are at least
the old ones at every size, so no test of slow workers became easier.

**One forecast test failed on the new timing:** `a_backlog_does_not_bring_an_overload_back_…`, with 23.5% of honest slots skipped against its limit of 20. It plays seed 1 alone. On seeds 0 to 23 the old
timing gave 14.0 to 17.5%, and the new one 14.0 to 18.4% on all but that seed. We changed neither the test nor the costs to make it pass.

We guessed at [the known relapse](bugs/bug-52-tight-line.md#what-stays-open), but the run has none. It loses seven windows in a row as the burst begins, with one small block after the fourth, and none later. That is [the open fault of a sudden overload](bugs/bug-25-overload.md).
With the forecast's [lower costs of hashing and execution](cost-of-a-transfer.md) the test passes again. That is a shift of timing and no fix: about one seed in 24 can miss the limit.
