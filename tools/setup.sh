# shellcheck shell=bash
# Makes sure of a C compiler and a recent enough Rust, and installs only what is missing.
# Sourced by ./run and ./test, from the root of the project.

have() { command -v "$1" >/dev/null; }

fail() {
    echo "error: $1" >&2
    exit 1
}

apt_install() {
    have apt-get || fail "install these with your package manager, then try again: $*"
    local sudo=
    [ "$(id -u)" = 0 ] || sudo=sudo
    echo "Installing $*" >&2
    $sudo apt-get update -qq >&2
    $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "$@" >&2
}

rust_is_recent() {
    local found
    found=$(rustc --version 2>/dev/null) && have cargo || return 1
    printf '%s\n' "$rust_version" "$(cut -d' ' -f2 <<<"$found")" | sort -C -t. -k1,1n -k2,2n
}

install_rust() {
    if ! have rustup; then
        have curl || apt_install curl ca-certificates
        echo "Installing rustup" >&2
        curl --proto '=https' --tlsv1.2 -fsS https://sh.rustup.rs |
            sh -s -- -y --no-modify-path --default-toolchain none >&2
    fi
    # Chosen for this run only: the user's default toolchain stays as it is.
    rustup run "$rust_version" rustc --version >/dev/null 2>&1 ||
        rustup toolchain install "$rust_version" --profile minimal --no-self-update >&2
    PATH="$(dirname "$(rustup which --toolchain "$rust_version" cargo)"):$PATH"
    export RUSTUP_TOOLCHAIN=$rust_version
}

# need_component SUBCOMMAND COMPONENT
need_component() {
    cargo "$1" --version >/dev/null 2>&1 && return
    have rustup || fail "install $2 for your Rust, then try again"
    rustup component add "$2"
}

rust_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
export PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"

have cc || apt_install build-essential
rust_is_recent || install_rust
