//! Queues that are kept apart by a key that anyone may choose.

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

    pub(crate) fn shrink(&mut self) {
        self.0.shrink_to_fit();
    }
}
