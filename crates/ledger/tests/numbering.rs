//! Account numbers against a model that keeps every height's numbering whole.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tidewater_chain::testing::{ACCOUNTS, TestChain};
use tidewater_chain::*;
use tidewater_ledger::{Ledger, OpeningError, RecentNumbers, Snapshot};

type Numbers = BTreeMap<Address, AccountNumber>;

struct Model {
    balances: BTreeMap<Address, u64>,
    /// By height.
    numberings: Vec<Numbers>,
    /// What the run has been through, to show that it is worth running.
    reached: BTreeSet<&'static str>,
}

impl Model {
    fn new(test: &TestChain) -> Self {
        Self {
            balances: test.allocations.iter().map(|it| (it.address, it.balance)).collect(),
            numberings: vec![test.allocations.iter().map(|it| it.address).zip(0..).collect()],
            reached: BTreeSet::new(),
        }
    }

    /// Pays all of a balance, or half.
    fn pay(&mut self, addresses: &[Address], rng: &mut SmallRng) -> Transfer {
        let (&sender, &balance) = self.balances.iter().choose(rng).unwrap();
        let receiver = *addresses.iter().choose(rng).unwrap();
        let amount = if rng.random_bool(0.7) { balance } else { balance.div_ceil(2) };
        *self.balances.entry(sender).or_default() -= amount;
        *self.balances.entry(receiver).or_default() += amount;
        self.balances.retain(|_, balance| *balance > 0);
        let (reference, expires) = (Reference(rng.random()), self.numberings.len() as Height);
        Transfer {
            payment: Payment { sender, receiver, amount, reference, expires },
            signature: Signature([0; 64]),
        }
    }

    /// An account keeps the number that it has in any numbering that this block could use. The others take the
    /// lowest that are in none of those, nor of the genesis.
    fn end_block(&mut self) {
        let usable = self.numberings.iter().rev().take(MAX_NUMBERING_AGE as usize);
        let kept: Numbers = usable.flatten().map(|(&address, &number)| (address, number)).collect();
        let taken: BTreeSet<_> = kept.values().collect();
        let mut free = (ACCOUNTS as AccountNumber..).filter(|number| !taken.contains(number));
        let number = |address| kept.get(address).copied().or_else(|| free.next());
        let numbers: Numbers =
            self.balances.keys().copied().zip(self.balances.keys().filter_map(number)).collect();
        let last = self.numberings.last().unwrap();
        for (address, number) in numbers.iter().filter(|(address, _)| !last.contains_key(address)) {
            for (other, old) in self.numberings.iter().flatten() {
                self.reached.extend(match (other == address, old == number) {
                    (true, true) => Some("reopened with its number"),
                    (true, false) if u64::from(*old) < ACCOUNTS => Some("left its number of the genesis"),
                    (true, false) => Some("reopened with another number"),
                    (false, true) => Some("took another's number"),
                    (false, false) => None,
                });
            }
        }
        self.numberings.push(numbers);
    }

    fn check(&self, ledger: &Ledger, addresses: &[Address], height: Height) {
        let (expected, numbering) = (&self.numberings[height as usize], ledger.numbering(height).unwrap());
        for address in addresses {
            assert_eq!(numbering.number(address), expected.get(address).copied());
        }
        let (held, numbers): (Vec<_>, Vec<_>) =
            expected.iter().map(|(&address, &number)| (address, number)).unzip();
        assert_eq!(numbering.addresses(&numbers), Some(held));
        let all =
            (0..=ACCOUNTS as AccountNumber + addresses.len() as AccountNumber).chain([AccountNumber::MAX]);
        for unused in all.filter(|number| !numbers.contains(number)) {
            assert_eq!(numbering.addresses(&[numbers[0], unused]), None);
        }
    }
}

fn genesis(test: &TestChain, seed: u64) -> Ledger {
    Ledger::genesis(&test.chain, test.allocations.iter().copied(), seed).unwrap()
}

/// The snapshot as a checkpoint would give it back.
fn contents(snapshot: Snapshot) -> (Vec<Address>, Vec<u64>, RecentNumbers) {
    let (opened, balances, recent) = snapshot.read();
    (opened.collect(), balances.collect(), borsh::from_slice(&borsh::to_vec(&recent).unwrap()).unwrap())
}

/// Starts from the snapshot with new hash keys, and replays the blocks since.
fn restart(test: &TestChain, snapshot: Snapshot, blocks: &[Block], seed: u64) -> Ledger {
    let (tip, (opened, balances, recent)) = (*snapshot.tip(), contents(snapshot));
    let mut ledger = genesis(test, seed).restore(tip, &opened, &Vec::from_iter(balances), &recent).unwrap();
    blocks[tip.height as usize..].iter().for_each(|block| ledger.finalize(block).unwrap());
    ledger
}

fn run(seed: u64, strangers: u8, most_transfers: usize) -> (Ledger, BTreeSet<&'static str>) {
    let (test, mut rng) = (TestChain::new(&[1]), SmallRng::seed_from_u64(seed));
    let mut addresses: Vec<_> = (1..=strangers).map(|n| Address([n; 32])).collect();
    addresses.extend(test.allocations.iter().map(|allocation| allocation.address));
    let (mut model, mut blocks) = (Model::new(&test), Vec::new());
    let [mut steady, mut restarted] = [(); 2].map(|()| genesis(&test, rng.random()));
    let mut snapshots = vec![restarted.snapshot()];
    for tip in 1..4 * MAX_NUMBERING_AGE {
        let transfers = (0..rng.random_range(0..=most_transfers)).map(|_| model.pay(&addresses, &mut rng));
        let body = Body::from(&Batch::new(&test.chain.id(), transfers.collect()));
        model.end_block();
        let block = Block::seal(&test.chain.id(), tip, steady.tip(), 1, body);
        [&mut steady, &mut restarted].into_iter().for_each(|ledger| ledger.finalize(&block).unwrap());
        blocks.push(block);
        snapshots.push(restarted.snapshot());
        if rng.random_bool(0.2) {
            let back = rng.random_range(0..snapshots.len()) >> rng.random_range(0..10);
            restarted = restart(&test, snapshots[tip as usize - back].clone(), &blocks, rng.random());
        }
        let oldest = tip.saturating_sub(MAX_NUMBERING_AGE);
        for ledger in [&steady, &restarted] {
            for height in [oldest, rng.random_range(oldest..=tip), tip - 1, tip] {
                model.check(ledger, &addresses, height);
            }
            for height in [oldest.wrapping_sub(1), tip + 1] {
                assert!(ledger.numbering(height).is_none());
            }
            assert_eq!(ledger.account_count(), model.balances.len());
        }
        assert_eq!(contents(steady.snapshot()), contents(restarted.snapshot()));
    }
    (steady, model.reached)
}

#[test]
fn every_ledger_gives_the_models_numbers_however_it_reached_its_tip() {
    let shapes = [(4, 1), (4, 8), (40, 2), (200, 3), (200, 10)];
    let runs = (0..10).zip(shapes.into_iter().cycle());
    let reached: BTreeSet<_> =
        runs.flat_map(|(seed, (strangers, most))| run(seed, strangers, most).1).collect();
    assert_eq!(reached.len(), 4, "only {reached:?}");
}

#[test]
fn a_snapshot_whose_parts_do_not_fit_is_refused() {
    let (test, (ledger, _)) = (TestChain::new(&[1]), run(0, 200, 3));
    let (opened, balances, recent) = contents(ledger.snapshot());
    let error = |opened: &[Address], recent| {
        genesis(&test, 0).restore(*ledger.tip(), opened, &balances, recent).err()
    };
    let (longer, no_history) = ([&opened[..], &[Address([255; 32])]].concat(), RecentNumbers::default());
    assert_eq!(error(&opened, &recent), None);
    assert_eq!(error(&opened[1..], &recent), Some(OpeningError::Mismatch));
    assert_eq!(error(&longer, &recent), Some(OpeningError::Mismatch));
    assert_eq!(error(&opened, &no_history), Some(OpeningError::Mismatch));
    assert_eq!(error(&vec![opened[0]; opened.len()], &recent), Some(OpeningError::Duplicate(opened[0])));
}
