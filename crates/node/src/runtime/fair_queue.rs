//! A bounded queue that no sender can take for itself.

use std::collections::VecDeque;

use tidewater_chain::ValidatorId;

/// First in, first out for each peer, and peers take turns.
pub(super) struct FairQueue<T> {
    peers: Vec<VecDeque<T>>,
    /// The peers that have something waiting.
    turns: VecDeque<ValidatorId>,
    free: usize,
}

/// A peer's queue keeps this much room when it empties, so that past bursts do not add up.
const KEPT_CAPACITY: usize = 16;

impl<T> FairQueue<T> {
    pub(super) fn new(peers: usize, capacity: usize) -> Self {
        Self { peers: (0..peers).map(|_| VecDeque::new()).collect(), turns: VecDeque::new(), free: capacity }
    }

    /// Takes `item` unless its peer already holds as much as is left free (Choudhury and Hahne's dynamic
    /// threshold). One flooder thus gets half the room, and `k` of them leave `1 / (k + 1)` of it for the rest.
    pub(super) fn push(&mut self, from: ValidatorId, item: T) -> bool {
        let Some(queue) = self.peers.get_mut(usize::from(from)).filter(|queue| queue.len() < self.free)
        else {
            return false;
        };
        if queue.is_empty() {
            self.turns.push_back(from);
        }
        queue.push_back(item);
        self.free -= 1;
        true
    }

    pub(super) fn pop(&mut self) -> Option<(ValidatorId, T)> {
        let from = self.turns.pop_front()?;
        let queue = &mut self.peers[usize::from(from)];
        let item = queue.pop_front()?;
        if queue.is_empty() {
            queue.shrink_to(KEPT_CAPACITY);
        } else {
            self.turns.push_back(from);
        }
        self.free += 1;
        Some((from, item))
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
        assert_eq!((served.len(), queue.free), (850, 1000));
    }

    #[test]
    fn a_stranger_is_refused() {
        assert!(!FairQueue::new(4, 10).push(4, ()));
    }
}
