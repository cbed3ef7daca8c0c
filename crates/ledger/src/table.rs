//! A hash table whose search is one cache line, which can be asked for ahead of time. No library's table tells where it will look.

use tidewater_chain::prefetch;

/// Memory is asked for in bursts of so many. A prefetch holds up all that follows until its page has been looked up, so only
/// those overlap that are a few instructions apart. See `journal/one-among-1200.md`.
pub(crate) const BURST: usize = 32;

/// Each of the `items`, with those whose memory is to be asked for before it is worked on.
#[inline]
pub(crate) fn ahead<T>(items: &[T]) -> impl Iterator<Item = (&T, &[T])> {
    items.iter().enumerate().map(move |(place, item)| {
        let burst =
            || items.get(if place == 0 { 0 } else { place + BURST }..items.len().min(place + 2 * BURST));
        (item, place.is_multiple_of(BURST).then(burst).flatten().unwrap_or_default())
    })
}

#[derive(Debug, Clone, Copy, Default)]
struct Slot<T> {
    /// From the key's hash, or zero if the slot is free. It lets the table grow, and nearly every search end, without the key.
    tag: u32,
    value: T,
}

/// Open addressing with linear probing, at most `FULLEST` sixteenths full. The hashes must be keyed with a secret, and only
/// their upper halves count.
#[derive(Debug, Clone, Default)]
pub(crate) struct Table<T, const FULLEST: usize> {
    slots: Vec<Slot<T>>,
    len: usize,
}

#[inline]
fn tag(hash: u64) -> u32 {
    (hash >> u32::BITS) as u32 | 1
}

impl<T: Copy + Default, const FULLEST: usize> Table<T, FULLEST> {
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        let mut table = Self::default();
        table.reserve(capacity);
        table
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Less than the slots, so that every search meets a free one.
    #[inline]
    pub(crate) fn capacity(&self) -> usize {
        const { assert!(FULLEST < 16) };
        self.slots.len() * FULLEST / 16
    }

    /// Slots are in the order of their tags, so growing reads and writes memory in order.
    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.slots.len() { 0 } else { place + 1 }
    }

    #[inline]
    pub(crate) fn prefetch(&self, hash: u64) {
        self.slots.get(self.home(tag(hash))).inspect(|slot| prefetch(&slot.tag));
    }

    #[inline]
    fn search(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<usize> {
        let mut place = self.home(tag(hash));
        loop {
            let slot = self.slots.get(place).filter(|slot| slot.tag != 0)?;
            if slot.tag == tag(hash) && is_it(&slot.value) {
                return Some(place);
            }
            place = self.after(place);
        }
    }

    #[inline]
    pub(crate) fn find(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<&T> {
        self.search(hash, is_it).map(|place| &self.slots[place].value)
    }

    #[inline]
    pub(crate) fn find_mut(&mut self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<&mut T> {
        self.search(hash, is_it).map(|place| &mut self.slots[place].value)
    }

    /// Adds a value that is not there.
    #[inline]
    pub(crate) fn insert(&mut self, hash: u64, value: T) {
        self.reserve(1);
        self.put(Slot { tag: tag(hash), value });
        self.len += 1;
    }

    #[inline]
    fn put(&mut self, slot: Slot<T>) {
        let mut place = self.home(slot.tag);
        while self.slots[place].tag != 0 {
            place = self.after(place);
        }
        self.slots[place] = slot;
    }

    pub(crate) fn remove(&mut self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<T> {
        let mut hole = self.search(hash, is_it)?;
        let (value, mut place, size) = (self.slots[hole].value, self.after(hole), self.slots.len());
        // Each later slot of the run moves up, if its search would otherwise end at the hole.
        while self.slots[place].tag != 0 {
            let distance = |from: usize| (place + size - from) % size;
            if distance(self.home(self.slots[place].tag)) >= distance(hole) {
                (self.slots[hole], hole) = (self.slots[place], place);
            }
            place = self.after(place);
        }
        (self.slots[hole].tag, self.len) = (0, self.len - 1);
        Some(value)
    }

    #[inline]
    pub(crate) fn reserve(&mut self, more: usize) {
        if self.len + more > self.capacity() {
            self.grow(self.len + more);
        }
    }

    /// All tables have their sizes from one series, so those that hold unequal shares fill up at different times.
    #[cold]
    fn grow(&mut self, capacity: usize) {
        let mut size = 8;
        while size * FULLEST / 16 < capacity {
            size += size / 2;
        }
        let old = std::mem::replace(&mut self.slots, vec![Slot::default(); size]);
        old.into_iter().filter(|slot| slot.tag != 0).for_each(|slot| self.put(slot));
    }

    /// Keeps only the values that pass the `test`.
    pub(crate) fn retain(&mut self, test: impl Fn(&T) -> bool) {
        // Whether a slot is free is a coin's toss, so that is asked last.
        for slot in Vec::from_iter(self.slots.iter().filter(|it| !test(&it.value) && it.tag != 0).copied()) {
            self.remove(u64::from(slot.tag) << u32::BITS, |value| !test(value));
        }
    }

    /// Adds the values of a table with the same secret, of which none is here. The larger of the two stays where it is.
    pub(crate) fn absorb(&mut self, mut other: Self) {
        if other.len > self.len {
            std::mem::swap(self, &mut other);
        }
        self.reserve(other.len);
        self.len += other.len;
        other.slots.into_iter().filter(|slot| slot.tag != 0).for_each(|slot| self.put(slot));
    }

    /// In an order that depends on the secret.
    pub(crate) fn values(&self) -> Vec<T> {
        // Whether a slot is free is a coin's toss, so no branch may depend on it.
        let (mut values, mut count) = (vec![T::default(); self.len + 1], 0);
        for slot in &self.slots {
            values[count] = slot.value;
            count += usize::from(slot.tag != 0);
        }
        values.truncate(count);
        values
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_table_holds_what_a_set_does_though_tags_collide_and_runs_wrap_around() {
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let hashes = [0, u64::MAX, u64::MAX - (1 << 60), rng.random(), rng.random()];
            let hashes = Vec::from_iter((0..60).map(|key| *hashes.get(key % 8).unwrap_or(&rng.random())));
            let (mut table, mut set) = (Table::<usize, 13>::default(), BTreeSet::new());
            for _ in 0..300 {
                let key = rng.random_range(0..hashes.len());
                if set.remove(&key) {
                    assert_eq!(table.remove(hashes[key], |&it| it == key), Some(key));
                } else {
                    set.insert(key);
                    table.insert(hashes[key], key);
                }
                let found = (0..hashes.len()).filter_map(|key| table.find(hashes[key], |&it| it == key));
                assert!(found.eq(&set) && table.len() == set.len(), "seed {seed}");
                assert_eq!(BTreeSet::from_iter(table.values()), set);
            }
        }
    }
}
