//! What it costs to code a full block, and to get it back from spare pieces alone.

use divan::Bencher;
use tidewater_archive::Code;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, TRANSFER_BYTES, merkle};

const LENGTH: usize = DEFAULT_BLOCK_LIMIT * TRANSFER_BYTES;

fn main() {
    divan::main();
}

/// Stake falls with rank, so that the code is as wide as it gets.
fn setting(validators: u64) -> (Code, Vec<u8>) {
    let stakes: Vec<_> = (1..=validators).map(|rank| 1_000_000_000 / rank).collect();
    let stripe = (0..LENGTH / 32).flat_map(|number| merkle::leaf(&number.to_le_bytes()).0).collect();
    (Code::new(TestChain::new(&stakes).chain.genesis_committee()), stripe)
}

#[divan::bench(args = [16, 1200], sample_count = 20)]
fn encode(bencher: Bencher, validators: u64) {
    let (code, stripe) = setting(validators);
    bencher.bench(|| code.encode(&stripe, 0));
}

/// The time does not hang on what the cells hold.
#[divan::bench(args = [16, 1200], sample_count = 20)]
fn decode(bencher: Bencher, validators: u64) {
    let (code, stripe) = setting(validators);
    let holders = (0..validators as u16).filter(|&id| code.pieces(id).end > code.total() - code.needed());
    let cells: Vec<_> = holders.map(|id| (id, &stripe[..code.cell_bytes(id, LENGTH)])).collect();
    bencher.bench(|| code.decode(LENGTH, &cells));
}
