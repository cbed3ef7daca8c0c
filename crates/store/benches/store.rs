//! Whole stores on a real disk, in the temporary folder: `cargo bench -p tidewater-store -- MODE NUMBERS`.
//!
//! - `live STORES ACCOUNTS BLOCKS`: stores side by side, each writing a full block every 400 ms. Reports how long a
//!   vote waits from the block's last part to the end of the sync.
//! - `catch-up ACCOUNTS BLOCKS`: one store, as fast as it goes. Reports its cost, then a restart and look-ups.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_chain::testing::TestChain;
use tidewater_chain::*;
use tidewater_store::Opened;

const PARTS: usize = 16;
const SLOT: Duration = Duration::from_millis(400);

struct Bench {
    root: tempfile::TempDir,
    chain: Arc<Chain>,
}

fn address(account: u64) -> Address {
    Address(Hash::of(&[&account.to_le_bytes()]).0)
}

impl Bench {
    fn new(count: u64) -> Self {
        let allocations: Vec<_> =
            (0..count).map(|n| Allocation { address: address(n), balance: 1 << 30 }).collect();
        let accounts = Accounts::of(allocations.iter().copied()).unwrap();
        let parameters = Parameters { least_balance: 1 << 26, ..Parameters::default() };
        let chain =
            Chain::reopen(Genesis { accounts, parameters, ..TestChain::new(&[1]).chain.genesis().clone() })
                .unwrap();
        let bench = Self { root: tempfile::tempdir().unwrap(), chain: Arc::new(chain) };
        std::fs::write(bench.path("accounts"), &borsh::to_vec(&allocations).unwrap()[4..]).unwrap();
        std::fs::File::open(bench.path("accounts")).unwrap().sync_all().unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn open(&self, store: u64) -> Opened {
        let dir = self.path(&store.to_string());
        tidewater_store::open(dir, self.chain.clone(), &self.path("accounts"), store).unwrap()
    }

    fn transfer(&self, height: Height, index: u64) -> Transfer {
        let number = height * DEFAULT_BLOCK_LIMIT as u64 + index;
        let account =
            |factor: u64| address(number.wrapping_mul(factor) % self.chain.genesis().accounts.count);
        let payment = Payment {
            sender: account(2_654_435_761),
            receiver: account(40_503),
            amount: 1,
            reference: Reference(u128::from(number).to_le_bytes()),
            expires: height + DEFAULT_REPLAY_WINDOW - 1,
        };
        Transfer { payment, signature: Signature([7; 64]) }
    }

    /// A full block after `parent`, and the records of its parts.
    fn block(&self, parent: &Header) -> (Arc<Block>, Vec<Record>) {
        let (height, mut body) = (parent.height + 1, Body::default());
        let transfers: Vec<_> = (0..DEFAULT_BLOCK_LIMIT as u64).map(|n| self.transfer(height, n)).collect();
        let part = |(id, transfers): (_, &[Transfer])| {
            let batch = Arc::new(Batch::new(&self.chain.id(), transfers.to_vec()));
            body.extend(&batch);
            Record::Part { id, slot: height, batch }
        };
        let parts =
            (height * PARTS as u64..).zip(transfers.chunks(transfers.len() / PARTS)).map(part).collect();
        (Arc::new(Block::seal(&self.chain.id(), height, parent, 1, body)), parts)
    }
}

fn block_record(block: &Block) -> Record {
    let header = *block.header();
    Record::Block { header, parts: (header.height * PARTS as u64..).take(PARTS).collect() }
}

fn append_final(store: &mut Opened, block: &Arc<Block>) {
    store.log.append(&Record::Final { block: block.clone(), finality: None }).unwrap();
    store.log.flush().unwrap();
    if store.log.wants_checkpoint() {
        store.log.checkpoint(store.ledger.snapshot());
    }
}

fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, worst] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{name}: p50 {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}");
}

fn side_by_side<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(|| work(input))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn live(stores: u64, accounts: u64, blocks: u64) {
    let bench = Bench::new(accounts);
    let mut chain = vec![bench.block(&Header::GENESIS)];
    (1..blocks).for_each(|_| chain.push(bench.block(chain[chain.len() - 1].0.header())));
    let opened = side_by_side(0..stores, |store| bench.open(store));
    let start = Instant::now();
    let validator = |mut store: Opened| {
        let mut waits = Vec::new();
        for (slot, (block, parts)) in (0..).zip(&chain) {
            let mut due = start + SLOT * slot;
            for part in parts {
                due += SLOT / PARTS as u32;
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                store.log.append(part).unwrap();
            }
            store.log.append(&block_record(block)).and_then(|()| store.log.sync()).unwrap();
            waits.push(due.elapsed());
            store.ledger.finalize(block).unwrap();
            append_final(&mut store, block);
        }
        waits
    };
    report("last part to synced", side_by_side(opened, validator).concat());
}

/// Processor time of the process or the thread whose `stat` file this is. Zero except on Linux.
fn processor_seconds(stat: &str) -> f64 {
    let stat = std::fs::read_to_string(stat).unwrap_or_default();
    stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0
}

fn size_mb(dir: &Path) -> u64 {
    std::fs::read_dir(dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
        / 1_000_000
}

fn catch_up(accounts: u64, blocks: u64) {
    let bench = Bench::new(accounts);
    let (mut store, mut writing) = (bench.open(0), Vec::new());
    let background = || processor_seconds("/proc/self/stat") - processor_seconds("/proc/thread-self/stat");
    for _ in 0..blocks {
        let (block, parts) = bench.block(store.ledger.tip());
        store.ledger.finalize(&block).unwrap();
        let start = Instant::now();
        parts.iter().chain([&block_record(&block)]).for_each(|record| store.log.append(record).unwrap());
        append_final(&mut store, &block);
        writing.push(start.elapsed());
    }
    drop(store);
    report("a block on the log's thread", writing);
    println!("index and checkpoints: {:.2} s of processor time", background());
    println!("index: {} MB; log: {} MB", size_mb(&bench.path("0/ids")), size_mb(&bench.path("0/log")));

    let start = Instant::now();
    let archive = bench.open(0).archive;
    println!("restart: {:.2?}", start.elapsed());
    for (name, offset) in [("locate, present", 0), ("locate, absent", blocks)] {
        let locate = |n: u64| {
            let id = bench.transfer(offset + 1 + n * 7919 % blocks, n).id(&bench.chain.id());
            let start = Instant::now();
            assert_eq!(archive.locate(&id).unwrap().is_some(), offset == 0);
            start.elapsed()
        };
        report(name, (0..10_000).map(locate).collect());
    }
}

fn main() {
    let numbers: Vec<u64> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    match (std::env::args().nth(1).as_deref(), &numbers[..]) {
        (Some("live"), &[stores, accounts, blocks]) => live(stores, accounts, blocks),
        (Some("catch-up"), &[accounts, blocks]) => catch_up(accounts, blocks),
        _ => catch_up(1_000_000, 300),
    }
}
