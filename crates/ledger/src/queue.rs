//! The transfers that wait for a leader's next slice.

use std::collections::{BTreeSet, VecDeque};

use tidewater_chain::{Address, Transfer, TransferId};

use crate::hashing::{Map, Set, keys};

/// One sender's transfers, oldest first.
type Lane = VecDeque<(TransferId, Transfer)>;

/// A bounded queue in which senders take turns, and each sender's transfers keep their order.
///
/// There are no fees, so this is all that stops one sender from crowding out the rest.
#[derive(Debug, Clone)]
pub struct Queue {
    capacity: usize,
    ids: Set<TransferId>,
    /// No lane is empty.
    lanes: Map<Address, Lane>,
    /// Each sender that has a lane, once.
    turns: VecDeque<Address>,
    /// The senders that have more than one transfer waiting, by how many.
    heavy: BTreeSet<(usize, Address)>,
}

impl Queue {
    /// An empty queue for at most `capacity` transfers. `seed` keys its hash tables.
    pub fn new(capacity: usize, seed: u64) -> Self {
        let (ids, lanes) = (Set::with_hasher(keys(seed)), Map::with_hasher(keys(seed)));
        Self { capacity, ids, lanes, turns: VecDeque::new(), heavy: BTreeSet::new() }
    }

    /// Adds a transfer, and says whether it is now queued.
    ///
    /// A full queue drops the newest transfer of its heaviest sender, if that makes the shares more even.
    pub fn push(&mut self, id: TransferId, transfer: Transfer) -> bool {
        let sender = transfer.payment.sender;
        if self.contains(&id) {
            return true;
        }
        if self.len() >= self.capacity && !self.evict_for(&sender) {
            return false;
        }
        let lane = self.lanes.entry(sender).or_insert_with(|| {
            self.turns.push_back(sender);
            VecDeque::with_capacity(1)
        });
        lane.push_back((id, transfer));
        let weight = lane.len();
        self.reweigh(sender, weight - 1, weight);
        self.ids.insert(id)
    }

    /// Takes the oldest transfer of the sender whose turn it is.
    pub fn pop(&mut self) -> Option<(TransferId, Transfer)> {
        let sender = self.turns.pop_front()?;
        let taken = self.take(sender, VecDeque::pop_front);
        if self.lanes.contains_key(&sender) {
            self.turns.push_back(sender);
        }
        taken
    }

    /// Takes the oldest transfer of the sender that has the most waiting, out of turn. If none has two, it is as
    /// [`Self::pop`].
    pub fn pop_heaviest(&mut self) -> Option<(TransferId, Transfer)> {
        match self.heavy.last() {
            Some(&(_, sender)) => self.take(sender, VecDeque::pop_front),
            None => self.pop(),
        }
    }

    /// Whether the transfer is queued.
    pub fn contains(&self, id: &TransferId) -> bool {
        self.ids.contains(id)
    }

    /// How many transfers are queued.
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Drops them all.
    pub fn clear(&mut self) {
        self.ids.clear();
        self.lanes.clear();
        self.turns.clear();
        self.heavy.clear();
    }

    fn evict_for(&mut self, sender: &Address) -> bool {
        let own = self.lanes.get(sender).map_or(0, VecDeque::len);
        let heaviest = self.heavy.last().copied().filter(|&(weight, _)| weight > own + 1);
        heaviest.and_then(|(_, heaviest)| self.take(heaviest, VecDeque::pop_back)).is_some()
    }

    fn take(
        &mut self,
        sender: Address,
        end: fn(&mut Lane) -> Option<(TransferId, Transfer)>,
    ) -> Option<(TransferId, Transfer)> {
        let lane = self.lanes.get_mut(&sender)?;
        let (id, transfer) = end(lane)?;
        let weight = lane.len();
        if weight == 0 {
            self.lanes.remove(&sender);
        } else if weight < lane.capacity() / 4 {
            // Or senders could, one after another, each leave a whole queue's worth of room behind.
            lane.shrink_to(2 * weight);
        }
        self.reweigh(sender, weight + 1, weight);
        self.ids.remove(&id);
        Some((id, transfer))
    }

    fn reweigh(&mut self, sender: Address, from: usize, to: usize) {
        if from > 1 {
            self.heavy.remove(&(from, sender));
        }
        if to > 1 {
            self.heavy.insert((to, sender));
        }
    }
}
