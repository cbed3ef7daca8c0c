//! The `tidewater` program.

/// Most of what a validator allocates is freed by another thread, which the C library does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    tidewater_cli::run()
}
