//! Fuzz targets for every decoder of network, API and disk bytes, and for our signature arithmetic. Each takes any
//! bytes, and panics only on a bug.
//!
//! `cargo test` runs each on a fixed number of seeded mutations. `fuzz/run` runs them under libFuzzer, for as long as
//! you like. See `journal/fuzzing.md`.

pub mod decoders;
pub mod links;
pub mod live;
pub mod pieces;
mod script;
mod seeds;
pub mod signatures;

/// A function to fuzz.
#[derive(Debug, Clone, Copy)]
pub struct Target {
    /// Its name in `fuzz/`.
    pub name: &'static str,
    /// Says whether the input got past the first checks, so that a test can tell that the seeds have not gone stale.
    pub run: fn(&[u8]) -> bool,
    /// Inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// How many mutations `cargo test` tries: about a second's worth.
    pub test_runs: usize,
}

/// Every target.
pub const TARGETS: [Target; 21] = [
    Target { name: "links", run: links::run, seeds: seeds::scripts, test_runs: 500 },
    Target { name: "message", run: decoders::message, seeds: seeds::messages, test_runs: 100_000 },
    Target { name: "validator", run: live::run, seeds: seeds::scripts, test_runs: 200 },
    Target { name: "pieces", run: pieces::run, seeds: seeds::scripts, test_runs: 1_000 },
    Target { name: "packed", run: decoders::packed, seeds: seeds::packed, test_runs: 50_000 },
    Target { name: "json", run: decoders::json, seeds: || seeds::json(decoders::json), test_runs: 10_000 },
    Target { name: "genesis", run: decoders::genesis, seeds: seeds::genesis, test_runs: 5_000 },
    Target { name: "epochs", run: decoders::epochs, seeds: seeds::epochs, test_runs: 300 },
    Target {
        name: "proposal",
        run: decoders::proposal,
        seeds: || seeds::json(decoders::proposal),
        test_runs: 2_000,
    },
    Target { name: "frame", run: decoders::frame, seeds: seeds::frames, test_runs: 2_000 },
    Target { name: "bundle", run: decoders::bundle, seeds: seeds::bundles, test_runs: 20_000 },
    Target { name: "config", run: decoders::config, seeds: seeds::configs, test_runs: 20_000 },
    Target { name: "watchlist", run: decoders::watchlist, seeds: seeds::watchlists, test_runs: 20_000 },
    Target { name: "amount", run: decoders::amount, seeds: seeds::amounts, test_runs: 20_000 },
    Target { name: "text", run: decoders::text, seeds: seeds::texts, test_runs: 20_000 },
    Target { name: "store", run: decoders::store, seeds: seeds::store, test_runs: 50_000 },
    Target { name: "archive", run: decoders::archive, seeds: seeds::archive, test_runs: 2_000 },
    Target { name: "operator", run: decoders::operator, seeds: seeds::requests, test_runs: 3_000 },
    Target { name: "table", run: decoders::table, seeds: seeds::tables, test_runs: 10_000 },
    Target {
        name: "payout",
        run: decoders::payout,
        seeds: tidewater_cli::payout_fuzz::seeds,
        test_runs: 5_000,
    },
    Target { name: "signatures", run: signatures::run, seeds: seeds::batches, test_runs: 300 },
];
