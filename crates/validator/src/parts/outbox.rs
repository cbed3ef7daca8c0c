//! Our clients' transfers, looked after until each is final or expired.

use std::collections::{HashMap, VecDeque};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use tidewater_chain::{Address, Block, MAX_BLOCK_TRANSFERS, Slot, Transfer, TransferId, Window};

use crate::Time;

const MAX_PENDING: usize = 8 * MAX_BLOCK_TRANSFERS;

/// While leaders are congested, we hold only this many times what a block has lately taken from us, and this many times
/// an equal share of a block. Every validator does so, which bounds the whole chain's backlog however many there are.
/// Without the equal share, one whose transfers wait a little longer than the others' would get less and less in.
const USUAL_BLOCKS: usize = 2;
const EQUAL_BLOCKS: usize = 2;
const THROUGHPUT_BLOCKS: usize = 6;

/// The last quarter of the room is for senders with fewer pending transfers than this.
const LIGHT_SENDER: usize = 4;

#[derive(Debug)]
struct Pending {
    transfer: Transfer,
    /// The last window whose leader was sent it, and when. `None` while the courier has it.
    sent: Option<(Window, Time)>,
    /// The slot of a block, not yet final, that holds it.
    seen_in: Option<Slot>,
}

#[derive(Debug)]
pub(crate) struct Outbox {
    pending: IndexMap<TransferId, Pending, FixedState>,
    /// For each sender, how many transfers are pending and what they add up to.
    senders: HashMap<Address, (usize, u128), FixedState>,
    seen: usize,
    finals_by_block: VecDeque<usize>,
    congested_until: Time,
}

impl Outbox {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            pending: IndexMap::with_hasher(FixedState::with_seed(seed)),
            senders: HashMap::with_hasher(FixedState::with_seed(seed)),
            seen: 0,
            finals_by_block: VecDeque::new(),
            congested_until: Time::ZERO,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.pending.len()
    }

    pub(crate) fn get(&self, id: &TransferId) -> Option<&Transfer> {
        self.pending.get(id).map(|pending| &pending.transfer)
    }

    /// What the sender's pending transfers add up to.
    pub(crate) fn promised_by(&self, sender: &Address) -> u128 {
        self.senders.get(sender).map_or(0, |&(_, amount)| amount)
    }

    /// `equal_share` is a block's transfers, divided among all validators.
    pub(crate) fn has_room(&self, now: Time, sender: &Address, equal_share: usize) -> bool {
        let room = match now < self.congested_until {
            true => self.usual_per_block() * USUAL_BLOCKS + equal_share * EQUAL_BLOCKS,
            false => 3 * MAX_BLOCK_TRANSFERS,
        };
        let waiting = self.pending.len() - self.seen;
        let is_light = || self.senders.get(sender).is_none_or(|&(count, _)| count < LIGHT_SENDER);
        self.pending.len() < MAX_PENDING && (waiting < room * 3 / 4 || (waiting < room && is_light()))
    }

    pub(crate) fn insert(&mut self, id: TransferId, transfer: Transfer) {
        let (count, amount) = self.senders.entry(transfer.payment.sender).or_default();
        *count += 1;
        *amount += u128::from(transfer.payment.amount);
        self.pending.insert(id, Pending { transfer, sent: None, seen_in: None });
    }

    /// How many of our transfers a block has lately held.
    pub(crate) fn usual_per_block(&self) -> usize {
        self.finals_by_block.iter().sum::<usize>() / THROUGHPUT_BLOCKS
    }

    /// The transfers among `ids` that have not turned up, which are now being sent for `window`.
    pub(crate) fn dispatch(
        &mut self,
        now: Time,
        window: Window,
        ids: &[TransferId],
    ) -> Vec<(TransferId, Transfer)> {
        let dispatch = |id: &TransferId| {
            let pending = self.pending.get_mut(id)?;
            pending.sent = Some((window, now));
            pending.seen_in.is_none().then_some((*id, pending.transfer))
        };
        ids.iter().filter_map(dispatch).collect()
    }

    /// Takes back the transfers among `ids` that were sent, and returns them to be sent again.
    pub(crate) fn recall(&mut self, mut ids: Vec<TransferId>) -> Vec<TransferId> {
        ids.retain(|id| {
            let Some(pending) = self.pending.get_mut(id) else { return false };
            self.seen -= usize::from(pending.seen_in.take().is_some());
            pending.sent.take().is_some()
        });
        ids
    }

    pub(crate) fn is_seen(&self, id: &TransferId) -> bool {
        self.pending.get(id).is_some_and(|pending| pending.seen_in.is_some())
    }

    pub(crate) fn on_congestion(&mut self, until: Time) {
        self.congested_until = until;
    }

    /// Notes the transfers that a block in `slot` holds.
    pub(crate) fn see(&mut self, slot: Slot, ids: &[TransferId]) {
        for id in ids {
            if let Some(pending) = self.pending.get_mut(id) {
                self.seen += usize::from(pending.seen_in.is_none());
                pending.seen_in = pending.seen_in.max(Some(slot));
            }
        }
    }

    /// The transfers that are in no block that `may_stand`, and whose last sending has `missed`.
    pub(crate) fn missing(
        &self,
        mut may_stand: impl FnMut(Slot) -> bool,
        mut missed: impl FnMut(Window, Time) -> bool,
    ) -> Vec<TransferId> {
        let missing = self.pending.iter().filter(|(_, pending)| {
            !pending.seen_in.is_some_and(&mut may_stand)
                && pending.sent.is_some_and(|(window, at)| missed(window, at))
        });
        missing.map(|(id, _)| *id).collect()
    }

    /// Forgets the transfers that the final `block` holds, and returns those that it leaves expired.
    pub(crate) fn on_final(&mut self, block: &Block) -> Vec<TransferId> {
        let finals = block.body().ids().iter().filter(|id| self.remove(id)).count();
        self.finals_by_block.truncate(THROUGHPUT_BLOCKS - 1);
        self.finals_by_block.push_front(finals);
        let expired =
            self.pending.iter().filter(|(_, it)| it.transfer.payment.expires <= block.header().height);
        let mut expired: Vec<_> = expired.map(|(id, _)| *id).collect();
        expired.retain(|id| self.remove(id));
        expired
    }

    fn remove(&mut self, id: &TransferId) -> bool {
        let Some(Pending { transfer: Transfer { payment, .. }, seen_in, .. }) = self.pending.swap_remove(id)
        else {
            return false;
        };
        self.seen -= usize::from(seen_in.is_some());
        match self.senders.get_mut(&payment.sender) {
            Some((count @ 2.., amount)) => {
                (*count, *amount) = (*count - 1, *amount - u128::from(payment.amount))
            }
            _ => drop(self.senders.remove(&payment.sender)),
        }
        true
    }
}
