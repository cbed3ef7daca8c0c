//! A queue that no validator can take for itself: for peers' messages, and for the transfers that they forward.

use std::collections::VecDeque;

use tidewater_chain::{MAX_VALIDATORS, Transfer, TransferId, ValidatorId};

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

/// First in, first out for each peer, and peers take turns.
#[derive(Debug, Clone)]
pub struct FairQueue<T> {
    peers: Vec<VecDeque<T>>,
    /// The peers that have something waiting.
    turns: VecDeque<ValidatorId>,
    len: usize,
    capacity: usize,
}

/// A peer's queue gives back room as it drains, down to this much, so that past bursts do not add up.
const KEPT_CAPACITY: usize = 16;

impl<T> FairQueue<T> {
    /// An empty queue for validators `0..peers`, with room for `capacity` items in all.
    pub fn new(peers: usize, capacity: usize) -> Self {
        Self {
            peers: (0..peers).map(|_| VecDeque::new()).collect(),
            turns: VecDeque::new(),
            len: 0,
            capacity,
        }
    }

    /// A queue that refuses no validator, for a caller that has limits of its own.
    pub fn unbounded() -> Self {
        Self::new(MAX_VALIDATORS, usize::MAX)
    }

    /// Takes `item` unless its peer already holds as much as is left free (Choudhury and Hahne's dynamic
    /// threshold). One flooder thus gets half the room, and `k` of them leave `1 / (k + 1)` of it for the rest.
    pub fn push(&mut self, from: ValidatorId, item: T) -> bool {
        let free = self.capacity - self.len;
        let Some(queue) = self.peers.get_mut(usize::from(from)).filter(|queue| queue.len() < free) else {
            return false;
        };
        if queue.is_empty() {
            self.turns.push_back(from);
        }
        queue.push_back(item);
        self.len += 1;
        true
    }

    /// Takes the oldest item of the peer whose turn it is.
    pub fn pop(&mut self) -> Option<(ValidatorId, T)> {
        let from = self.turns.pop_front()?;
        let queue = &mut self.peers[usize::from(from)];
        let item = queue.pop_front()?;
        if queue.len() < queue.capacity() / 4 {
            queue.shrink_to(KEPT_CAPACITY.max(2 * queue.len()));
        }
        if !queue.is_empty() {
            self.turns.push_back(from);
        }
        self.len -= 1;
        Some((from, item))
    }

    /// As [`Self::pop`], but peers that are not `chosen` miss their turns.
    pub fn pop_among(&mut self, chosen: impl Fn(ValidatorId) -> bool) -> Option<(ValidatorId, T)> {
        let passed_over = self.turns.iter().position(|&peer| chosen(peer))?;
        self.turns.rotate_left(passed_over);
        self.pop()
    }

    /// The peers that have something in it.
    pub fn waiting(&self) -> impl Iterator<Item = ValidatorId> {
        self.turns.iter().copied()
    }

    /// Whether `peer` is one of those.
    pub fn has_any_of(&self, peer: ValidatorId) -> bool {
        self.peers.get(usize::from(peer)).is_some_and(|queue| !queue.is_empty())
    }

    /// How many items it holds.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooders_neither_fill_the_queue_nor_hold_up_others() {
        let mut queue = FairQueue::new(4, 1000);
        let taken = (0..30_000).filter(|&number| queue.push(number % 3, number)).count();
        assert_eq!(taken, 750);
        assert!((0..100).all(|number| queue.push(3, number)));

        let served: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        let honest: Vec<_> =
            served[..400].iter().filter(|(from, _)| *from == 3).map(|(_, item)| *item).collect();
        assert_eq!(honest, Vec::from_iter(0..100), "one turn in four, in order");
        assert_eq!((served.len(), queue.len()), (850, 0));
    }

    #[test]
    fn a_stranger_is_refused() {
        assert!(!FairQueue::new(4, 10).push(4, ()));
    }
}
