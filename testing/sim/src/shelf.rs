//! The archive's files on a simulated disk.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_archive::{ShareId, Volume};

/// A disk's shares.
#[derive(Default, Clone)]
pub(super) struct Shelf {
    pub(super) files: BTreeMap<Volume, Vec<u8>>,
    /// Which shares each of those was written with. This goes into a backup with them.
    pub(super) shares: BTreeMap<Volume, BTreeSet<ShareId>>,
    pub(super) drafts: BTreeMap<Volume, Vec<u8>>,
    /// The files that have been spoiled, and not replaced since.
    pub(super) spoiled: Vec<Volume>,
}

impl Shelf {
    pub(super) fn lose_power(&mut self) {
        self.drafts.clear();
    }

    pub(super) fn has_sound(&self, volume: Volume) -> bool {
        self.files.contains_key(&volume) && !self.spoiled.contains(&volume)
    }

    /// Flips a bit of one file.
    pub(super) fn spoil(&mut self, rng: &mut impl Rng) {
        let sound = self.files.iter_mut().filter(|(volume, _)| !self.spoiled.contains(volume));
        if let Some((&volume, file)) = sound.choose(rng) {
            let place = rng.random_range(0..file.len());
            file[place] ^= 1;
            self.spoiled.push(volume);
        }
    }
}
