#!/usr/bin/env bash
# Checks that one build chooses the right signature code on older x86-64 processors, and gives the right verdicts there.
# ./test runs it with --quick. Run it in full, which takes minutes, after changing the compiler or crates/ed25519.
set -euo pipefail
cd "$(dirname "$0")/.."
source tools/setup.sh
have qemu-x86_64 || apt_install qemu-user

# The first has nothing past SSE3. The second has AVX2, which is slow to emulate.
declare -A processors=([portable]=qemu64 [avx2]="max,-avx512f")

cargo build --quiet --workspace --bin tidewater
for code in "${!processors[@]}"; do
    version=$(qemu-x86_64 -cpu "${processors[$code]}" "${CARGO_TARGET_DIR:-target}/debug/tidewater" --version)
    [[ $version == *"(signatures: $code)" ]] || fail "a processor that should run the $code code says: $version"
done

profiles=(dev release)
if [ "${1:-}" = --quick ]; then
    profiles=(dev)
    unset 'processors[avx2]'
fi
for profile in "${profiles[@]}"; do
    for processor in "${processors[@]}"; do
        CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER="qemu-x86_64 -cpu $processor" \
            cargo test --quiet -p tidewater-ed25519 --profile "$profile" --lib --test agreement
    done
done
