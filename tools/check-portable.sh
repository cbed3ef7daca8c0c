#!/usr/bin/env bash
# Checks that one build uses AVX-512 where it exists, and runs on x86-64 processors without it; and that a build
# without the compiler wrapper, as SECURITY.md describes it, has no ed25519-simd and gives the same verdicts.
# ./test runs it with --quick. Run it in full, which takes minutes, after changing the compiler, .cargo/rustc-wrapper or
# ed25519-simd.
set -euo pipefail
cd "$(dirname "$0")/.."
source tools/setup.sh
have readelf || apt_install binutils
have qemu-x86_64 || apt_install qemu-user

# The first processor has nothing past SSE3; the second has AVX2, which is slow to emulate.
profiles=(dev release) processors=(qemu64 "max,-avx512f")
[ "${1:-}" != --quick ] || profiles=(dev) processors=(qemu64)

for profile in "${profiles[@]}"; do
    libraries=$(cargo build -p tidewater-ed25519 --profile "$profile" --message-format json |
        grep -oE '[^"]*/lib(ed25519_simd|tidewater_ed25519_avx512)-[0-9a-f]+\.rlib') ||
        fail "the AVX-512 verifier was left out: unset RUSTC_WRAPPER"

    # Any function but the entry point that is not hidden may be reused by other crates.
    shared=$(xargs -d '\n' readelf --syms --wide --demangle <<<"$libraries" |
        awk '$4 == "FUNC" && $5 != "LOCAL" && $6 != "HIDDEN" && $7 != "UND" && $8 !~ /^tidewater_ed25519_avx512::/')
    [ -z "$shared" ] || fail "other crates can reuse these AVX-512 functions: $shared"

    for processor in "${processors[@]}"; do
        CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER="qemu-x86_64 -cpu $processor" \
            cargo test --quiet -p tidewater-ed25519 --profile "$profile" --tests
    done
done

grep -q ed25519-simd <<<"$(cargo tree)" || fail "cargo tree does not show ed25519-simd, so its absence would prove nothing"
export RUSTC_WRAPPER=
libraries=$(cargo tree)
! grep -q ed25519-simd <<<"$libraries" || fail "a build without the wrapper still has ed25519-simd"
cargo test --quiet -p tidewater-ed25519 --test agreement
