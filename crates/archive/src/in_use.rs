//! Things that are kept for as long as they are asked for.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_rotor::Time;

/// Each after when it was last used.
pub(crate) struct InUse<K, V>(pub(crate) BTreeMap<K, (Time, V)>);

impl<K: Ord + Copy, V> InUse<K, V> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub(crate) fn touch(&mut self, now: Time, key: K) -> Option<&mut V> {
        let (used_at, value) = self.0.get_mut(&key)?;
        *used_at = now;
        Some(value)
    }

    pub(crate) fn peek(&mut self, key: K) -> Option<&mut V> {
        self.0.get_mut(&key).map(|(_, value)| value)
    }

    pub(crate) fn insert(&mut self, now: Time, key: K, value: V) {
        self.0.insert(key, (now, value));
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        self.0.remove(&key).map(|(_, value)| value)
    }

    /// Forgets what has not been used for so long.
    pub(crate) fn sweep(&mut self, now: Time, linger: Duration) {
        self.0.retain(|_, (used_at, _)| now < *used_at + linger);
    }

    /// Forgets the least recently used, until the rest have a `size` of `most` together.
    pub(crate) fn trim(&mut self, most: usize, size: impl Fn(&V) -> usize) {
        while self.0.values().map(|(_, value)| size(value)).sum::<usize>() > most {
            let oldest = self.0.iter().min_by_key(|(_, (used_at, _))| *used_at).map(|(key, _)| *key);
            self.0.retain(|key, _| Some(*key) != oldest);
        }
    }
}
