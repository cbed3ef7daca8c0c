//! The transfers that wait for a leader's next slice.

use std::collections::BTreeSet;

use tidewater_chain::{Address, Transfer, TransferId, ValidatorId};

use crate::fair_queue::FairQueue;
use crate::hashing::{Set, keys};
use crate::lanes::Lanes;

/// A transfer whose signature is good, and who brought it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Forwarded {
    /// The validator whose turns it uses.
    pub forwarder: ValidatorId,
    /// Its id.
    pub id: TransferId,
    /// The transfer.
    pub transfer: Transfer,
}

/// One sender, as one forwarder brings it.
type Lane = (ValidatorId, Address);

/// A queue in which forwarders take turns, and within a forwarder's turns its senders do. What one forwarder brings of
/// one sender keeps its order.
///
/// There are no fees, so this is all that stops one from crowding out the rest. Anyone can make up senders, but nobody
/// can make up forwarders.
#[derive(Debug, Clone)]
pub struct Queue {
    /// A transfer may wait once for each forwarder, or a liar could bury another's copy behind its own junk.
    ids: Set<(ValidatorId, TransferId)>,
    lanes: Lanes<Lane, (TransferId, Transfer)>,
    /// Each lane, once.
    turns: FairQueue<Address>,
    /// The lanes that have more than one transfer waiting, by how many.
    heavy: BTreeSet<(usize, Lane)>,
}

impl Queue {
    /// An empty queue. `seed` keys its hash tables.
    pub fn new(seed: u64) -> Self {
        let ids = Set::with_hasher(keys(seed));
        Self { ids, lanes: Lanes::new(seed), turns: FairQueue::unbounded(), heavy: BTreeSet::new() }
    }

    /// Adds a transfer, and says whether it is new from that forwarder.
    pub fn push(&mut self, Forwarded { forwarder, id, transfer }: Forwarded) -> bool {
        if !self.ids.insert((forwarder, id)) {
            return false;
        }
        let lane = (forwarder, transfer.payment.sender);
        let weight = self.lanes.push(lane, (id, transfer));
        if weight == 1 {
            self.turns.push(forwarder, transfer.payment.sender);
        }
        self.reweigh(lane, weight - 1, weight);
        true
    }

    /// Takes the oldest transfer of the forwarder and the sender whose turn it is.
    pub fn pop(&mut self) -> Option<Forwarded> {
        let (forwarder, sender) = self.turns.pop()?;
        let (taken, left) = self.take((forwarder, sender))?;
        if left > 0 {
            self.turns.push(forwarder, sender);
        }
        Some(taken)
    }

    /// Takes the oldest transfer of the sender that has the most waiting from one forwarder, out of turn. If none has
    /// two, it is as [`Self::pop`].
    pub fn pop_heaviest(&mut self) -> Option<Forwarded> {
        match self.heavy.last() {
            Some(&(_, lane)) => self.take(lane).map(|(taken, _)| taken),
            None => self.pop(),
        }
    }

    /// How many transfers are queued.
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Gives back the memory that only more transfers would need.
    pub fn shrink(&mut self) {
        self.ids.shrink_to_fit();
        self.lanes.shrink();
    }

    fn take(&mut self, lane @ (forwarder, _): Lane) -> Option<(Forwarded, usize)> {
        let ((id, transfer), left) = self.lanes.pop(&lane)?;
        self.reweigh(lane, left + 1, left);
        self.ids.remove(&(forwarder, id));
        Some((Forwarded { forwarder, id, transfer }, left))
    }

    fn reweigh(&mut self, lane: Lane, from: usize, to: usize) {
        if from > 1 {
            self.heavy.remove(&(from, lane));
        }
        if to > 1 {
            self.heavy.insert((to, lane));
        }
    }
}
