//! The `x` of keys that were decoded lately, which spares a returning sender's signature one of its two square roots.
//!
//! What comes from here is only a guess, which is held against the curve's equation. So threads share the table with no
//! lock, and neither a torn entry nor keys that were made to collide can change a verdict.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

/// Half a million keys take 17 MiB, once they have been seen. See `journal/signatures-in-floats.md`.
const SETS: usize = 1 << 17;
const WAYS: usize = 4;

#[repr(align(32))]
struct Entry([AtomicU64; 4]);

/// Kept apart, so that looking for a new key reads little. Zero marks an empty place.
static TAGS: [[AtomicU16; WAYS]; SETS] = [const { [const { AtomicU16::new(0) }; WAYS] }; SETS];
static ENTRIES: [[Entry; WAYS]; SETS] =
    [const { [const { Entry([const { AtomicU64::new(0) }; 4]) }; WAYS] }; SETS];

/// An honest key's bytes are random.
fn set_and_tag(&[a, b, c, d, e, ..]: &[u8; 32]) -> (usize, u16) {
    (u32::from_le_bytes([a, b, c, 0]) as usize % SETS, u16::from_le_bytes([d, e]).max(1))
}

fn way_with(set: usize, tag: u16) -> Option<usize> {
    TAGS[set].iter().position(|held| held.load(Relaxed) == tag)
}

/// The places of those `keys` that seem known, and a guess for each. Each table is read in a loop of its own that has no
/// branch, so that the cache misses overlap.
pub(super) fn guesses<'a>(keys: impl Iterator<Item = &'a [u8; 32]>) -> (Vec<usize>, Vec<[u64; 4]>) {
    let sought = Vec::from_iter(keys.map(set_and_tag));
    std::hint::black_box(sought.iter().fold(0, |all, &(set, _)| all ^ TAGS[set][0].load(Relaxed)));
    let entry =
        |(place, &(set, tag)): (usize, &(usize, u16))| Some((place, &ENTRIES[set][way_with(set, tag)?]));
    let (places, entries): (_, Vec<&Entry>) = sought.iter().enumerate().filter_map(entry).unzip();
    (places, entries.iter().map(|entry| entry.0.each_ref().map(|word| word.load(Relaxed))).collect())
}

/// In a full set the key takes the place that `chance` picks.
pub(super) fn remember(key: &[u8; 32], x: [u64; 4], chance: u32) {
    let (set, tag) = set_and_tag(key);
    let way = way_with(set, tag).or_else(|| way_with(set, 0)).unwrap_or(chance as usize % WAYS);
    ENTRIES[set][way].0.iter().zip(x).for_each(|(held, word)| held.store(word, Relaxed));
    TAGS[set][way].store(tag, Relaxed);
}
