//! Queues that are kept apart by a key, and served in turn.

use std::collections::VecDeque;
use std::hash::Hash;

use crate::hashing::{Map, keys};

/// For each key its items, oldest first. No lane is empty.
#[derive(Debug, Clone)]
pub(crate) struct Lanes<K, T>(Map<K, VecDeque<T>>);

impl<K: Hash + Eq, T> Lanes<K, T> {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Map::with_hasher(keys(seed)))
    }

    /// Returns how many the lane now holds.
    pub(crate) fn push(&mut self, key: K, item: T) -> usize {
        let lane = self.0.entry(key).or_insert_with(|| VecDeque::with_capacity(1));
        lane.push_back(item);
        lane.len()
    }

    /// The lane's oldest item, and how many are left.
    pub(crate) fn pop(&mut self, key: &K) -> Option<(T, usize)> {
        let lane = self.0.get_mut(key)?;
        let (item, left) = (lane.pop_front()?, lane.len());
        if left == 0 {
            self.0.remove(key);
        } else if left < lane.capacity() / 4 {
            // Or lanes could, one after another, each leave a whole queue's worth of room behind.
            lane.shrink_to(2 * left);
        }
        Some((item, left))
    }
}

/// A queue in which keys take turns, and each key's items keep their order.
#[derive(Debug, Clone)]
pub struct Turns<K, T> {
    lanes: Lanes<K, T>,
    /// Each key that has a lane, once.
    order: VecDeque<K>,
    len: usize,
}

impl<K: Hash + Eq + Copy, T> Turns<K, T> {
    /// An empty queue. `seed` keys its hash table.
    pub fn new(seed: u64) -> Self {
        Self { lanes: Lanes::new(seed), order: VecDeque::new(), len: 0 }
    }

    /// Adds an item behind the others of its key.
    pub fn push(&mut self, key: K, item: T) {
        self.len += 1;
        if self.lanes.push(key, item) == 1 {
            self.order.push_back(key);
        }
    }

    /// Takes the oldest item of the key whose turn it is.
    pub fn pop(&mut self) -> Option<(K, T)> {
        let key = self.order.pop_front()?;
        let (item, left) = self.lanes.pop(&key)?;
        self.len -= 1;
        self.order.extend((left > 0).then_some(key));
        Some((key, item))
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
