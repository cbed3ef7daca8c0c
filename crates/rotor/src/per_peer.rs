//! A table with an entry for every validator that there could be.

use std::ops::{Index, IndexMut};

use tidewater_chain::ValidatorId;

/// No committee sizes it, so no id is out of bounds: work outlives a leaver, and a newcomer is named before it is a peer.
/// An entry has the default value until it is first changed.
#[derive(Debug, Clone, Default)]
pub struct PerPeer<T> {
    entries: Vec<T>,
    untouched: T,
}

impl<T> PerPeer<T> {
    /// The entries up to the highest that has been changed.
    pub fn iter(&self) -> impl Iterator<Item = (ValidatorId, &T)> {
        (0..=ValidatorId::MAX).zip(&self.entries)
    }
}

impl<T> Index<ValidatorId> for PerPeer<T> {
    type Output = T;

    fn index(&self, peer: ValidatorId) -> &T {
        self.entries.get(usize::from(peer)).unwrap_or(&self.untouched)
    }
}

impl<T: Default> IndexMut<ValidatorId> for PerPeer<T> {
    fn index_mut(&mut self, peer: ValidatorId) -> &mut T {
        let place = usize::from(peer);
        if place >= self.entries.len() {
            self.entries.resize_with(place + 1, T::default);
        }
        &mut self.entries[place]
    }
}
