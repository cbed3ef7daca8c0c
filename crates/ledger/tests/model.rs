//! The ledger against a model that copies everything and forgets nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::*;
use tidewater_ledger::{Draft, Ledger, OpeningError, RecentNumbers, Rejection, Snapshot};

/// A tenth of an opening balance, so that a few transfers take an account to either side of it.
const LEAST: u64 = BALANCE / 10;

static TEST: LazyLock<TestChain> = LazyLock::new(|| {
    let TestChain { chain, allocations } = TestChain::new(&[1]);
    let parameters = Parameters { least_balance: LEAST, ..Parameters::default() };
    let chain = Chain::reopen(Genesis { parameters, ..chain.genesis().clone() }).unwrap();
    TestChain { chain: chain.into(), allocations }
});

/// The first three are funded at genesis.
const ACCOUNTS: u8 = 7;

fn address(account: u8) -> Address {
    if account < 3 { TEST.allocations[usize::from(account)].address } else { Address([account; 32]) }
}

fn transfer(sender: u8, receiver: u8, amount: u64, expires: Height) -> Transfer {
    let (sender, receiver, reference) = (address(sender), address(receiver), Reference([0; 16]));
    Transfer {
        payment: Payment { sender, receiver, amount, reference, expires },
        signature: Signature([0; 64]),
    }
}

fn genesis(seed: u64) -> Ledger {
    Ledger::genesis(&TEST.chain, TEST.allocations.iter().copied(), seed).unwrap()
}

fn contents(snapshot: &Snapshot) -> (Vec<Address>, Vec<u64>, RecentNumbers) {
    let (opened, balances, recent) = snapshot.read();
    (opened.collect(), balances.collect(), recent)
}

/// The whole state after a block, or in the middle of one.
#[derive(Debug, Clone)]
struct Model {
    balances: BTreeMap<Address, u64>,
    spent: BTreeSet<(TransferId, Height)>,
}

impl Model {
    fn balance(&self, address: &Address) -> u64 {
        self.balances.get(address).copied().unwrap_or(0)
    }

    fn apply(&mut self, height: Height, id: TransferId, payment: &Payment) -> Result<(), Rejection> {
        let rules = [
            (payment.amount == 0, Rejection::ZeroAmount),
            (payment.expires < height, Rejection::Expired),
            (payment.expires >= height + DEFAULT_REPLAY_WINDOW, Rejection::TooEarly),
            (self.spent.contains(&(id, payment.expires)), Rejection::Replay),
            (self.balance(&payment.sender) < payment.amount, Rejection::InsufficientFunds),
        ];
        if let Some((_, rejection)) = rules.into_iter().find(|(is_broken, _)| *is_broken) {
            return Err(rejection);
        }
        let mut balances = self.balances.clone();
        *balances.entry(payment.sender).or_default() -= payment.amount;
        *balances.entry(payment.receiver).or_default() += payment.amount;
        balances.retain(|_, balance| *balance > 0);
        if balances.values().any(|&balance| balance < LEAST) {
            return Err(Rejection::BelowLeastBalance);
        }
        self.balances = balances;
        self.spent.insert((id, payment.expires));
        Ok(())
    }

    fn check(&self, ledger: &Ledger) {
        for address in (0..ACCOUNTS).map(address) {
            assert_eq!(ledger.balance(&address), self.balance(&address));
        }
        assert_eq!(ledger.account_count(), self.balances.len());
    }
}

#[derive(Debug, Clone)]
enum Step {
    Begin(Index),
    Apply(Index, Transfer),
    /// Applies a transfer of all that its sender holds, but for this much.
    Drain(Index, Transfer, u64),
    /// Applies again a transfer that some draft took.
    Replay(Index, Index),
    Seal {
        draft: Index,
        insert: bool,
    },
    Finalize(Index),
    Snapshot,
}

fn step() -> impl Strategy<Value = Step> {
    let amount = prop::sample::select(vec![0, 1, LEAST - 1, LEAST, BALANCE / 2, BALANCE, u64::MAX]);
    let expires = prop_oneof![0..12u64, 250..262u64, Just(u64::MAX)];
    let transfers = (0..ACCOUNTS, 0..ACCOUNTS, amount, expires).prop_map(|(s, r, a, e)| transfer(s, r, a, e));
    prop_oneof![
        5 => any::<Index>().prop_map(Step::Begin),
        40 => (any::<Index>(), transfers.clone()).prop_map(|(draft, transfer)| Step::Apply(draft, transfer)),
        20 => (any::<Index>(), transfers, prop::sample::select(vec![0, 0, 0, 1, LEAST - 1, LEAST]))
            .prop_map(|(draft, transfer, kept)| Step::Drain(draft, transfer, kept)),
        8 => any::<(Index, Index)>().prop_map(|(draft, transfer)| Step::Replay(draft, transfer)),
        4 => (any::<Index>(), prop::bool::weighted(0.85)).prop_map(|(draft, insert)| Step::Seal { draft, insert }),
        2 => any::<Index>().prop_map(Step::Finalize),
        1 => Just(Step::Snapshot),
    ]
}

struct Open {
    draft: Draft,
    parent: usize,
    batch: Batch,
    model: Model,
}

struct Sealed {
    block: Block,
    parent: usize,
    is_inserted: bool,
    model: Model,
}

struct Run {
    ledger: Ledger,
    tip: usize,
    blocks: Vec<Sealed>,
    drafts: Vec<Open>,
    taken: Vec<Transfer>,
    snapshots: Vec<(Snapshot, Model)>,
}

/// One of the last few, so that chains grow deep.
fn recent(index: Index, count: usize) -> Option<usize> {
    (count > 0).then(|| count - 1 - index.index(count.min(3)))
}

impl Run {
    fn new(seed: u64) -> Self {
        let balances = TEST.allocations.iter().map(|allocation| (allocation.address, BALANCE)).collect();
        let block = Block::join(&TEST.chain.id(), Header::GENESIS, Body::default()).unwrap();
        let model = Model { balances, spent: BTreeSet::new() };
        let blocks = vec![Sealed { block, parent: 0, is_inserted: false, model }];
        Self { ledger: genesis(seed), tip: 0, blocks, drafts: vec![], taken: vec![], snapshots: vec![] }
    }

    fn is_held(&self, block: usize) -> bool {
        block == self.tip || (self.blocks[block].is_inserted && self.is_held(self.blocks[block].parent))
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Begin(index) => {
                let held: Vec<_> = (0..self.blocks.len()).filter(|&block| self.is_held(block)).collect();
                let parent = held[recent(index, held.len())?];
                let Sealed { block, model, .. } = &self.blocks[parent];
                let draft = self.ledger.begin(block.id()).unwrap();
                self.drafts.push(Open { draft, parent, batch: Batch::default(), model: model.clone() });
            }
            Step::Apply(draft, transfer) => self.apply(recent(draft, self.drafts.len())?, transfer),
            Step::Drain(draft, mut transfer, kept) => {
                let draft = recent(draft, self.drafts.len())?;
                transfer.payment.amount =
                    self.drafts[draft].model.balance(&transfer.payment.sender).checked_sub(kept)?;
                self.apply(draft, transfer);
            }
            Step::Replay(draft, taken) => {
                let transfer = *self.taken.get(taken.index(self.taken.len().max(1)))?;
                self.apply(recent(draft, self.drafts.len())?, transfer);
            }
            Step::Seal { draft, insert } => self.seal(recent(draft, self.drafts.len())?, insert),
            Step::Finalize(index) => {
                let children: Vec<_> =
                    (1..self.blocks.len()).filter(|&block| self.blocks[block].parent == self.tip).collect();
                self.tip = children[recent(index, children.len())?];
                self.ledger.finalize(&self.blocks[self.tip].block).unwrap();
                assert_eq!(self.ledger.finalize(&self.blocks[self.tip].block), Err(Rejection::Stale));
            }
            Step::Snapshot => {
                self.snapshots.push((self.ledger.snapshot(), self.blocks[self.tip].model.clone()))
            }
        }
        Some(())
    }

    fn apply(&mut self, draft: usize, transfer: Transfer) {
        let (is_live, id) = (self.is_held(self.drafts[draft].parent), transfer.id(&TEST.chain.id()));
        let Open { draft, parent, batch, model } = &mut self.drafts[draft];
        let height = self.blocks[*parent].block.header().height + 1;
        let expected =
            if is_live { model.apply(height, id, &transfer.payment) } else { Err(Rejection::Stale) };
        assert_eq!(self.ledger.apply(draft, &id, &transfer.payment), expected);
        if expected.is_ok() {
            batch.push(id, transfer);
            self.taken.push(transfer);
        }
    }

    fn seal(&mut self, draft: usize, insert: bool) {
        let Open { draft, parent, batch, model } = self.drafts.remove(draft);
        let (slot, header) = (self.blocks.len() as Slot, self.blocks[parent].block.header());
        let block = Block::seal(&TEST.chain.id(), slot, header, 1, Body::from(&batch));
        let is_inserted = insert && self.is_held(parent);
        assert_eq!(self.ledger.contains(draft.parent()), self.is_held(parent));
        if is_inserted {
            self.ledger.insert(draft, &block);
        }
        self.blocks.push(Sealed { block, parent, is_inserted, model });
    }

    fn check(&self) {
        let Sealed { block, model, .. } = &self.blocks[self.tip];
        model.check(&self.ledger);
        for transfer in &self.taken {
            let (id, expires) = (transfer.id(&TEST.chain.id()), transfer.payment.expires);
            let is_spent = model.spent.contains(&(id, expires)) && expires > block.header().height;
            assert_eq!(self.ledger.is_spent(&id, expires), is_spent);
        }
        for (number, sealed) in self.blocks.iter().enumerate() {
            assert_eq!(self.ledger.begin(sealed.block.id()).is_some(), self.is_held(number));
        }
    }
}

proptest! {
    #[test]
    fn the_ledger_agrees_with_the_model_through_forks(steps in prop::collection::vec(step(), 0..500), seed: u64) {
        let mut run = Run::new(seed);
        for step in steps {
            let may_change = !matches!(step, Step::Apply(..) | Step::Drain(..) | Step::Replay(..));
            if run.take(step).is_some() && may_change {
                run.check();
            }
        }
        for (snapshot, model) in run.snapshots {
            let (opened, balances, recent) = contents(&snapshot);
            model.check(&genesis(!seed).restore(*snapshot.tip(), &opened, &balances, &recent).unwrap());
        }
    }
}

fn block(parent: &Header, transfers: Vec<Transfer>) -> Block {
    let body = Body::from(&Batch::new(&TEST.chain.id(), transfers));
    Block::seal(&TEST.chain.id(), parent.slot + 1, parent, 1, body)
}

#[test]
fn a_transfer_is_refused_again_at_every_later_height() {
    let (mut ledger, paid) = (genesis(1), transfer(0, 1, 5, DEFAULT_REPLAY_WINDOW));
    ledger.finalize(&block(&Header::GENESIS, vec![paid])).unwrap();
    for height in 2..DEFAULT_REPLAY_WINDOW + 9 {
        let expected = if height <= DEFAULT_REPLAY_WINDOW { Rejection::Replay } else { Rejection::Expired };
        assert_eq!(
            ledger.finalize(&block(ledger.tip(), vec![transfer(0, 2, 1, height), paid])),
            Err(expected)
        );
        ledger.finalize(&block(ledger.tip(), vec![])).unwrap();
    }
    assert_eq!(ledger.balance(&address(0)), BALANCE - 5, "a refused block must change nothing");
}

#[test]
fn a_block_pays_the_right_account_though_its_parent_gave_that_number_to_another() {
    let mut ledger = genesis(1);
    ledger.finalize(&block(&Header::GENESIS, vec![transfer(0, 3, LEAST, 9)])).unwrap();
    let number = ledger.numbering(1).unwrap().number(&address(3));
    ledger.finalize(&block(ledger.tip(), vec![transfer(3, 0, LEAST, 9)])).unwrap();
    (1..MAX_NUMBERING_AGE).for_each(|_| ledger.finalize(&block(ledger.tip(), vec![])).unwrap());
    let handing_over = block(ledger.tip(), vec![transfer(0, 4, LEAST, 99)]);
    let reopening = block(handing_over.header(), vec![transfer(0, 3, 2 * LEAST, 99)]);
    for block in [&handing_over, &reopening] {
        let mut draft = ledger.begin(block.header().parent).unwrap();
        ledger.apply_all(&mut draft, block.body().ids(), block.body().transfers(), []).unwrap();
        ledger.insert(draft, block);
    }
    [handing_over, reopening].iter().try_for_each(|block| ledger.finalize(block)).unwrap();
    assert_eq!([3, 4].map(|account| ledger.balance(&address(account))), [2 * LEAST, LEAST]);
    assert_eq!(ledger.numbering(ledger.tip().height).unwrap().number(&address(4)), number);
}

/// Account 3 holds money at the tip, is emptied above it, and is paid again around the block that frees its number.
#[test]
fn a_block_far_above_the_tip_pays_an_account_that_loses_its_number_in_between() {
    for waiting in MAX_NUMBERING_AGE - 4..MAX_NUMBERING_AGE + 2 {
        let mut ledger = genesis(1);
        ledger.finalize(&block(&Header::GENESIS, vec![transfer(0, 3, LEAST, 9)])).unwrap();
        let last = [
            vec![transfer(0, 4, LEAST, 99)],
            vec![transfer(0, 3, 2 * LEAST, 99), transfer(0, 5, 3 * LEAST, 99)],
        ];
        let mut blocks: Vec<Block> = Vec::new();
        for transfers in
            [vec![transfer(3, 0, LEAST, 9)]].into_iter().chain((0..waiting).map(|_| vec![])).chain(last)
        {
            let next = block(blocks.last().map_or(ledger.tip(), Block::header), transfers);
            let mut draft = ledger.begin(next.header().parent).unwrap();
            ledger.apply_all(&mut draft, next.body().ids(), next.body().transfers(), []).unwrap();
            ledger.insert(draft, &next);
            blocks.push(next);
        }
        blocks.iter().try_for_each(|block| ledger.finalize(block)).unwrap();
        assert_eq!([3, 4, 5].map(|account| ledger.balance(&address(account))), [2 * LEAST, LEAST, 3 * LEAST]);
    }
}

/// Account 4 gives its number up and then takes that of account 3, so its address is in two places.
#[test]
fn no_guess_at_a_number_changes_what_a_transfer_does() {
    for guess in (0..testing::ACCOUNTS as AccountNumber + 3).chain([AccountNumber::MAX]) {
        let mut ledger = genesis(1);
        let opening = [3, 4].map(|account| vec![transfer(0, account, LEAST, 9)]);
        let emptying = vec![transfer(3, 0, LEAST, 9), transfer(4, 0, LEAST, 9)];
        let (waiting, reopening) = ((0..MAX_NUMBERING_AGE).map(|_| vec![]), vec![transfer(0, 4, LEAST, 99)]);
        for transfers in opening.into_iter().chain([emptying]).chain(waiting).chain([reopening]) {
            ledger.finalize(&block(ledger.tip(), transfers)).unwrap();
        }
        let paying = block(ledger.tip(), vec![transfer(4, 1, LEAST, 99)]);
        let (mut draft, body) = (ledger.begin(paying.header().parent).unwrap(), paying.body());
        ledger.apply_all(&mut draft, body.ids(), body.transfers(), [Some(guess); 2]).unwrap();
        ledger.insert(draft, &paying);
        ledger.finalize(&paying).unwrap();
        assert_eq!([4, 1].map(|account| ledger.balance(&address(account))), [0, BALANCE + LEAST]);
    }
}

/// So many that the ledger's tables grow several times under a snapshot, which takes a least balance of 1.
#[test]
fn a_snapshot_holds_still_while_another_thread_opens_accounts() {
    let TestChain { chain, allocations } = TestChain::new(&[1]);
    let mut ledger = Ledger::genesis(&chain, allocations, 1).unwrap();
    for height in 1..200 {
        let opening = |n: u8| {
            let mut transfer = transfer(n % 3, 0, 1, height);
            transfer.payment.receiver = Address(Hash::of(&[&height.to_le_bytes(), &[n]]).0);
            transfer
        };
        let body = Body::from(&Batch::new(&chain.id(), (0..50).map(opening).collect()));
        let (snapshot, next) = (ledger.snapshot(), Block::seal(&chain.id(), height, ledger.tip(), 1, body));
        let expected = contents(&snapshot);
        std::thread::scope(|scope| {
            scope.spawn(|| (0..4).for_each(|_| assert!(contents(&snapshot) == expected)));
            ledger.finalize(&next).unwrap();
        });
        assert!(contents(&snapshot) == expected);
        assert_eq!(expected.0.len() as u64, 50 * (height - 1));
        assert_eq!(expected.1.iter().sum::<u64>(), chain.genesis().accounts.supply);
    }
}

/// The same money goes from thirty accounts to thirty new ones in each block, so their numbers are used again.
#[test]
fn a_snapshot_holds_still_and_stays_small_while_another_thread_finalizes() {
    let holder = |height: Height, n: u8| match height {
        0 => address(n % 3),
        _ => Address(Hash::of(&[&height.to_le_bytes(), &[n]]).0),
    };
    let mut ledger = genesis(1);
    for height in 1..200 {
        let hop = |n: u8| {
            let mut hop = transfer(0, 0, LEAST, height);
            (hop.payment.sender, hop.payment.receiver) = (holder(height - 1, n), holder(height, n));
            hop
        };
        let (snapshot, next) = (ledger.snapshot(), block(ledger.tip(), (0..30).map(hop).collect()));
        let expected = contents(&snapshot);
        std::thread::scope(|scope| {
            scope.spawn(|| (0..4).for_each(|_| assert!(contents(&snapshot) == expected)));
            ledger.finalize(&next).unwrap();
        });
        assert!(contents(&snapshot) == expected);
        assert_eq!(expected.0.len(), if height == 1 { 0 } else { 30 });
        assert_eq!(expected.1.len() as u64, testing::ACCOUNTS + 30 * (height - 1).min(MAX_NUMBERING_AGE + 1));
        assert_eq!(expected.1.iter().sum::<u64>(), TEST.chain.genesis().accounts.supply);
    }
}

#[test]
fn no_address_of_small_order_ever_holds_money() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
    for Hash(key) in serde_json::from_value::<[Hash; 14]>(vectors["small_order"].clone()).unwrap() {
        let receiver = Address(key);
        let (ledger, mut paid) = (genesis(0), transfer(0, 1, LEAST, 9));
        paid.payment.receiver = receiver;
        let mut draft = ledger.begin(TEST.chain.genesis_block()).unwrap();
        let verdict = ledger.apply(&mut draft, &paid.id(&TEST.chain.id()), &paid.payment);
        assert_eq!(verdict, Err(Rejection::UnsafeReceiver));

        let mut allocations = TEST.allocations.clone();
        allocations[1].address = receiver;
        let accounts = Accounts::of(allocations.iter().copied()).unwrap();
        let chain = Chain::reopen(Genesis { accounts, ..TEST.chain.genesis().clone() }).unwrap();
        assert_eq!(Ledger::genesis(&chain, allocations, 0).unwrap_err(), OpeningError::Unsafe(receiver));
    }
}

#[test]
fn only_the_committed_balances_open_a_ledger() {
    let mut allocations = TEST.allocations.clone();
    allocations[1].address = allocations[0].address;
    let open = |chain| Ledger::genesis(chain, allocations.iter().copied(), 0).unwrap_err();
    assert_eq!(open(&TEST.chain), OpeningError::Mismatch);
    let accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let doubled = Chain::reopen(Genesis { accounts, ..TEST.chain.genesis().clone() }).unwrap();
    assert_eq!(open(&doubled), OpeningError::Duplicate(address(0)));
    allocations[0].balance = LEAST - 1;
    let accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let dusty = Chain::reopen(Genesis { accounts, ..TEST.chain.genesis().clone() }).unwrap();
    assert_eq!(
        Ledger::genesis(&dusty, allocations, 0).unwrap_err(),
        OpeningError::BelowLeastBalance(address(0))
    );
    assert_eq!(
        genesis(0).restore(Header::GENESIS, &[], &[1; 16], &RecentNumbers::default()).unwrap_err(),
        OpeningError::Mismatch
    );
}
