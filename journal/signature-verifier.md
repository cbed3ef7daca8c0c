# The signature verifier

[Our own sum](signature-sum.md) has since replaced `ed25519-simd` and the compiler wrapper.

## The problem

Every validator checks every transfer. One Ed25519 check takes 47 µs, so 48,000 transfers a second take
2.3 cores. We wanted:

- at most 12 µs a signature where the processor has AVX-512 IFMA;
- at most twice the cost when 5% of a stream is forged;
- the same verdicts on every processor (ZIP-215), or validators would disagree about blocks;
- one binary, from plain `cargo build --release`, that runs on any x86-64.

## The options

Microseconds a signature, medians of 20 runs of `cargo bench -p tidewater-ed25519`: 1,800 signatures with
distinct keys and 144-byte messages, on one thread of a shared 32-core Xeon (2.3 GHz, load 1 to 5).
Forgeries are well formed and placed at random. The portable rows ran there too, with AVX2.

| verifier | batch | none forged | 5% | all | 5% / none |
|---|---:|---:|---:|---:|---:|
| `ed25519-zebra`, one at a time | | 47.0 | | | |
| its batch, then one at a time on failure (859ea6f) | 8 | 26.2 | 42.6 | 73.4 | 1.6 |
| | 64 | 22.4 | 67.9 | 69.7 | 3.0 |
| | 900 | 17.4 | 64.7 | 64.6 | 3.7 |
| **portable:** adaptive groups on `curve25519-dalek` | 8 | 26.7 | 35.2 | 73.8 | 1.3 |
| | 64 | 24.7 | 37.1 | 57.8 | 1.5 |
| | 900 | 20.9 | 35.0 | 55.8 | 1.7 |
| **AVX-512:** `ed25519-simd` | 1 | 77.9 | 77.9 | 78.2 | 1.0 |
| | 2 | 39.2 | 39.3 | 39.5 | 1.0 |
| | 8 | 9.8 | 9.8 | 9.9 | 1.0 |
| | 900 | 9.8 | 9.8 | 9.7 | 1.0 |

Signing takes 17 µs, and expanding a seed 16 µs.

`ed25519-simd` checks eight signatures in eight lanes, for 78 µs however many lanes are full. So a batch of
nine costs 17 µs a signature, and any batch of 27 or more stays under 12. A lone signature goes to
`ed25519-zebra`. We expected the 4 µs that the crate reports on an AMD EPYC; this Xeon needs 9.8. Fat LTO
gave 9.7, so we do not ask for it.

The library's batch says only that something is wrong, and at 5% nearly every large batch fails. So the
portable path forms the same sum itself. It decodes each signature once, and starts with a group of eight.
Groups double while all is well, and shrink with the forgeries seen. A failed group is halved, and the second
half's sum comes from a subtraction. A clean batch of 900 costs 20% more than the library's. A stream with 5%
forgeries costs 46% less. Nothing is remembered between calls.

## Choosing at run time

`ed25519-simd` 0.1.0, the latest, refuses to compile unless AVX-512 is on. We found no crate like it that
chooses at run time: `solana-ed25519` stops at AVX2, and `curve25519-dalek` by default wants its IFMA code
turned on at compile time too. We measured neither.

Stable Cargo cannot give flags to one package. `.cargo/rustc-wrapper` does, for `ed25519-simd` and for a
one-function crate that instantiates its generics. We call that function only after asking the processor.
We did not build the alternative, a build script that runs a second Cargo: it needs its own lock file and
links a second copy of the standard library.

The wrapper also adds a `cfg` when Cargo asks the compiler about the target, and the two crates are
dependencies only under that `cfg`. A build without the wrapper therefore works, and is portable. That happens
with `RUSTC_WRAPPER` set, with Cargo started outside the checkout, and in projects that depend on ours.
`backend()` says which one runs. The wrapper needs `/bin/sh`.

### What went wrong

We thought that opt-level 3 stops crates from sharing generic code. It does not for functions marked
`#[inline(never)]`. `ed25519-simd` has a `HashMap<[u8; 32], usize>`, and exported its copy of the code that
grows one, compiled for AVX-512. A program with its own map of that type died of an illegal instruction on an
emulated old processor, without ever running the fast verifier. 859ea6f has this fault.

Hidden symbols are not shared, so the wrapper passes `-Z default-visibility=hidden` to those two crates. The
flag is unstable, and the wrapper unlocks it on the stable compiler with `RUSTC_BOOTSTRAP`. We found no stable
flag that does this. If a compiler drops it, the build stops; `RUSTC_WRAPPER=env cargo build` still works.

## How we know

- `tests/agreement.rs` holds all three paths to known verdicts: the 196 small-order pairs of ZIP-215,
  mixed orders, unreduced `S`, bytes that are no point, cancelling forgeries, every flipped bit, and ragged
  lengths. It caught each of three faults planted in the portable path: no cofactor, equal weights, and
  `S` reduced instead of refused.
- `tools/check-portable.sh` checks that the two crates export no function but the entry. It then runs the
  tests under QEMU, without AVX and with AVX2, in both profiles. It fails without the visibility flag.
  That takes 7 minutes of processor time, so `./test` runs one profile without AVX, which takes 23 s.
- Once, by hand: the tests passed under Valgrind, which has no AVX-512, and with fat LTO under QEMU.
- Not tested: a build for aarch64. We checked only that Cargo leaves both crates out there.

`ed25519-simd` is young, and we know of no audit. Its version is pinned.
