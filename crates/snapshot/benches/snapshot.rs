//! What a ledger and its snapshots cost at full size: `cargo bench -p tidewater-snapshot [-- ACCOUNTS [sorted | alike] [restore | leap]]`.
//!
//! With `sorted`, the genesis is in the order of its addresses, as `tidewater genesis` writes it. With `alike`, all addresses
//! begin with the same 16 bytes. With `restore`, the last snapshot is made into a second ledger. With `leap`, a ledger at the
//! genesis leaps to it.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Accounts, Address, Allocation, Batch, Block, Body, Chain, Genesis, Hash, PROTOCOL, Parameter, Parameters,
    Payment, Reference, Signature, Transfer,
};
use tidewater_ledger::Ledger;
use tidewater_snapshot::{Assembly, Image, restore};

/// A replay window of 256 blocks at 48,000 transfers a second.
const BLOCKS: u64 = 256;
const TRANSFERS: usize = 19_200;
const LEAST_BALANCE: u64 = 1 << 26;

/// The thread's own time on a processor, in seconds, where the system tells it.
fn busy() -> f64 {
    // The count is brought up to date when the thread gives way.
    std::thread::yield_now();
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    counts.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(f64::NAN) / 1e9
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, was_busy, outcome) = (Instant::now(), busy(), work());
    let (seconds, busy) = (began.elapsed().as_secs_f64(), busy() - was_busy);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!("{what:<60} {seconds:8.3} s, {busy:8.3} s of processor, peak {peak}");
    outcome
}

struct World {
    accounts: u64,
    shared_bytes: usize,
    is_sorted: bool,
    rng: ChaCha8Rng,
}

impl World {
    fn address(&self, number: u64) -> Address {
        let mut address = Address(Hash::of(&[&number.to_le_bytes()]).0);
        if self.is_sorted {
            address.0[..8].copy_from_slice(&(u64::MAX / self.accounts * number).to_be_bytes());
        }
        address.0[..self.shared_bytes].fill(0);
        address
    }

    fn allocations(&self) -> impl Iterator<Item = Allocation> {
        (0..self.accounts).map(|number| Allocation { address: self.address(number), balance: 1 << 30 })
    }

    /// Makes one more block final, with the standard profile's skew.
    fn pay(&mut self, chain: &Chain, ledger: &mut Ledger, transfers: usize, opening: usize) {
        let tip = *ledger.tip();
        let skews = [0.6, 1.1].map(|skew| Zipf::new(self.accounts as f64, skew).expect("there are accounts"));
        let transfer = |index| {
            // Scatters the ranks, so that busy accounts are not neighbours in memory.
            let numbers = skews.map(|skew| self.rng.sample(skew) as u64 * 2_654_435_761 % self.accounts);
            let ([mut sender, mut receiver], mut amount) = (numbers.map(|it| self.address(it)), 1);
            if index < opening {
                // Openings are paid for evenly, so that no busy sender runs dry.
                let payer = self.rng.random_range(0..self.accounts);
                (sender, receiver, amount) = (self.address(payer), Address(self.rng.random()), LEAST_BALANCE);
            }
            let (reference, expires) = (Reference(self.rng.random()), tip.height + BLOCKS);
            Transfer {
                payment: Payment { sender, receiver, amount, reference, expires },
                signature: Signature([0; 64]),
            }
        };
        let body = Body::from(&Batch::new(&chain.id(), (0..transfers).map(transfer).collect()));
        ledger.finalize(&Block::seal(&chain.id(), tip.slot + 1, &tip, 1, body)).expect("all can pay");
    }
}

fn main() {
    let accounts = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(10_000_000);
    let has = |word: &str| std::env::args().any(|arg| arg == word);
    let (shared_bytes, rng) = (if has("alike") { 16 } else { 0 }, ChaCha8Rng::seed_from_u64(1));
    let mut world = World { accounts, shared_bytes, is_sorted: has("sorted"), rng };
    let genesis = Genesis {
        protocol: PROTOCOL,
        accounts: timed("draw and hash the balances", || Accounts::of(world.allocations()))
            .expect("they fit"),
        parameters: Parameters { least_balance: LEAST_BALANCE, ..Parameters::default() },
        settings: vec![Parameter::MaxAccounts(1 << 30)],
        ..TestChain::new(&[1; 4]).chain.genesis().clone()
    };
    let chain = Chain::reopen(genesis).expect("only the accounts differ");
    let mut ledger = timed("the same, and open a ledger", || Ledger::genesis(&chain, world.allocations(), 1))
        .expect("they are the genesis's");
    let snapshot = timed("take a snapshot", || ledger.snapshot());
    let mut earlier = timed("hash it afresh", || Image::new(snapshot));
    for (transfers, opening) in
        [(0, 0), (400, 0), (400, 1), (TRANSFERS, 0), (TRANSFERS, 1), (TRANSFERS, 2000)]
    {
        (0..BLOCKS / 2).for_each(|_| world.pay(&chain, &mut ledger, transfers, opening));
        let what = format!("hash after blocks of {transfers}, of which {opening} open accounts");
        earlier = timed(&what, || Image::after(Some(&earlier), ledger.snapshot()));
    }
    if has("leap") {
        // The pages wait on the disk, so that the memory is a joiner's.
        let (manifest, path) =
            (earlier.manifest(), std::env::temp_dir().join(format!("pages-{}", std::process::id())));
        let mut file = BufWriter::new(File::create(&path).expect("there is room"));
        timed("serve", || earlier.pages(0).try_for_each(|page| page.encode().serialize(&mut file)))
            .expect("there is room");
        drop((file, earlier, ledger));
        drop(std::fs::write("/proc/self/clear_refs", "5"));
        let mut ledger =
            timed("start a joiner", || Ledger::genesis(&chain, world.allocations(), 2)).expect("as before");
        let mut file = BufReader::new(File::open(&path).expect("it was written"));
        drop(std::fs::remove_file(path));
        let mut assembly = Assembly::onto(&ledger, manifest);
        let mut page = || Vec::deserialize_reader(&mut file).expect("it was written");
        timed("take the pages", || (0..manifest.pages).for_each(|index| assembly.add(index, &page())));
        let restored = timed("restore", || assembly.finish(&chain)).expect("they are its own pages");
        timed("leap, on the core thread", || ledger.leap(restored)).expect("it is of this chain");
        assert_eq!(timed("hash afresh", || Image::new(ledger.snapshot())).manifest(), manifest);
    } else if has("restore") {
        assert_eq!(earlier.manifest(), timed("hash afresh", || Image::new(ledger.snapshot())).manifest());
        let pages = timed("serve", || Vec::from_iter(earlier.pages(0).map(|page| page.encode())));
        println!("{} pages, {} MB", pages.len(), pages.iter().map(Vec::len).sum::<usize>() / 1_000_000);
        timed("restore", || restore(&chain, &earlier.manifest(), pages, 2)).expect("they are its own pages");
    }
}
