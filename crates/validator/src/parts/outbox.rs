//! Our clients' transfers, looked after until each is final or expired.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use tidewater_chain::{Address, Block, MAX_BLOCK_TRANSFERS, Slot, Transfer, TransferId, ValidatorId, Window};

use crate::Time;
use crate::message::TRANSFERS_PER_MESSAGE;

const MAX_PENDING: usize = 8 * MAX_BLOCK_TRANSFERS;

/// New transfers wait this long to share a datagram.
const BUNDLE_WAIT: Duration = Duration::from_millis(1);

/// While leaders are congested, we take in only as many as this many of the last blocks took from us, halved. Every
/// validator does so, which keeps the whole chain's backlog near three blocks however many validators there are.
const THROUGHPUT_BLOCKS: usize = 6;
const MIN_ROOM: usize = 16;

/// The last quarter of the room is for senders with fewer pending transfers than this.
const LIGHT_SENDER: usize = 4;

#[derive(Debug)]
struct Pending {
    transfer: Transfer,
    /// The last window whose leader was sent it, and when.
    sent: Option<(Window, Time)>,
    /// The slot of a block, not yet final, that holds it.
    seen_in: Option<Slot>,
}

/// A datagram that its leader has not acknowledged.
#[derive(Debug)]
struct Unacknowledged {
    leader: ValidatorId,
    ids: Vec<TransferId>,
    due: Time,
}

#[derive(Debug)]
pub(crate) struct Outbox {
    pending: IndexMap<TransferId, Pending, FixedState>,
    /// For each sender, how many transfers are pending and what they add up to.
    senders: HashMap<Address, (usize, u128), FixedState>,
    seen: usize,
    unsent: Vec<TransferId>,
    unsent_since: Time,
    unacknowledged: BTreeMap<u32, Unacknowledged>,
    next_number: u32,
    finals_by_block: VecDeque<usize>,
    congested_until: Time,
}

impl Outbox {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            pending: IndexMap::with_hasher(FixedState::with_seed(seed)),
            senders: HashMap::with_hasher(FixedState::with_seed(seed)),
            seen: 0,
            unsent: Vec::new(),
            unsent_since: Time::ZERO,
            unacknowledged: BTreeMap::new(),
            next_number: seed as u32,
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

    pub(crate) fn has_room(&self, now: Time, sender: &Address) -> bool {
        let room = match now < self.congested_until {
            true => self.finals_by_block.iter().sum::<usize>() / 2 + MIN_ROOM,
            false => 3 * MAX_BLOCK_TRANSFERS,
        };
        let waiting = self.pending.len() - self.seen;
        let is_light = || self.senders.get(sender).is_none_or(|&(count, _)| count < LIGHT_SENDER);
        self.pending.len() < MAX_PENDING && (waiting < room * 3 / 4 || (waiting < room && is_light()))
    }

    pub(crate) fn insert(&mut self, now: Time, id: TransferId, transfer: Transfer) {
        let (count, amount) = self.senders.entry(transfer.payment.sender).or_default();
        *count += 1;
        *amount += u128::from(transfer.payment.amount);
        self.pending.insert(id, Pending { transfer, sent: None, seen_in: None });
        if self.unsent.is_empty() {
            self.unsent_since = now;
        }
        self.unsent.push(id);
    }

    /// When the new transfers should go out, if there are any.
    pub(crate) fn deadline(&self) -> Option<Time> {
        let wait = if self.unsent.len() >= TRANSFERS_PER_MESSAGE { Duration::ZERO } else { BUNDLE_WAIT };
        (!self.unsent.is_empty()).then_some(self.unsent_since + wait)
    }

    pub(crate) fn take_unsent(&mut self) -> Vec<TransferId> {
        std::mem::take(&mut self.unsent)
    }

    /// The transfers among `ids` that are still pending, which are now being sent for `window`.
    pub(crate) fn dispatch(
        &mut self,
        now: Time,
        window: Window,
        ids: &[TransferId],
    ) -> Vec<(TransferId, Transfer)> {
        let dispatch = |id: &TransferId| {
            let pending = self.pending.get_mut(id)?;
            pending.sent = Some((window, now));
            self.seen -= usize::from(pending.seen_in.take().is_some());
            Some((*id, pending.transfer))
        };
        ids.iter().filter_map(dispatch).collect()
    }

    /// Numbers a datagram, which counts as lost if it is not acknowledged by `due`.
    pub(crate) fn track(&mut self, leader: ValidatorId, ids: Vec<TransferId>, due: Time) -> u32 {
        self.next_number = self.next_number.wrapping_add(1);
        self.unacknowledged.insert(self.next_number, Unacknowledged { leader, ids, due });
        self.next_number
    }

    /// Says whether this answers a datagram of ours.
    pub(crate) fn on_taken(&mut self, from: ValidatorId, number: u32) -> bool {
        self.unacknowledged.get(&number).is_some_and(|datagram| datagram.leader == from)
            && self.unacknowledged.remove(&number).is_some()
    }

    pub(crate) fn on_congestion(&mut self, until: Time) {
        self.congested_until = until;
    }

    /// The transfers in datagrams that count as lost, unless they have turned up all the same.
    pub(crate) fn take_lost(&mut self, now: Time) -> Vec<TransferId> {
        let lost = self.unacknowledged.extract_if(.., |_, datagram| now >= datagram.due);
        let unseen = |id: &TransferId| self.pending.get(id).is_some_and(|pending| pending.seen_in.is_none());
        lost.flat_map(|(_, datagram)| datagram.ids).filter(unseen).collect()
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
