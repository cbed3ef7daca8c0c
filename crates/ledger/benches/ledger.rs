//! Full blocks on a large ledger: `cargo bench -p tidewater-ledger -- [ACCOUNTS] [BLOCKS] [NEW] [FEE] [FROZEN]`.
//! `NEW` of each block's transfers open an account. `FROZEN` addresses, which no transfer names, are frozen.
//!
//! The worst block matters as much as the mean, and the state has to build up, so this is one long run.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;
use tidewater_ledger::{Draft, Ledger};

const BLOCKS_PER_SNAPSHOT: u64 = 100;
const LEAST_BALANCE: u64 = 1 << 26;
const SLICE_TRANSFERS: usize = 1500;
const TRIED_AT_ONCE: usize = 64;

fn address(account: u64) -> Address {
    Address(Hash::of(&[&account.to_le_bytes()]).0)
}

fn block(chain: &Chain, parent: &Header, new: usize, random: &mut SmallRng) -> Block {
    let accounts = chain.genesis().accounts.count;
    let [senders, receivers] = [0.6, 1.1].map(|skew| Zipf::new(accounts as f64, skew).unwrap());
    // Scatters the ranks, so that busy accounts are not neighbours in memory.
    let account = |rank: f64| address(rank as u64 * 2_654_435_761 % accounts);
    let transfers = (0..DEFAULT_BLOCK_LIMIT).map(|index| {
        // Accounts take turns to pay for the new ones, so that none runs dry.
        let turn = (parent.height * new as u64 + index as u64) % accounts;
        let (sender, receiver, amount) = if index < new {
            (address(turn), Address(random.random()), LEAST_BALANCE)
        } else {
            (account(random.sample(senders)), account(random.sample(receivers)), 1)
        };
        let expires = parent.height + DEFAULT_REPLAY_WINDOW - random.random_range(0..3);
        let payment = Payment { sender, receiver, amount, reference: Reference(random.random()), expires };
        Transfer { payment, signature: Signature([0; 64]) }
    });
    let body = Body::from(&Batch::new(&chain.id(), transfers.collect()));
    Block::seal(&chain.id(), parent.slot + 1, parent, 1, body)
}

fn timed<T>(times: &mut Vec<Duration>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    times.push(start.elapsed());
    result
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).collect()
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (count, blocks) = (numbers.next().unwrap_or(10_000_000), numbers.next().unwrap_or(600));
    let new = numbers.next().unwrap_or(0) as usize;
    let allocations: Vec<_> =
        (0..count).map(|n| Allocation { address: address(n), balance: 1 << 30 }).collect();
    let accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let parameters = Parameters { least_balance: LEAST_BALANCE, ..Parameters::default() };
    let fee = numbers.next().unwrap_or(0);
    let settings = vec![Parameter::Fee(fee), Parameter::MaxFee(fee), Parameter::FeeAccount(address(0))];
    let chain = Chain::reopen(Genesis {
        protocol: 2,
        accounts,
        parameters,
        settings,
        ..TestChain::new(&[1]).chain.genesis().clone()
    })
    .unwrap();

    let [mut opening, mut live, mut leading, mut fetched, mut finalizing, mut taking] =
        [const { Vec::new() }; 6];
    let mut ledger = timed(&mut opening, || Ledger::genesis(&chain, allocations, 1).unwrap());
    let frozen = (count..count + numbers.next().unwrap_or(0)).map(|n| (address(n), 0));
    ledger = ledger.with_freezes(frozen.collect());
    let mut random = SmallRng::seed_from_u64(1);
    // A validator always holds a snapshot.
    let (mut _snapshot, mut other_work) = (ledger.snapshot(), vec![0u8; 1 << 26]);
    // Each block is executed on a parent that is not yet final, as in a validator.
    let mut parent = block(&chain, &Header::GENESIS, new, &mut random);
    ledger.finalize(&parent).unwrap();
    for height in 2..=blocks {
        let child = block(&chain, parent.header(), new, &mut random);
        let numbering = ledger.numbering(ledger.tip().height.saturating_sub(2)).unwrap();
        let (mut draft, body) = (ledger.begin(parent.id()).unwrap(), child.body());
        let batches = |size| body.ids().chunks(size).zip(body.transfers().chunks(size));
        let accounts = |it: &Transfer| [it.payment.sender, it.payment.receiver];
        let numbers = body.transfers().iter().flat_map(accounts).map(|it| numbering.number(&it));
        let numbers = Vec::from_iter(numbers.take(if height % 3 == 0 { usize::MAX } else { 0 }));
        // Signatures and the network leave nothing of the ledger in the nearer caches.
        black_box(&mut other_work).iter_mut().step_by(64).for_each(|it| *it = it.wrapping_add(1));
        let reserve = |draft: &mut Draft| draft.reserve(DEFAULT_BLOCK_LIMIT * 5 / 4);
        match height % 3 {
            0 => timed(&mut live, || {
                reserve(&mut draft);
                for ((ids, transfers), numbers) in
                    batches(SLICE_TRANSFERS).zip(numbers.chunks(2 * SLICE_TRANSFERS))
                {
                    black_box(
                        numbering.addresses(&Vec::from_iter(numbers.iter().flatten().copied())).unwrap(),
                    );
                    assert_eq!(ledger.sift(&mut draft, ids, transfers, numbers.iter().copied()), [0; 0]);
                }
            }),
            1 => timed(&mut leading, || {
                reserve(&mut draft);
                for (ids, transfers) in batches(TRIED_AT_ONCE) {
                    assert_eq!(ledger.sift(&mut draft, ids, transfers, []), [0; 0]);
                    transfers.iter().flat_map(accounts).for_each(|it| _ = black_box(numbering.number(&it)));
                }
            }),
            _ => timed(&mut fetched, || ledger.apply_all(&mut draft, body.ids(), body.transfers(), []))
                .unwrap(),
        }
        ledger.insert(draft, &child);
        black_box(&mut other_work).iter_mut().step_by(64).for_each(|it| *it = it.wrapping_add(1));
        if height % BLOCKS_PER_SNAPSHOT == 2 {
            _snapshot = timed(&mut taking, || ledger.snapshot());
            println!("block {height}: {}", memory());
        }
        if height > 2 {
            timed(&mut finalizing, || ledger.finalize(&parent).unwrap());
        }
        parent = child;
    }
    println!("genesis: {:.2?}", opening[0]);
    for (name, mut times) in [
        ("live: addresses and execution", live),
        ("leading: trial and numbers", leading),
        ("fetched: execution", fetched),
        ("finalizing", finalizing),
        ("taking a snapshot", taking),
    ] {
        times.sort();
        if let Some(worst) = times.last() {
            let median = times[times.len() / 2];
            let each = median / DEFAULT_BLOCK_LIMIT as u32;
            println!("{name}: median {median:.1?} a block ({each:?} a transfer), worst {worst:.1?}");
        }
    }
}
