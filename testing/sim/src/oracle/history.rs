//! The one final chain, replayed in a ledger of our own: promises 1, 2, 3, 6 and 7, and the answers to clients.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use tidewater_chain::{
    Address, Batch, Block, BlockId, Chain, GuardianOrder, Height, MAX_NUMBERING_AGE, Money, Payment,
    Transfer, TransferId, ValidatorId,
};
use tidewater_ledger::Ledger;
use tidewater_validator::{Admission, Validator};

use super::{Stop, Verdict, require};
use crate::cluster::Cluster;
use crate::disk::Disk;
use crate::paths::Paths;

pub(super) struct History {
    /// By height, from genesis: each final block, and the balances after it, with zero for an emptied account.
    chain: Vec<(BlockId, BTreeMap<Address, u64>)>,
    /// From height 1.
    blocks: Vec<Arc<Block>>,
    /// All that an account with money has ever signed.
    issued: BTreeMap<TransferId, Transfer>,
    paid_at: BTreeMap<TransferId, Height>,
    /// Each order that has been obeyed: its height, its account, and whether it freezes.
    orders: Vec<(Height, Address, bool)>,
    epochs: Arc<Chain>,
}

impl History {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let balances = cluster.allocations.iter().map(|it| (it.address, it.balance)).collect();
        let chain = vec![(cluster.chain.genesis_block(), balances)];
        Self {
            chain,
            blocks: Vec::new(),
            issued: BTreeMap::new(),
            paid_at: BTreeMap::new(),
            orders: Vec::new(),
            epochs: cluster.chain.clone(),
        }
    }

    /// The highest `expires` that the block at `height`, or any before it, may hold. Each epoch's window lasts as long as the first's.
    fn last_expiry(&self, height: Height) -> Height {
        let first = self.epochs.genesis().parameters;
        let window =
            |at| first.replay_window * u64::from(first.slot_ms) / u64::from(self.epochs.rules_at(at).slot_ms);
        let boundaries = self.epochs.epochs().skip(1).map(|it| it.first_height - 1).filter(|&it| it < height);
        boundaries.chain([height]).map(|at| at + window(at) - 1).max().expect("there is one")
    }

    pub(super) fn height(&self) -> Height {
        self.chain.len() as Height - 1
    }

    pub(super) fn blocks(&self) -> &[Arc<Block>] {
        &self.blocks
    }

    pub(super) fn balance(&self, address: &Address) -> u64 {
        self.chain.last().and_then(|(_, balances)| balances.get(address)).copied().unwrap_or(0)
    }

    pub(super) fn on_issued(&mut self, batch: &Batch) {
        self.issued.extend(batch.iter().map(|(id, transfer)| (*id, *transfer)));
    }

    pub(super) fn on_final(&mut self, block: &Arc<Block>, paths: &mut Paths) -> Verdict {
        let (id, header) = (block.id(), block.header());
        if let Some((known, _)) = self.chain.get(header.height as usize) {
            require!(
                *known == id,
                "one chain",
                "{known:?} and {id:?} are both final at height {}",
                header.height
            );
            return Ok(());
        }
        let (tip, mut balances) = self.chain.last().cloned().expect("genesis is there");
        require!(
            header.parent == tip && id.slot > tip.slot,
            "one chain",
            "{header:?} is final after {tip:?}"
        );
        let money = self.epochs.epoch_at(id.slot).money.clone();
        for (id, transfer) in block.body().ids().iter().zip(block.body().transfers()) {
            if balances.get(&transfer.payment.receiver) == Some(&0) {
                paths.reach("account: opened again");
            }
            self.pay(id, transfer, (header.height, &money), &mut balances)?;
            if let Some(order) = transfer.payment.guardian_order() {
                paths.reach(if order == GuardianOrder::Freeze {
                    "account: frozen"
                } else {
                    "account: thawed"
                });
            } else if balances[&transfer.payment.sender] == 0 {
                paths.reach("account: emptied");
            }
            if transfer.payment.nonce().is_some() {
                paths.reach("transfer: paid with a nonce");
            }
        }
        if block.body().transfers().iter().any(Transfer::is_half) {
            require!(self.epochs.rules(id.slot).allows_halves(), "money", "{header:?} holds halves");
            paths.reach("block: half signatures");
        }
        let payers = block
            .body()
            .transfers()
            .iter()
            .filter(|it| Some(it.payment.sender) != money.issuer && it.payment.amount > 0);
        if let Some(account) = money.fee_account {
            *balances.entry(account).or_default() += money.fee * payers.count() as u64;
        }
        self.blocks.push(block.clone());
        self.chain.push((id, balances));
        Ok(())
    }

    fn pay(
        &mut self,
        id: &TransferId,
        transfer: &Transfer,
        (height, money): (Height, &Money),
        balances: &mut BTreeMap<Address, u64>,
    ) -> Verdict {
        let payment = &transfer.payment;
        require!(
            self.issued.get(id).is_some_and(|it| transfer.stands_for(it)),
            "money",
            "no client signed {transfer:?}"
        );
        require!(self.paid_at.insert(*id, height).is_none(), "money", "{id} is paid twice");
        let timely = (height..=self.last_expiry(height)).contains(&payment.last_height())
            && !self.lacks_nonces(payment, height);
        require!(timely, "money", "{payment:?} is paid at height {height}");
        require!(!payment.receiver.has_small_order(), "money", "{payment:?} is anyone's to take");
        let (parties, amount) = ([payment.sender, payment.receiver], payment.amount);
        if let Some(order) = payment.guardian_order() {
            let latest = self.frozen_at(&payment.receiver, height);
            let is_stale =
                matches!(order, GuardianOrder::Thaw { as_of } if as_of >= height || latest > Some(as_of));
            require!(Some(payment.sender) == money.guardian && !is_stale, "money", "{payment:?} is obeyed");
            self.orders.push((height, payment.receiver, order == GuardianOrder::Freeze));
            return Ok(());
        }
        let is_frozen = parties.iter().any(|it| self.frozen_at(it, height).is_some());
        require!(!is_frozen, "money", "{payment:?} names a frozen account at height {height}");
        let [mints, burns] = parties.map(|it| Some(it) == money.issuer);
        let is_barred = mints && burns || parties.iter().any(|it| money.former_issuers.contains(it));
        require!(amount > 0 && !is_barred, "money", "{payment:?} is paid");
        let count = |balances: &BTreeMap<_, u64>| balances.values().filter(|&&it| it > 0).count();
        let most = count(balances).max(money.max_accounts.map_or(usize::MAX, |it| it as usize));
        let (funds, cost) = (
            balances.entry(payment.sender).or_default(),
            if mints { 0 } else { amount.saturating_add(money.fee) },
        );
        require!(cost <= *funds, "money", "{payment:?} is paid out of {funds}");
        *funds -= cost;
        *balances.entry(payment.receiver).or_default() += if burns { 0 } else { amount };
        require!(
            !mints || Some(balances.values().sum()) <= money.max_supply,
            "money",
            "{payment:?} mints too much"
        );
        for party in parties.into_iter().filter(|&it| ![money.issuer, money.fee_account].contains(&Some(it)))
        {
            let left = balances[&party];
            require!(left == 0 || left >= money.least_balance, "money", "{payment:?} leaves a party {left}");
            require!(
                party == payment.sender || count(balances) <= most,
                "money",
                "{payment:?} passes the cap"
            );
        }
        Ok(())
    }

    /// The height of the account's latest freeze, if it is frozen by the orders up to `height`.
    fn frozen_at(&self, account: &Address, height: Height) -> Option<Height> {
        let &(at, _, freezes) = self.orders.iter().rfind(|(at, it, _)| *at <= height && it == account)?;
        freezes.then_some(at)
    }

    fn lacks_nonces(&self, payment: &Payment, height: Height) -> bool {
        payment.nonce().is_some() && self.epochs.rules_at(height).protocol < 3
    }

    pub(super) fn is_paid_by(&self, id: &TransferId, height: Height) -> bool {
        self.paid_at.get(id).is_some_and(|&at| at <= height)
    }

    /// `height` is that of the last final block that the validator has announced.
    pub(super) fn check_expired(&self, id: &TransferId, height: Height) -> Verdict {
        let over = self.issued.get(id).is_some_and(|transfer| transfer.payment.last_height() <= height);
        require!(
            over && !self.paid_at.contains_key(id),
            "answers",
            "{id} is called expired at height {height}"
        );
        Ok(())
    }

    pub(super) fn check_admission(&self, id: &TransferId, verdict: Admission, height: Height) -> Verdict {
        let payment = self.issued[id].payment;
        let settled_by = |height| self.is_paid_by(id, height) || payment.last_height() <= height;
        let right = match verdict {
            Admission::Pending => {
                !settled_by(height) && !payment.is_void() && !payment.receiver.has_small_order()
            }
            Admission::Settled { height: by } => by <= height && settled_by(by),
            Admission::TooEarly => {
                payment.last_height() > self.last_expiry(height + 1)
                    || self.lacks_nonces(&payment, height + 1)
                    || matches!(payment.guardian_order(), Some(GuardianOrder::Thaw { as_of }) if as_of > height)
            }
            Admission::ZeroAmount => payment.is_void(),
            Admission::UnsafeReceiver => payment.receiver.has_small_order(),
            Admission::Declined(_) => self.epochs.money_at(0).max_accounts.is_some(),
            Admission::InsufficientFunds
            | Admission::BelowLeastBalance
            | Admission::Busy { .. }
            | Admission::CatchingUp => true,
            // Nothing that liars do or say may make an honest validator believe this.
            Admission::Banned => false,
        };
        require!(right, "answers", "{payment:?} is answered {verdict:?} at height {height}");
        Ok(())
    }

    /// The balances after a block that a snapshot calls final at `height`.
    pub(super) fn balances_after(&self, block: BlockId, height: Height) -> Verdict<&BTreeMap<Address, u64>> {
        let known = self.chain.get(height as usize).filter(|(known, _)| *known == block);
        let unknown = || Stop::Violation("one chain", format!("a snapshot has {block:?} at height {height}"));
        known.map(|(_, balances)| balances).ok_or_else(unknown)
    }

    /// Of the transfers that could still be paid, the ledger must know just which have been.
    pub(super) fn check_replay_window(&self, validator: &Validator) -> Verdict {
        let (ledger, height) = (validator.ledger(), validator.ledger().tip().height);
        for (id, transfer) in self.issued.iter().filter(|(_, it)| it.payment.last_height() > height) {
            let (theirs, due) =
                (ledger.is_spent(id, transfer.payment.last_height()), self.is_paid_by(id, height));
            require!(theirs == due, "money", "{} has {id} as spent: {theirs}", validator.id());
        }
        Ok(())
    }

    /// The transfers that have neither been paid nor expired by `height`.
    pub(super) fn open_at(&self, height: Height) -> impl Iterator<Item = &TransferId> {
        let unexpired = self.issued.iter().filter(move |(_, it)| it.payment.last_height() > height);
        unexpired.map(|(id, _)| id).filter(move |id| !self.is_paid_by(id, height))
    }

    pub(super) fn check_balances(&self, id: impl Display, ledger: &Ledger) -> Verdict {
        let balances = &self.chain[ledger.tip().height as usize].1;
        let (counted, funded) = (ledger.account_count(), balances.values().filter(|&&it| it > 0).count());
        require!(counted == funded, "money", "{id} counts {counted} accounts, and {funded} hold money");
        let supply = ledger.supply();
        require!(supply == balances.values().sum::<u64>(), "money", "{id} counts a supply of {supply}");
        let (kept, due) = (ledger.footprint(), self.lately_funded(ledger.tip().height));
        require!(kept == due, "money", "{id} keeps {kept} accounts, and {due} have lately held money");
        for (_, account, _) in &self.orders {
            let (theirs, due) = (ledger.is_frozen(account), self.frozen_at(account, ledger.tip().height));
            require!(theirs == due.is_some(), "money", "{id} has {account} as frozen: {theirs}");
        }
        for (address, &balance) in balances {
            let theirs = ledger.balance(address);
            require!(theirs == balance, "money", "{id} gives {address} {theirs} for {balance}");
        }
        Ok(())
    }

    /// How many accounts held money at `tip`, or at a height whose numbering is still answered for.
    fn lately_funded(&self, tip: Height) -> usize {
        let recent = &self.chain[tip.saturating_sub(MAX_NUMBERING_AGE) as usize..=tip as usize];
        let was_funded =
            |address: &&Address| recent.iter().rev().any(|(_, it)| it.get(address).is_some_and(|&it| it > 0));
        self.chain[tip as usize].1.keys().filter(was_funded).count()
    }

    /// The disk's blocks were joined from their parts and checked against their headers as they were written.
    pub(super) fn check_archive(&self, id: ValidatorId, disk: &Disk, height: Height) -> Verdict {
        let stored = disk.finals().iter().map(|it| it.block.id());
        let whole =
            stored.eq(self.chain[disk.base() as usize + 1..=height as usize].iter().map(|(block, _)| *block));
        require!(whole, "rebuildable", "the disk of {id} does not hold the chain up to height {height}");
        Ok(())
    }
}
