//! A map whose entries keep their places, so that one look-up serves for an entry's whole life.
//!
//! Places are given out in rising order, round and round. Transfers mostly leave in the order in which they came, so each pass
//! over them reads memory from front to back.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use hashbrown::HashTable;

pub(super) type Place = u32;

/// So many places share a word of the bitmap.
const GROUP: usize = u64::BITS as usize;

#[derive(Debug)]
pub(super) struct Table<K, V> {
    keys: FixedState,
    /// With half of its key's hash, an entry is not read for the index to grow, and seldom for a search to fail.
    index: HashTable<(u32, Place)>,
    entries: Vec<Option<(K, V)>>,
    /// Which places have an entry.
    taken: Vec<u64>,
    /// The group that was last given an entry.
    group: usize,
}

/// The index goes by the lowest bits of a hash, and by the highest.
fn spread(tag: u32) -> u64 {
    u64::from(tag) << u32::BITS | u64::from(tag)
}

impl<K: Hash + Eq, V> Table<K, V> {
    pub(super) fn new(seed: u64) -> Self {
        let (index, entries, taken, group) = Default::default();
        Self { keys: FixedState::with_seed(seed), index, entries, taken, group }
    }

    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    pub(super) fn find(&self, key: &K) -> Option<Place> {
        let tag = self.keys.hash_one(key) as u32;
        let is_it = |&(held, place): &(u32, Place)| held == tag && self.key(place) == key;
        self.index.find(spread(tag), is_it).map(|&(_, place)| place)
    }

    pub(super) fn key(&self, place: Place) -> &K {
        &self.entries[place as usize].as_ref().expect("the place is taken").0
    }

    /// Takes any place at all.
    pub(super) fn get(&self, place: Place) -> Option<&V> {
        self.entries.get(place as usize)?.as_ref().map(|(_, value)| value)
    }

    /// The key must be new.
    pub(super) fn insert(&mut self, key: K, value: V) -> Place {
        // A fifth of the places in use are free, so the search is short.
        let groups = self.len() * 5 / 4 / GROUP + 1;
        while self.group >= groups || self.taken.get(self.group) == Some(&u64::MAX) {
            self.group = if self.group >= groups { 0 } else { self.group + 1 };
        }
        if self.group == self.taken.len() {
            self.taken.push(0);
            self.entries.resize_with(self.taken.len() * GROUP, || None);
        }
        let bit = self.taken[self.group].trailing_ones();
        self.taken[self.group] |= 1 << bit;
        let (tag, place) = (self.keys.hash_one(&key) as u32, (self.group * GROUP) as Place + bit);
        self.index.insert_unique(spread(tag), (tag, place), |&(tag, _)| spread(tag));
        self.entries[place as usize] = Some((key, value));
        place
    }

    pub(super) fn remove(&mut self, place: Place) {
        let tag = self.keys.hash_one(self.key(place)) as u32;
        self.index.find_entry(spread(tag), |&(_, it)| it == place).expect("each entry is indexed").remove();
        self.taken[place as usize / GROUP] &= !(1 << (place as usize % GROUP));
        self.entries[place as usize] = None;
    }

    /// The places below `end` that are taken, from the highest down.
    pub(super) fn below(&self, end: Place) -> impl Iterator<Item = Place> {
        let mut group = (end as usize / GROUP).min(self.taken.len());
        let mut bits = self.taken.get(group).map_or(0, |bits| bits & ((1 << (end as usize % GROUP)) - 1));
        std::iter::from_fn(move || {
            while bits == 0 {
                group = group.checked_sub(1)?;
                bits = self.taken[group];
            }
            let bit = bits.ilog2();
            bits ^= 1 << bit;
            Some((group * GROUP) as Place + bit)
        })
    }

    /// Gives back the memory that a flood has left unused.
    pub(super) fn shrink(&mut self) {
        let groups = self.taken.iter().rposition(|&bits| bits != 0).map_or(0, |last| last + 1);
        if 8 * (groups + 1) * GROUP < self.entries.capacity() {
            self.taken.truncate(groups);
            self.entries.truncate(groups * GROUP);
            self.entries.shrink_to_fit();
            self.index.shrink_to_fit(|&(tag, _)| spread(tag));
            self.group = 0;
        }
    }
}

impl<K, V> Index<Place> for Table<K, V> {
    type Output = V;

    fn index(&self, place: Place) -> &V {
        &self.entries[place as usize].as_ref().expect("the place is taken").1
    }
}

impl<K, V> IndexMut<Place> for Table<K, V> {
    fn index_mut(&mut self, place: Place) -> &mut V {
        &mut self.entries[place as usize].as_mut().expect("the place is taken").1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn entries_keep_their_places_through_a_flood_whose_memory_is_then_given_back() {
        let (mut table, mut model, mut rng) = (Table::new(1), BTreeMap::new(), ChaCha8Rng::seed_from_u64(1));
        for (keys, steps) in [(20_000, 40_000), (50, 2_000)] {
            model.extract_if(keys.., |_, _| true).for_each(|(_, place)| table.remove(place));
            for step in 0..steps {
                let key = rng.random_range(0..keys);
                assert_eq!(table.find(&key), model.get(&key).copied());
                match model.remove(&key) {
                    Some(place) => {
                        assert_eq!(table[place], !key);
                        table.remove(place);
                    }
                    None => drop(model.insert(key, table.insert(key, !key))),
                }
                if step % 500 == 0 {
                    table.shrink();
                    let end = rng.random_range(0..2 * keys);
                    let mut places = Vec::from_iter(model.values().copied().filter(|&it| it < end));
                    places.sort_by(|one, other| other.cmp(one));
                    assert_eq!((table.len(), Vec::from_iter(table.below(end))), (model.len(), places));
                }
            }
        }
        assert!(table.entries.capacity() <= 24 * GROUP, "{}", table.entries.capacity());
    }
}
