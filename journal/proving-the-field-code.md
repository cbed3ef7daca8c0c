# Proving the field code

## The problem

Batches of signatures are checked by curve arithmetic of our own. A library judges whatever it refuses, so the danger is a wrong
acceptance, which every validator with the same instructions would share. Random tests do not find rare carries: a random limb that has
just been carried has bit 51 set about once in 2⁴³ tries. Someone who chooses keys and signatures need not wait for luck.

So the arithmetic has a proof, a differential fuzz target and a review, all by a model that wrote none of it.
**This is a model review, not an outside audit.**

## How to prove it

| option | outcome |
|---|---|
| CryptoLine, or a copy of the code in a proof assistant | Not tried. It proves a translation, which can drift, and `./test` would need the tool. |
| Trace the code into an SMT solver | Not tried. Bit-vector solvers are known to be poor at wide multiplication, and over the integers the question is only whether two polynomials are equal. |
| A symbolic implementation of the `Lanes` trait | Too high a level: each backend has its own multiplication, which would go unproven. It is used only for the point formulas. |
| **Compile the shipped files over symbolic intrinsics** | Chosen. There is no copy and no tool, and it takes 2 s on three cores. |

    cargo test -p tidewater-ed25519 --test proof

[The proof](../crates/ed25519/tests/proof/main.rs) includes six source files by path, and gives them a model in place of `std::arch`.
A lane then holds an exact polynomial and an interval. A shift or a mask makes the quotient a new variable, so a carry that is
passed on cancels, and one that is lost stays in the result. A result is right if it differs from the right value by a
polynomial whose every coefficient is a multiple of p. An intrinsic that has no model does not compile.

## What is proven

A tight limb is below 2⁵¹ + 2¹⁸, and a loose one below 2⁶⁰. AVX2's are [signed floats](signed-floats.md) of at most 2⁵⁰ + 2⁸, which the reviews below did not see. The field theorems hold for all such inputs, in each lane of both backends.

| code | theorem |
|---|---|
| multiplication, squaring | Tight limbs give loose ones, with the right value modulo p. No sum, shift or multiplier loses bits that depend on the input. |
| addition, subtraction, the carry | The same, from loose limbs to tight ones. The carry takes any 64-bit limbs. |
| full reduction, `is_zero`, `is_odd` | The result is the one value below p, and the two tests are true of it. |
| loading, selection, transposition, constants | The low 255 bits are loaded exactly. Lanes go where they should. Each field constant solves its equation. |
| scalars | Any 512 bits reduce to their remainder, and Barrett's quotient is at most one short. Subtraction, negation, the range check of `S`, the product with a weight, and addition within the bounds in use are exact. |
| points | Given the field theorems, each addition, subtraction and doubling is the curve's addition law, as an identity of polynomials. |

## What is trusted

- **The prover:** `integer.rs` and `polynomial.rs`, about 250 lines over `num-bigint`, and the statements of the theorems.
- **The model of each intrinsic.** Random programs of four steps run on the model and on the processor, 1,500 for each instruction set. They
  must agree, and stay within the prover's intervals. A processor that lacks an instruction set skips that test, but still runs the proof.
- **Rounding to the nearest,** since AVX2's products are [taken in floats](signatures-in-floats.md).
- **The compiler and the processor.** Compiled field and scalar code is also compared with big integers, at the limits of its types.
- **Mathematics:** the addition law is complete on this curve, and the formula for square roots is right.

**Tested and reviewed, but not proven:** the chain of powers for the square root, the logic of decoding, the base point's limbs, moving
points to and from memory, signed digits, buckets, the search for forgeries, SHA-512, and the weights. So is the rule that
`Tight` and `Loose` are only ever made from limbs within their bounds.

## Does it catch anything?

We changed the arithmetic in 27 ways, one at a time: dropped carries, wrong constants, masks and indices, and too small or too large a multiple of p.
The theorems alone caught 26. The other was our wrong guess. We expected a 32-bit multiplication by 19 to truncate AVX2's top carry,
but that column has no terms that wrap around, so its carry is below 2³⁰ and the changed code is right.
The test against the processor also found a flaw in the model: its bound for an `or` was true, but could exceed 64 bits.

[The fuzz target](../testing/fuzz/src/signatures.rs) builds batches of up to about 1,100 signatures, with small and mixed orders, unreduced encodings, bytes that
are no point, `S` out of range, pairs of forgeries that cancel, and repeated and opposite points. It asks the sum and the search alone,
as well as each backend, and all must agree with `ed25519-zebra`. `./test` runs 600 seeded scripts and 300 mutations of them.

| planted fault | the 600 scripts | the proof |
|---|---|---|
| two terms of a group without a weight | caught by the 29th | does not cover it |
| no range check of `S`; no curve check; a cofactor of four | each caught by the first | does not cover them |
| SHA-512's padding one byte short | caught by the 10th | does not cover it |
| bit 51 of a factor dropped | caught by the first, to our surprise: sums start from the identity, whose limbs are not random | caught |
| too small a multiple of p in subtraction | missed | caught |
| full reduction wrong for p − 1 | missed | caught |

With nothing planted, there was no disagreement in 15,000 seeded scripts, nor in 7,815 runs under libFuzzer, which took eleven minutes
of a shared core. That is a short run.

## The review

We found no way to make it accept a forgery.

| part | why it holds |
|---|---|
| Decoding | A root is squared and compared before it is used, so a wrong power can only refuse. The denominator d y² + 1 is never zero. Unreduced `y` and negative zero decode as ZIP-215 says, and the hash takes the bytes as they came. |
| The final test | It multiplies by eight, and requires x = 0, y = z and z ≠ 0. Factors are reduced modulo the group's order, which changes a sum only by a point of small order. |
| Signed digits | A weight is below 2¹²⁶, a factor is at most the order, and every bias is below three quarters of the range, so adding it never carries out. Every bucket and table index is bounds-checked. |
| Buckets and spare lanes | Each lane has its own buckets. A spare lane has factors of zero, and no signature's verdict is read from it. A malformed signature has no term, and always goes to the library. |
| Weights | 126 bits from `rand`'s ChaCha generator, which the system seeds. They are drawn after the batch is fixed, and never used for another, so timing that leaks them comes too late. |
| The search | The sets that it may add up are fixed by the shuffle, apart from the weights, and are fewer than 2n. So a batch of n is misjudged with a chance below n · 2⁻¹²⁵. |
| A weight of one | Each first-level group has one such term, and every sum lies within one such group. A lone forgery cannot vanish, and a second has a random weight. Terms that lose their weights later are summed alone. |
| SHA-512 | Each lane's digest is taken at its own last block, so what the lane computes afterwards is unused. |
| `unsafe` | Intrinsics, loads and stores through slices of checked length, and one call after detecting the very features that it enables. Only `sum` can name the lane types, and its entry points detect first. |

Because a library checks each refused signature by itself, a stream that is mostly forged costs a single check for each, on top of the search.

We also streamed transfers through the API of four real validators, once with each backend, in bursts of 3 to 1,500 with none to all forged.
A separate signer on Python's integers made them. All 2,197 forgeries were refused with `bad_signature`: cancelling pairs, `S` plus multiples of
the order, an `R` that is no point, and flipped bits. All 13,094 valid transfers became final, though most had an `R` of small or mixed order.

## The review of floats and known keys

This too is a model review, by a model that wrote none of [that change](signatures-in-floats.md). We found no way to make it accept a forgery, or to make two processors differ.

| part | why it holds |
|---|---|
| The halves of a product | Tight limbs give a product below 2¹⁰² + 2⁷¹, so the high half keeps the exponent of 2¹⁰³. What is rounded off is under 2⁵¹ either way, so with 3 · 2⁵¹ added it lies between 2⁵² and 2⁵³, and is exact. |
| Rounding modes | That argument holds in all four, though the proof covers only rounding to the nearest. Five low halves take less than 5 · 2⁵¹ from a column, which is given nearly 8 · 2⁵¹. Every float is an integer, so none is subnormal. |
| Detection | One list names AVX2 and FMA both for asking the processor and for compiling. We had no processor that has only the first. |
| The changed check of lost bits | It is weaker, but no theorem rests on it. The model subtracts what is lost exactly, so a harmful loss still fails the theorem on the value. |
| The table of keys | Its `x` is used only if v x² = u for the `y` of the very bytes that are hashed. As v is never zero, only the two true roots pass, and the sign is taken from those bytes and the reduced `x`. So a torn, colliding or stale entry costs only time. |
| Unreduced and small-order keys | They take the same path whether they are known or not. An `x` of zero passes with either sign, as ZIP-215 says. |
| Outside the proof | `decode`, `find_x`, `Tight::words`, the table, and the empty block of assembly. A fault in `find_x`, `words` or the table can only refuse. |

The crate's tests pass with and without `TIDEWATER_NO_AVX512=1`. The fuzz target also ran 50,607 random scripts without libFuzzer, 20,705 of them with that switch, and no verdict differed.
Each script asks every backend whatever the switch says. Four threads shared the table, each in another rounding mode, and three with subnormals flushed to zero.
