//! Full blocks on a large ledger: `cargo bench -p tidewater-ledger -- [ACCOUNTS] [BLOCKS] [NEW] [FEE]`.
//! `NEW` of each block's transfers open an account.
//!
//! The worst block matters as much as the mean, and the state has to build up, so this is one long run.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;
use tidewater_ledger::Ledger;

const BLOCKS_PER_SNAPSHOT: u64 = 100;
const LEAST_BALANCE: u64 = 1 << 26;
const SLICE_TRANSFERS: usize = 1500;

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
    let numbers_of: HashMap<_, AccountNumber> = allocations.iter().map(|it| it.address).zip(0..).collect();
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

    let [mut opening, mut singly, mut together, mut finalizing, mut after_snapshot] =
        [const { Vec::new() }; 5];
    let [mut numbered, mut live, mut to_addresses] = [const { Vec::new() }; 3];
    let mut ledger = timed(&mut opening, || Ledger::genesis(&chain, allocations, 1).unwrap());
    let mut random = SmallRng::seed_from_u64(1);
    // Each block is executed on a parent that is not yet final, as in a validator.
    let mut parent = block(&chain, &Header::GENESIS, new, &mut random);
    ledger.finalize(&parent).unwrap();
    for height in 2..=blocks {
        let child = block(&chain, parent.header(), new, &mut random);
        let numbering = ledger.numbering(ledger.tip().height.saturating_sub(2)).unwrap();
        // Other accounts than the child's, so that this does not warm the cache for it.
        let numbers =
            Vec::from_iter((0..2 * DEFAULT_BLOCK_LIMIT).map(|_| random.random_range(0..count as u32)));
        let mut slices = numbers.chunks(2 * SLICE_TRANSFERS);
        assert!(timed(&mut to_addresses, || slices.all(|numbers| numbering.addresses(numbers).is_some())));

        let (mut draft, body) = (ledger.begin(parent.id()).unwrap(), child.body());
        if height % 3 == 0 {
            let apply = |(id, transfer): (_, &Transfer)| ledger.apply(&mut draft, id, &transfer.payment);
            timed(&mut singly, || body.ids().iter().zip(body.transfers()).try_for_each(apply)).unwrap();
        } else if height % 3 == 1 {
            // As a leader does, which packs each transfer that it takes.
            let apply = |(id, Transfer { payment, .. }): (_, &Transfer)| {
                ledger.apply(&mut draft, id, payment).unwrap();
                std::hint::black_box([&payment.sender, &payment.receiver].map(|it| numbering.number(it)));
            };
            timed(&mut numbered, || body.ids().iter().zip(body.transfers()).for_each(apply));
        } else {
            // A live slice comes with its accounts' numbers, and a fetched block does not.
            let is_live = height % 2 == 0;
            let accounts = body.transfers().iter().flat_map(|it| [it.payment.sender, it.payment.receiver]);
            let mut numbers = accounts
                .filter(|_| is_live)
                .map(|it| numbers_of.get(&it).copied())
                .collect::<Vec<_>>()
                .into_iter();
            let mut slices = body.ids().chunks(SLICE_TRANSFERS).zip(body.transfers().chunks(SLICE_TRANSFERS));
            let apply_all = |(ids, transfers)| ledger.apply_all(&mut draft, ids, transfers, &mut numbers);
            timed(if is_live { &mut live } else { &mut together }, || slices.try_for_each(apply_all))
                .unwrap();
        }
        ledger.insert(draft, &child);
        if height % BLOCKS_PER_SNAPSHOT == 0 {
            timed(&mut after_snapshot, || (ledger.snapshot(), ledger.finalize(&parent).unwrap()));
            println!("block {height}: {}", memory());
        } else if height > 2 {
            timed(&mut finalizing, || ledger.finalize(&parent).unwrap());
        }
        parent = child;
    }
    println!("genesis: {:.2?}", opening[0]);
    for (name, mut times) in [
        ("apply", singly),
        ("apply_all", together),
        ("apply_all with numbers", live),
        ("apply + number", numbered),
        ("addresses of numbers", to_addresses),
        ("finalize", finalizing),
        ("snapshot + finalize", after_snapshot),
    ] {
        times.sort();
        if let Some(worst) = times.last() {
            let median = times[times.len() / 2];
            let each = median / DEFAULT_BLOCK_LIMIT as u32;
            println!("{name}: median {median:.1?} a block ({each:?} a transfer), worst {worst:.1?}");
        }
    }
}
