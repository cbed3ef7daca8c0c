//! How long each epoch is known to last, which decides whether a fence outlasts it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, Header, Height, Slot, epoch_of};

/// For each epoch, the slot and the height of the last final block that a validator has had of it. One that leaps over a boundary
/// may never learn that block's slot, and then this is all that it knows.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reached(BTreeMap<u64, (Slot, Height)>);

impl Reached {
    /// Takes a final block.
    pub fn note(&mut self, header: &Header) {
        let last = self.0.entry(epoch_of(header.slot)).or_default();
        *last = (header.slot, header.height).max(*last);
    }

    /// Those of the epochs before that of `slot`.
    pub fn before(&self, slot: Slot) -> Self {
        Self(self.0.range(..epoch_of(slot)).map(|(&epoch, &last)| (epoch, last)).collect())
    }

    /// Whether the epoch of `slot` is sure to have its boundary block there or later, whatever is yet to become final.
    pub fn lasts_until(&self, chain: &Chain, slot: Slot) -> bool {
        if let Some(end) = chain.timeline().end_of(epoch_of(slot)) {
            return slot <= end;
        }
        let Some(epoch) = chain.epoch(epoch_of(slot)) else { return false };
        let beginning = (epoch.first_slot() - 1, epoch.first_height.saturating_sub(1));
        let (last_slot, height) = self.0.get(&epoch_of(slot)).copied().unwrap_or(beginning);
        let soonest = epoch.rules.boundary_height_after(height + 1);
        let boundary = chain.epoch_after(slot).map_or(soonest, |next| next.first_height - 1);
        // Each block takes a slot.
        slot <= last_slot.saturating_add(boundary.saturating_sub(height))
    }
}
