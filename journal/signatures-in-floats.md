# Signatures in floats, and keys that are known

**The problem.** Without AVX-512, signatures were about 0.77 of a validator's 1.26 cores [among ten](ten-validators.md): 0.52 in blocks, and most of the rest of the workers' and of HTTP's time.
The [sum](signature-sum.md) was at 84% of its roofline, but that roofline took our multiplication as given. So the multiplication had to change, or the number of them.

All figures are from one thread of a busy Xeon (Emerald Rapids). The variants took turns in one program, 101 times, and each ratio is the median of those rounds.
The gains are larger while the core's other thread is busy, which is why some have a range.

| each change by itself, as a ratio to the code before | batch | AVX2 | IFMA |
|---|---:|---:|---:|
| products in floats | 1,024 | 0.85 | the same code |
| and additions kept in their order | 1,024 | 0.76 in the same rounds; 0.85 to 0.88 in others | |
| both | 32 | 0.76 to 0.78 | |
| known keys, if all are known | 1,024 | 0.82 to 0.87 | 0.85 |
| known keys, if none is | 1,024 | 0.98 to 1.04 | 1.04 |
| our own code from 4 signatures on, not 16, with known keys | 4; 8; 12 | 0.82; 0.66; 0.57 | it began at 2 |

With all of them, the fastest rounds at 1,024 took 3.1 µs a signature with IFMA, and 2.5 with known keys, where the code before took 3.0. With AVX2 they took 8.7 and 7.2, and before 10.2.

## Products in floats

AVX2 multiplies 32 bits by 32, so a product of two limbs took four multiplications and four additions, and every limb was cut in two and joined again. A fused multiply-add has a 53-bit multiplier.
Two of them and a subtraction give both halves of a limb's product exactly (Emmart, Zheng and Weems, 2018). By count, a field multiplication falls from about 290 operations to 190, and a squaring from 170 to 135.

- **A wrong guess** was that the compiler would keep the columns in registers. It put off the integer additions until it had all their terms, and a point's addition made 430 stores to the stack.
  An empty block of assembly after each addition keeps them in order. Marked `pure`, it gained nothing: 0.86.
- **The proof** gained [a model of floats](../crates/ed25519/tests/proof/floats.rs) that are integers, with a tie free to round either way. The theorems are unchanged. Sums of floats' bits wrap by design,
  so the check that no bit is lost now lets a wrap pass if it is the same for every input. With one correction for each limb, and not for each column, one shift lost bits that did depend on the input. The result was right, but the proof could not show it, so the code pays five more additions.

## Known keys

Half of the square roots are of senders' keys. A table keeps the `x` of half a million keys in 17 MiB. What it gives is only a guess, held against the curve's equation, so it needs no lock and no secret hash.

It pays once a fifth of the senders are known. By arithmetic, with the standard skew, 66% are among a million accounts, and **16% among ten million, where it costs 1%** and its memory. A larger table would take more than is left under 0.1.0's memory.

## Not built

| | why, by arithmetic |
|---|---|
| merging a sender's terms | Under 1% of senders repeat in a batch, and finding them costs as much. It would take two thirds off the sum for one sender's payroll, but nothing off the worst case. |
| wider digits, over several slices | In batches of 7,000 they would save 7% more than whole slices do. But such a job takes 50 ms with AVX2, and the vote may wait for it. |
| weights of 64 bits | 8% less, for a weaker bound. |
| halving the keys' factors with a lattice | A third off the sum, less about 1 µs for each reduction, and the weights would no longer be independent. |
