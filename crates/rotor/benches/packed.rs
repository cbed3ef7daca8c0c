//! The packed form's size, and what it costs one core. The look-ups are in the ledger's benchmark.
//!
//! `cargo bench -p tidewater-rotor --bench packed`. See `journal/account-numbers.md`.

use divan::Bencher;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::TestNumbering;
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, DEFAULT_REPLAY_WINDOW, Payment, Transfer};
use tidewater_rotor::{Packed, Packer};

const SLICE_TRANSFERS: usize = 1400;
const HEIGHT: u64 = 100_000_000;

#[derive(Debug, Clone, Copy)]
enum Traffic {
    /// Amounts up to 1,000, and expiries 150 blocks ahead.
    Lab,
    /// The same, each to an account that has no number.
    NewReceivers,
    /// Amounts from a thousand to a million million, even in their logarithm, and any valid expiry.
    Varied,
}

/// A full block. Accounts are drawn evenly, so that nothing is gained from busy ones having small numbers.
fn block(accounts: u32, traffic: Traffic) -> (TestNumbering, Vec<Transfer>) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let transfers = (0..DEFAULT_BLOCK_LIMIT).map(|_| {
        let random = Transfer::from_bytes(&rng.random());
        let [sender, receiver] = [(); 2].map(|()| TestNumbering::address(rng.random_range(0..accounts)));
        let (amount, expires) = (rng.random_range(1..=1000), HEIGHT + rng.random_range(148..=150));
        let usual = Payment { sender, receiver, amount, expires, ..random.payment };
        let payment = match traffic {
            Traffic::Lab => usual,
            Traffic::NewReceivers => Payment { receiver: random.payment.receiver, ..usual },
            Traffic::Varied => Payment {
                amount: 10f64.powf(rng.random_range(3.0..12.0)) as u64,
                expires: HEIGHT + rng.random_range(1..=DEFAULT_REPLAY_WINDOW),
                ..usual
            },
        };
        Transfer { payment, ..random }
    });
    (TestNumbering { height: HEIGHT, accounts }, transfers.collect())
}

fn slices((numbering, transfers): &(TestNumbering, Vec<Transfer>)) -> Vec<Vec<u8>> {
    let slice = |run: &[Transfer]| {
        let mut packer = Packer::new(HEIGHT);
        run.iter().for_each(|transfer| packer.push(transfer, Some(numbering)));
        packer.finish()
    };
    transfers.chunks(SLICE_TRANSFERS).map(slice).collect()
}

fn parsed(slices: &[Vec<u8>]) -> Vec<Packed> {
    slices.iter().map(|slice| Packed::parse(slice).unwrap()).collect()
}

fn main() {
    for traffic in [Traffic::Lab, Traffic::NewReceivers, Traffic::Varied] {
        for accounts in [1_000_000, 10_000_000] {
            let each = slices(&block(accounts, traffic)).concat().len() as f64 / DEFAULT_BLOCK_LIMIT as f64;
            println!("{traffic:?}, {accounts} accounts: {each:.1} bytes a transfer");
        }
    }
    divan::main();
}

#[divan::bench]
fn pack(bencher: Bencher) {
    let block = block(10_000_000, Traffic::Lab);
    bencher.bench(|| slices(&block));
}

#[divan::bench]
fn parse(bencher: Bencher) {
    let slices = slices(&block(10_000_000, Traffic::Lab));
    bencher.bench(|| parsed(&slices));
}

#[divan::bench]
fn resolve(bencher: Bencher) {
    let block = block(10_000_000, Traffic::Lab);
    let (slices, resolve) = (slices(&block), |run: Packed| run.resolve(Some(&block.0)).unwrap());
    bencher
        .with_inputs(|| parsed(&slices))
        .bench_values(|runs| Vec::from_iter(runs.into_iter().map(resolve)));
}
