//! What a snapshot costs at full size: `cargo bench -p tidewater-snapshot [-- ACCOUNTS]`.

use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Accounts, Address, Allocation, Batch, Block, Body, Chain, Genesis, Parameters, Payment, Reference,
    Signature, Spent, Transfer,
};
use tidewater_ledger::{Ledger, SpentBlock};
use tidewater_snapshot::{Image, restore};

/// A replay window of 256 blocks at 48,000 transfers a second.
const BLOCKS: u64 = 256;
const TRANSFERS: usize = 19_200;
const LEAST_BALANCE: u64 = 1 << 26;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    println!("  {what:<8} {:>5} ms", began.elapsed().as_millis());
    outcome
}

/// Makes one more block final, with the standard profile's skew.
fn pay(
    chain: &Chain,
    ledger: &mut Ledger,
    accounts: &[Allocation],
    transfers: usize,
    opening: usize,
    rng: &mut ChaCha8Rng,
) {
    let tip = *ledger.tip();
    let skews = [0.6, 1.1].map(|skew| Zipf::new(accounts.len() as f64, skew).expect("there are accounts"));
    let transfer = |index| {
        let [sender, receiver] = skews.map(|skew| accounts[rng.sample(skew) as usize - 1].address);
        let (receiver, amount) =
            if index < opening { (Address(rng.random()), LEAST_BALANCE) } else { (receiver, 1) };
        // Openings are paid for evenly, so that no busy sender runs dry.
        let sender =
            if index < opening { accounts[rng.random_range(0..accounts.len())].address } else { sender };
        let (reference, expires) = (Reference(rng.random()), tip.height + BLOCKS);
        Transfer {
            payment: Payment { sender, receiver, amount, reference, expires },
            signature: Signature([0; 64]),
        }
    };
    let body = Body::from(&Batch::new(&chain.id(), (0..transfers).map(transfer).collect()));
    ledger.finalize(&Block::seal(&chain.id(), tip.slot + 1, &tip, 1, body)).expect("all can pay");
}

fn main() {
    let accounts = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(10_000_000);
    for (name, shared_bytes) in [("random addresses", 0), ("addresses that begin alike", 16)] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let allocate = |_| {
            let mut address = Address(rng.random());
            address.0[..shared_bytes].fill(0);
            Allocation { address, balance: 1 << 30 }
        };
        let allocations = Vec::from_iter((0..accounts).map(allocate));
        let opening = Accounts::of(allocations.iter().copied()).expect("the supply is small");
        let parameters = Parameters { least_balance: LEAST_BALANCE, ..Parameters::default() };
        let genesis =
            Genesis { accounts: opening, parameters, ..TestChain::new(&[1; 4]).chain.genesis().clone() };
        let chain = Chain::reopen(genesis).expect("only the accounts differ");
        let mut ledger =
            Ledger::genesis(&chain, allocations.iter().copied(), 1).expect("they are the genesis's");
        for height in 1..=BLOCKS {
            let spend = |_| Spent { fingerprint: rng.random(), expires_in: 255 };
            ledger.remember(SpentBlock { height, transfers: (0..TRANSFERS).map(spend).collect() });
        }

        println!("{accounts} accounts, {name}");
        let snapshot = timed("take", || ledger.snapshot());
        let image = timed("hash", || Image::new(snapshot));
        let pages = timed("serve", || Vec::from_iter(image.pages(0).map(|page| page.encode())));
        println!("  {} pages, {} MB", pages.len(), pages.iter().map(Vec::len).sum::<usize>() / 1_000_000);
        timed("restore", || restore(&chain, &image.manifest(), pages, 2)).expect("they are its own pages");
        let mut earlier = image;
        for (transfers, opening) in [(0, 0), (400, 0), (TRANSFERS, 0), (TRANSFERS, 1), (TRANSFERS, 2000)] {
            (0..BLOCKS / 2)
                .for_each(|_| pay(&chain, &mut ledger, &allocations, transfers, opening, &mut rng));
            let what = format!("hash after blocks of {transfers}, of which {opening} open accounts");
            earlier = timed(&what, || Image::after(Some(&earlier), ledger.snapshot()));
        }
        assert_eq!(earlier.manifest(), timed("afresh", || Image::new(ledger.snapshot())).manifest());
    }
}
