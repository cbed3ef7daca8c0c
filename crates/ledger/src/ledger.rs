//! The final state, the states above it, and the rules of a transfer.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{
    Address, Allocation, Block, BlockId, Chain, Hash, Header, Height, MAX_VALIDITY_BLOCKS, Payment, Transfer,
    TransferId,
};

use crate::accounts::{Accounts, Number};
use crate::balances::Balances;
use crate::draft::{Account, Changes};
use crate::hashing::{Keys, keys};
use crate::replay::{ReplayWindow, fingerprint};
use crate::{Draft, Rejection, Snapshot};

/// Room is made in advance for at most this many accounts, whatever a genesis claims.
const MAX_RESERVED_ACCOUNTS: u64 = 1 << 26;

/// Enough to keep the memory system busy, and few enough to stay in its nearest cache.
const BATCH: usize = 64;

/// Why balances cannot open a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    /// Their count, sum or hash is not what the genesis says.
    #[error("the balances are not those that the genesis commits to")]
    Mismatch,
    /// An account appears twice.
    #[error("account {0} is listed twice")]
    Duplicate(Address),
}

/// Who holds what.
pub struct Ledger {
    chain_id: Hash,
    genesis: tidewater_chain::Accounts,
    keys: Keys,
    tip: Header,
    tip_id: BlockId,
    accounts: Accounts,
    balances: Balances,
    replay: ReplayWindow,
    /// Executed blocks that descend from the tip.
    states: BTreeMap<BlockId, Arc<Changes>>,
}

impl Ledger {
    /// The ledger at height 0. `seed` keys its hash tables, and must be a secret.
    pub fn genesis(
        chain: &Chain,
        allocations: impl IntoIterator<Item = Allocation>,
        seed: u64,
    ) -> Result<Self, OpeningError> {
        let (keys, genesis) = (keys(seed), chain.genesis().accounts);
        let capacity = genesis.count.min(MAX_RESERVED_ACCOUNTS) as usize;
        let mut accounts = Accounts::with_capacity(capacity, keys.clone());
        let (mut balances, mut duplicate) = (Balances::default(), None);
        let mut allocations = allocations.into_iter();
        // In batches, so that the cache misses of many accounts overlap.
        let batches = std::iter::from_fn(|| {
            let batch: Vec<_> = allocations.by_ref().take(BATCH).collect();
            let first = accounts.addresses().len();
            std::hint::black_box(accounts.guess_numbers(batch.iter().map(|allocation| &allocation.address)));
            for (next, Allocation { address, .. }) in (first..).zip(&batch) {
                let is_new = accounts.open(address) as usize == next;
                duplicate = duplicate.or((!is_new).then_some(*address));
            }
            balances.grow(first + batch.len());
            balances.write((first as Number..).zip(batch.iter().map(|allocation| allocation.balance)));
            (!batch.is_empty()).then_some(batch)
        });
        if tidewater_chain::Accounts::of(batches.flatten()).ok() != Some(genesis) {
            return Err(OpeningError::Mismatch);
        }
        if let Some(address) = duplicate {
            return Err(OpeningError::Duplicate(address));
        }
        Ok(Self {
            chain_id: chain.id(),
            genesis,
            tip: Header::GENESIS,
            tip_id: chain.genesis_block(),
            accounts,
            balances,
            replay: ReplayWindow::new(keys.clone()),
            states: BTreeMap::new(),
            keys,
        })
    }

    /// Moves a ledger from genesis to where a [`Snapshot`] was taken. The caller must then [`Self::remember`] the
    /// transfers of the last `MAX_VALIDITY_BLOCKS` blocks.
    pub fn restore(
        mut self,
        tip: Header,
        opened: &[Address],
        balances: &[u64],
    ) -> Result<Self, OpeningError> {
        for address in opened {
            self.accounts.open(address);
        }
        let count = self.genesis.count as usize + opened.len();
        let supply = balances.iter().try_fold(0u64, |sum, &balance| sum.checked_add(balance));
        let complete = self.accounts.addresses().len() == count && balances.len() == count;
        if self.tip.height != 0 || !complete || supply != Some(self.genesis.supply) {
            return Err(OpeningError::Mismatch);
        }
        self.balances.grow(count);
        self.balances.write((0..).zip(balances.iter().copied()));
        (self.tip, self.tip_id) = (tip, tip.id(&self.chain_id));
        Ok(self)
    }

    /// Puts a final transfer back into the replay window. Each is to be given once.
    pub fn remember(&mut self, id: &TransferId, expires: Height) {
        if expires > self.tip.height {
            self.replay.insert(fingerprint(id), expires);
        }
    }

    /// The last final block.
    pub fn tip(&self) -> &Header {
        &self.tip
    }

    /// An account's final balance.
    pub fn balance(&self, address: &Address) -> u64 {
        self.accounts.find(address).map_or(0, |number| self.balances.get(number))
    }

    /// Whether the transfer is final. Once the tip reaches `expires` it is forgotten, and the answer is no.
    pub fn is_spent(&self, id: &TransferId, expires: Height) -> bool {
        self.replay.contains(fingerprint(id), expires)
    }

    /// Whether `block` is the tip, or an inserted block that descends from it.
    pub fn contains(&self, block: BlockId) -> bool {
        block == self.tip_id || self.states.contains_key(&block)
    }

    /// Begins a child of `parent`, if the ledger [contains](Self::contains) it.
    pub fn begin(&self, parent: BlockId) -> Option<Draft> {
        let state = self.states.get(&parent);
        let height = if parent == self.tip_id { self.tip.height } else { state?.height } + 1;
        let ancestors = std::iter::successors(state, |state| self.states.get(&state.parent));
        let ancestors = ancestors.filter(|state| !state.spent.is_empty()).cloned().collect();
        Some(Draft { changes: Changes::new(parent, height, &self.keys), ancestors })
    }

    /// Adds a transfer to `draft`, or leaves it as it was. The signature is the caller's business.
    pub fn apply(&self, draft: &mut Draft, id: &TransferId, payment: &Payment) -> Result<(), Rejection> {
        if !self.contains(draft.parent()) {
            return Err(Rejection::Stale);
        }
        if payment.amount == 0 {
            return Err(Rejection::ZeroAmount);
        }
        if payment.expires.checked_sub(draft.height()).ok_or(Rejection::Expired)? >= MAX_VALIDITY_BLOCKS {
            return Err(Rejection::TooEarly);
        }
        let account = |address| Account { address, number: self.accounts.find(address) };
        let (sender, receiver) = (account(&payment.sender), account(&payment.receiver));
        let id = fingerprint(id);
        if self.replay.contains(id, payment.expires)
            || draft.layers(self.tip.height).any(|layer| layer.spent.contains(&id))
        {
            return Err(Rejection::Replay);
        }
        let left = self.balance_in(draft, sender).checked_sub(payment.amount);
        draft.changes.set_balance(sender, left.ok_or(Rejection::InsufficientFunds)?);
        // This cannot overflow, as the whole supply fits.
        draft.changes.set_balance(receiver, self.balance_in(draft, receiver) + payment.amount);
        draft.changes.spent.insert(id);
        Ok(())
    }

    /// Applies `transfers` in order, and stops at the first that is rejected. On a large ledger this is much
    /// faster than applying them one by one.
    pub fn apply_all(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        transfers: &[Transfer],
    ) -> Result<(), Rejection> {
        assert_eq!(ids.len(), transfers.len(), "each transfer comes with its id");
        draft.changes.reserve(transfers.len());
        for (ids, transfers) in ids.chunks(BATCH).zip(transfers.chunks(BATCH)) {
            self.warm(transfers);
            ids.iter()
                .zip(transfers)
                .try_for_each(|(id, transfer)| self.apply(draft, id, &transfer.payment))?;
        }
        Ok(())
    }

    /// Reading an account is three cache misses in a row. Here those of many accounts overlap.
    fn warm(&self, transfers: &[Transfer]) {
        let addresses =
            transfers.iter().flat_map(|transfer| [&transfer.payment.sender, &transfer.payment.receiver]);
        for number in self.accounts.guess_numbers(addresses) {
            let address = &self.accounts.addresses().get(number).0;
            std::hint::black_box((address[0], address[31], self.balances.get(number)));
        }
    }

    fn balance_in(&self, draft: &Draft, account: Account) -> u64 {
        let changed = draft.layers(self.tip.height).find_map(|layer| layer.balance(account));
        changed.or_else(|| account.number.map(|number| self.balances.get(number))).unwrap_or(0)
    }

    /// Keeps `draft` as the state after `block`, unless it is stale or is not that block's.
    pub fn insert(&mut self, draft: Draft, block: &Block) {
        let (changes, header) = (draft.changes, block.header());
        let fits = (changes.parent, changes.height) == (header.parent, header.height)
            && changes.spent.len() == header.transfers as usize
            && header.slot > header.parent.slot;
        if fits && self.contains(header.parent) {
            self.states.entry(block.id()).or_insert_with(|| Arc::new(changes));
        }
    }

    /// Makes a child of the tip final, executing it first if it was not inserted.
    ///
    /// An error changes nothing. It means that the block is no child of the tip, or that far more than a fifth of
    /// the stake certified a block that breaks the rules.
    pub fn finalize(&mut self, block: &Block) -> Result<(), Rejection> {
        let header = block.header();
        if header.parent != self.tip_id || header.height != self.tip.height + 1 {
            return Err(Rejection::Stale);
        }
        let changes = match self.states.remove(&block.id()) {
            Some(changes) => changes,
            None => Arc::new(self.execute(block)?),
        };
        let open = |(address, &balance)| (self.accounts.open(address), balance);
        let opened: Vec<_> = changes.unnumbered.iter().map(open).collect();
        self.balances.grow(self.accounts.addresses().len());
        self.balances.write(opened.iter().copied());
        self.balances.write(changes.numbered.iter().map(|(&number, &balance)| (number, balance)));
        (self.tip, self.tip_id) = (*header, block.id());
        self.replay.expire(header.height);
        for (id, transfer) in block.body().ids().iter().zip(block.body().transfers()) {
            self.remember(id, transfer.payment.expires);
        }
        // Ids order by slot, so parents are judged before their children.
        for (id, state) in std::mem::take(&mut self.states) {
            if self.contains(state.parent) {
                self.states.insert(id, state);
            }
        }
        Ok(())
    }

    fn execute(&self, block: &Block) -> Result<Changes, Rejection> {
        let mut draft = self.begin(block.header().parent).ok_or(Rejection::Stale)?;
        self.apply_all(&mut draft, block.body().ids(), block.body().transfers())?;
        Ok(draft.changes)
    }

    /// The final balances as they are now, without copying them.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            tip: self.tip,
            genesis_accounts: self.genesis.count as usize,
            addresses: self.accounts.addresses().clone(),
            balances: self.balances.view(&self.keys),
        }
    }
}

impl std::fmt::Debug for Ledger {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Ledger").field("tip", &self.tip).finish_non_exhaustive()
    }
}
