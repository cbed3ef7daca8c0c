//! What it costs to code a full block, and to get it back from spare pieces alone.

use divan::Bencher;
use tidewater_archive::{Code, ShareId};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Chain, DEFAULT_BLOCK_LIMIT, TRANSFER_BYTES, merkle};

const LENGTH: usize = DEFAULT_BLOCK_LIMIT * TRANSFER_BYTES;

/// Validators, the power of its rank by which each one's stake falls, and the protocol.
type Setting = (u32, f64, u16);
const SETTINGS: [Setting; 6] =
    [(16, 0.5, 2), (16, 0.5, 3), (1200, 0.0, 2), (1200, 0.5, 2), (1200, 1.0, 2), (1200, 0.5, 3)];

fn main() {
    divan::main();
}

fn prepare((validators, exponent, protocol): Setting) -> (Code, Vec<u8>) {
    let stakes = Vec::from_iter((1..=validators).map(|rank| (1e9 / f64::from(rank).powf(exponent)) as u64));
    let mut genesis = TestChain::new(&stakes).chain.genesis().clone();
    genesis.protocol = protocol;
    let stripe = (0..LENGTH / 32).flat_map(|number| merkle::leaf(&number.to_le_bytes()).0).collect();
    (Code::of(Chain::reopen(genesis).expect("the stakes are sound").latest_epoch()), stripe)
}

#[divan::bench(args = SETTINGS, sample_count = 20)]
fn encode(bencher: Bencher, setting: Setting) {
    let (code, stripe) = prepare(setting);
    bencher.bench(|| code.encode(&stripe, 0));
}

/// The time does not hang on what the cells hold.
#[divan::bench(args = SETTINGS, sample_count = 20)]
fn decode(bencher: Bencher, setting: Setting) {
    let (code, stripe) = prepare(setting);
    let shares =
        (0..code.shares() as ShareId).filter(|&id| code.pieces(id).end > code.total() - code.needed());
    let cells: Vec<_> = shares.map(|id| (id, &stripe[..code.cell_bytes(id, LENGTH)])).collect();
    bencher.bench(|| code.decode(LENGTH, &cells));
}
