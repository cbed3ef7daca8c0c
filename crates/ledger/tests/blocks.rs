//! Blocks of hundreds of transfers, given in slices with right and wrong guesses, against a model that copies everything.
//!
//! Rival drafts grow side by side while their ancestors become final. The sums of one payment are `money.rs`'s subject, so the
//! model takes them from [`Totals`]. This is about which balances and ids the ledger brings to them.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;
use tidewater_ledger::{Draft, Ledger, Snapshot, Totals};

const FUNDED: u64 = 150;
const KNOWN: u64 = 400;
const WINDOW: Height = 6;
const FEE: u64 = 2;

fn address(account: u64) -> Address {
    Address(Hash::of(&[&account.to_le_bytes()]).0)
}

/// The last two addresses are the issuer and the fee account.
fn chain() -> TestChain {
    let allocations =
        Vec::from_iter((0..FUNDED).map(|it| Allocation { address: address(it), balance: 1000 }));
    let mut genesis = TestChain::new(&[1]).chain.genesis().clone();
    (genesis.protocol, genesis.parameters.replay_window, genesis.parameters.least_balance) = (3, WINDOW, 10);
    genesis.accounts = Accounts::of(allocations.iter().copied()).unwrap();
    genesis.settings = vec![
        Parameter::Fee(FEE),
        Parameter::MaxFee(FEE),
        Parameter::FeeAccount(address(KNOWN - 1)),
        Parameter::Issuer(Issuer { address: address(KNOWN - 2), consent: None }),
        Parameter::MaxSupply(400_000),
        Parameter::MaxAccounts(200),
    ];
    TestChain { chain: Chain::reopen(genesis).unwrap().into(), allocations }
}

#[derive(Clone)]
struct Model {
    tip: Header,
    balances: BTreeMap<Address, u64>,
    spent: BTreeSet<TransferId>,
}

impl Model {
    fn balance(&self, address: &Address) -> u64 {
        self.balances.get(address).copied().unwrap_or(0)
    }

    fn funded(&self) -> BTreeMap<Address, u64> {
        self.balances.iter().filter(|it| *it.1 > 0).map(|(address, balance)| (*address, *balance)).collect()
    }

    fn totals(&self) -> Totals {
        Totals::new(self.balances.values().sum(), self.funded().len() as u64)
    }
}

struct Open {
    draft: Draft,
    model: Model,
    totals: Totals,
    fees: u64,
    batch: Batch,
}

impl Open {
    /// Says whether the model has taken it.
    fn pay(&mut self, money: &Money, id: TransferId, transfer: Transfer) -> bool {
        let (payment, height) = (&transfer.payment, self.model.tip.height + 1);
        let parties = [payment.sender, payment.receiver];
        if (height..height + WINDOW).contains(&payment.expires)
            && !self.model.spent.contains(&id)
            && let Ok(after) = self.totals.admit(money, payment, parties.map(|it| self.model.balance(&it)))
        {
            self.model.balances.extend(parties.into_iter().zip(after));
            self.model.spent.insert(id);
            self.fees += if money.is_issuer(&payment.sender) { 0 } else { FEE };
            self.batch.push(id, transfer);
            return true;
        }
        false
    }
}

struct Run {
    chain: std::sync::Arc<Chain>,
    ledger: Ledger,
    rng: SmallRng,
    addresses: Vec<Address>,
    /// Every block, with the state after it.
    blocks: BTreeMap<BlockId, (Block, Model)>,
    drafts: Vec<Open>,
    sent: Vec<Transfer>,
    snapshots: Vec<(Snapshot, Model)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let TestChain { chain, allocations } = chain();
        let ledger = Ledger::genesis(&chain, allocations.iter().copied(), seed).unwrap();
        let balances = allocations.iter().map(|it| (it.address, it.balance)).collect();
        let block = Block::join(&chain.id(), Header::GENESIS, Body::default()).unwrap();
        let model = Model { tip: Header::GENESIS, balances, spent: BTreeSet::new() };
        let (blocks, (drafts, sent, snapshots)) = ([(block.id(), (block, model))].into(), Default::default());
        let (rng, addresses) = (SmallRng::seed_from_u64(seed), (0..KNOWN).map(address).collect());
        Self { chain, ledger, rng, addresses, blocks, drafts, sent, snapshots }
    }

    fn begin(&mut self) {
        let parent = *Vec::from_iter(self.ledger.blocks().take(2)).choose(&mut self.rng).unwrap();
        let (draft, model) = (self.ledger.begin(parent).unwrap(), self.blocks[&parent].1.clone());
        self.drafts.push(Open { draft, totals: model.totals(), model, fees: 0, batch: Batch::default() });
    }

    fn slice(&mut self, index: usize) {
        let Self { chain, ledger, rng, addresses, sent, .. } = self;
        let (open, mut batch, mut failed, mut guesses) =
            (&mut self.drafts[index], Batch::default(), vec![], vec![]);
        let numbering =
            ledger.numbering(ledger.tip().height.saturating_sub(rng.random_range(0..=64))).unwrap();
        // By turns most accounts lie still, so that emptied ones lose their numbers.
        let busy =
            if ledger.tip().height % 160 < 80 { &addresses[..] } else { &addresses[KNOWN as usize - 40..] };
        for place in 0..*[0, 1, 5, 13, 40, 200].choose(rng).unwrap() {
            let [sender, receiver] = [(); 2].map(|()| *busy.choose(rng).unwrap());
            let all = open.model.balance(&sender).saturating_sub(FEE);
            let amount = (*[1, 10, 300, all / 2, all].choose(rng).unwrap()).max(1);
            let (reference, expires) =
                (Reference(rng.random()), open.model.tip.height + rng.random_range(0..WINDOW + 2));
            let payment = Payment { sender, receiver, amount, reference, expires };
            let again = sent[sent.len().saturating_sub(300)..].choose(rng).filter(|_| rng.random_ratio(1, 5));
            let transfer = again.copied().unwrap_or(Transfer { payment, signature: Signature([0; 64]) });
            for account in [transfer.payment.sender, transfer.payment.receiver] {
                let right = numbering.number(&account);
                guesses.push(*[right, right, None, Some(rng.random_range(0..500))].choose(rng).unwrap());
            }
            let id = transfer.id(&chain.id());
            failed.extend((!open.pay(ledger.money(), id, transfer)).then_some(place));
            batch.push(id, transfer);
            sent.push(transfer);
        }
        assert_eq!(ledger.sift(&mut open.draft, batch.ids(), batch.transfers(), guesses), failed);
    }

    fn seal(&mut self, index: usize) {
        let Open { draft, mut model, fees, batch, .. } = self.drafts.swap_remove(index);
        let block =
            Block::seal(&self.chain.id(), self.blocks.len() as Slot, &model.tip, 1, Body::from(&batch));
        *model.balances.entry(address(KNOWN - 1)).or_default() += fees;
        model.tip = *block.header();
        if self.rng.random_ratio(9, 10) {
            self.ledger.insert(draft, &block);
        }
        self.blocks.insert(block.id(), (block, model));
    }

    fn finalize(&mut self) {
        let tip = self.ledger.tip().id(&self.chain.id());
        let later = self.blocks.range(tip..).map(|it| it.1);
        let children = Vec::from_iter(later.filter(|it| it.0.header().parent == tip));
        let Some((block, model)) = children.choose(&mut self.rng) else { return };
        self.ledger.finalize(block).unwrap();
        self.drafts.retain(|it| self.ledger.contains(it.draft.parent()));
        if self.rng.random_ratio(1, 10) {
            self.snapshots.push((self.ledger.snapshot(), model.clone()));
        }
    }

    /// Whatever drafts there are, it shows the final state alone.
    fn check(&self) {
        let (ledger, model) = (&self.ledger, &self.blocks[&self.ledger.tip().id(&self.chain.id())].1);
        assert!(self.addresses.iter().all(|it| ledger.balance(it) == model.balance(it)));
        assert_eq!(
            (ledger.supply(), ledger.account_count()),
            (model.balances.values().sum(), model.funded().len())
        );
        for transfer in self.sent.iter().rev().take(100) {
            let (id, expires) = (transfer.id(&self.chain.id()), transfer.payment.expires);
            assert_eq!(
                ledger.is_spent(&id, expires),
                model.spent.contains(&id) && expires > model.tip.height
            );
        }
    }
}

#[test]
fn rival_blocks_in_slices_give_the_models_failures_balances_and_snapshots() {
    for seed in 0..4 {
        let mut run = Run::new(seed);
        while run.ledger.tip().height < 200 {
            let index = run.rng.random_range(0..run.drafts.len() + 1).min(2);
            match run.rng.random_range(0..8) {
                0 => run.finalize(),
                _ if index == run.drafts.len() => run.begin(),
                1..3 => run.seal(index),
                _ => run.slice(index),
            }
            if run.rng.random_ratio(1, 4) {
                run.check();
            }
        }
        assert!(run.blocks.len() > 220, "some blocks lost to their rivals");
        for (snapshot, model) in &run.snapshots {
            let funded = snapshot.each(0..snapshot.numbers()).filter(|it| it.balance > 0);
            assert_eq!(BTreeMap::from_iter(funded.map(|it| (it.address, it.balance))), model.funded());
        }
    }
}
