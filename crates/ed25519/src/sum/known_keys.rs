//! The `x` of keys that were decoded lately, which spares a returning sender's signature one of its two square roots.
//!
//! What comes from here is only a guess, which is held against the curve's equation. So threads share the table with no
//! lock, and neither a torn entry nor keys that were made to collide can change a verdict.

use std::hint::black_box;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

/// Half a million keys take 17 MiB, once they have been seen. See `journal/signatures-in-floats.md`.
const SETS: usize = 1 << 17;
const WAYS: usize = 4;

type Entry = [AtomicU64; 4];

/// It is on the heap, where a validator has huge pages.
struct Table {
    /// Kept apart, so that looking for a new key reads little. Zero marks an empty place.
    tags: Vec<AtomicU16>,
    words: Vec<AtomicU64>,
}

/// The zeros become atomics where they lie, so no page is touched before its use.
static TABLE: LazyLock<Table> = LazyLock::new(|| Table {
    tags: vec![0; SETS * WAYS].into_iter().map(AtomicU16::new).collect(),
    words: vec![0; SETS * WAYS * 4].into_iter().map(AtomicU64::new).collect(),
});

impl Table {
    fn set(&self, set: usize) -> &[AtomicU16; WAYS] {
        &self.tags.as_chunks().0[set]
    }

    fn way_with(&self, set: usize, tag: u16) -> Option<usize> {
        self.set(set).iter().position(|held| held.load(Relaxed) == tag)
    }

    fn entry(&self, set: usize, way: usize) -> &Entry {
        &self.words.as_chunks().0[set * WAYS + way]
    }
}

/// An honest key's bytes are random.
fn set_and_tag(&[a, b, c, d, e, ..]: &[u8; 32]) -> (usize, u16) {
    (u32::from_le_bytes([a, b, c, 0]) as usize % SETS, u16::from_le_bytes([d, e]).max(1))
}

/// The places of those `keys` that seem known, and a guess for each. Each table is read in a loop of its own that has no
/// branch, so that the cache misses overlap.
pub(super) fn guesses<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> (Vec<usize>, Vec<[u64; 4]>) {
    let (table, sought) = (&*TABLE, Vec::from_iter(keys.map(set_and_tag)));
    black_box(sought.iter().fold(0, |all, &(set, _)| all ^ table.set(set)[0].load(Relaxed)));
    let entry = |(place, &(set, tag)): (usize, &(usize, u16))| {
        Some((place, table.entry(set, table.way_with(set, tag)?)))
    };
    let (places, entries): (_, Vec<&Entry>) = sought.iter().enumerate().filter_map(entry).unzip();
    (places, entries.iter().map(|entry| entry.each_ref().map(|word| word.load(Relaxed))).collect())
}

/// In a full set a key takes the place that `chance` picks. A store waits for the one before it, so the entries are read
/// first, and those misses overlap.
pub(super) fn remember(found: &[(&[u8; 32], [u64; 4])], mut chance: impl FnMut() -> u32) {
    let table = &*TABLE;
    let entries = Vec::from_iter(found.iter().map(|(key, _)| {
        let (set, tag) = set_and_tag(key);
        let way = table.way_with(set, tag).or_else(|| table.way_with(set, 0));
        let way = way.unwrap_or_else(|| chance() as usize % WAYS);
        table.set(set)[way].store(tag, Relaxed);
        table.entry(set, way)
    }));
    black_box(entries.iter().fold(0, |all, entry| all ^ entry[0].load(Relaxed)));
    for (entry, (_, x)) in entries.iter().zip(found) {
        entry.iter().zip(x).for_each(|(held, &word)| held.store(word, Relaxed));
    }
}
