# Signed floats, and a stack that was not aligned

**The problem.** [The 1,200](twelve-hundred-on-0.2.0.md) drew machines without AVX-512, where signatures took half of a validator's processor time. Three quarters of that was the sum's additions.

**With AVX2 a signature now takes 0.79 of the time.** These are µs a signature on an idle EPYC, with known keys. The two commits ran `cargo bench -p tidewater-ed25519` alternately, and each figure is one run's median.

| batch | before | with an aligned stack and signed floats |
|---:|---|---|
| 32 | 17.3; 16.0; 15.7; 16.7; 15.1 | 12.3; 11.9; 11.9; 11.8; 11.9 |
| 1,024 | 5.9; 6.6; 5.5; 6.8; 5.6 | 4.7; 4.7; 4.7; 4.7; 4.7 |

## Each change by itself

On a busy Xeon the old code and the new took turns in one program, 201 times, with batches of 1,400.

**The stack.** The compiler spilled vectors to a stack that was aligned to 16 bytes, so in some processes every spill lay across two cache lines. One unchanged program gave ratios of 1.11 and 0.85, which is how we noticed.
The old AVX2 sum took about 35,000 samples in a lucky process and 43,000 in an unlucky one. With IFMA, aligning gave 0.96 to 0.98. Earlier comparisons of this code were open to the same chance.

**Signed floats** take the sum to 0.83 of the lucky process's, and the square roots to 0.91. [Limbs had been integers](signatures-in-floats.md), made into floats for each product. Now they stay floats, of either sign and half the size.
Three products then fit one float's exponent, so their high halves add up inside the multiply-add. A product with its carry takes 141 operations and not 205, and a square about 100 and not 150. The gain is less than that, for a multiply-add overwrites an operand: a third of the instructions are copies.

The proof covers the new form, with no theorem dropped. Its model gained rounding to an unknown place, and the bits of a float whose exponent varies. One model wrote the code and these parts of the proof. A second read both and found no fault. **That is a model review, not an outside audit.**

## What failed

The first two were timed before the stack was aligned, so differences of a few percent mean little.

| | ratio to the code before |
|---|---|
| IFMA: making the 19 from doublings that are needed anyway, or keeping the compiler from `vpmullq` | 1.02 to 1.05; 1.01 |
| [Sorting each lane's points by digit,](patches/sorted-buckets.patch) so that the running sum stays in registers and the buckets' fixed cost halves. It applies to `9bbb2ca6` | 1.04 with IFMA; 1.11 and 0.85 with AVX2 |
| Three chains of squarings, not two | no change |
| One copy of the multiplication, for the EPYC's cache of decoded instructions | 1.01 at 1,024, and 0.95 at 32, on an idle EPYC |

## Not built

By arithmetic, summing the first half of each block in two large jobs would save 8% of the additions, and such jobs look like a backlog to the flow control.
Affine additions that share an inversion would save 18%, but have special cases that a payer's repeated key meets.
