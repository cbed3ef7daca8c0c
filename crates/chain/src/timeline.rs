//! Distances between slots, whose numbers jump from one epoch to the next.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{PoisonError, RwLock};

use crate::Slot;

/// Epoch `e` has the slots above `e` times this. It is a whole number of windows, and lasts 127 years at 400 ms.
pub const SLOTS_PER_EPOCH: Slot = 10_000_000_000;

/// How many slots beyond a validator's last final block it takes on transfers.
pub const MAX_SLOTS_OF_TRANSFERS: Slot = 64;

const _: () =
    assert!(SLOTS_PER_EPOCH.is_multiple_of(crate::SLOTS_PER_WINDOW), "an epoch begins with a window");

/// The first slot of the epoch that holds `slot`.
pub fn first_of_epoch(slot: Slot) -> Slot {
    epoch_of(slot) * SLOTS_PER_EPOCH + 1
}

/// The number of the epoch that holds `slot`, whether or not a chain has come so far.
pub fn epoch_of(slot: Slot) -> u64 {
    slot.saturating_sub(1) / SLOTS_PER_EPOCH
}

/// The slots that a chain uses, in order: each epoch's up to its boundary block, and then the next epoch's.
///
/// Two slots that may be of different epochs can be compared, but only this may subtract them or walk between them.
/// The default is that of a chain in its first epoch. An epoch whose end is not known uses every slot.
#[derive(Debug, Default)]
pub struct Timeline {
    /// The slots of the boundary blocks that are known, by epoch.
    ends: RwLock<BTreeMap<u64, Slot>>,
    /// None is known from this epoch on, which spares nearly every question the lock.
    open_from: AtomicU64,
}

impl Timeline {
    /// That of a chain whose epochs ended with boundary blocks in these slots.
    pub fn new(boundaries: &[Slot]) -> Self {
        let timeline = Self::default();
        boundaries.iter().for_each(|&slot| timeline.end_epoch(slot));
        timeline
    }

    pub(crate) fn end_epoch(&self, boundary: Slot) {
        self.ends.write().unwrap_or_else(PoisonError::into_inner).insert(epoch_of(boundary), boundary);
        self.open_from.fetch_max(epoch_of(boundary) + 1, Ordering::Release);
    }

    /// The slot of the boundary block that ended `epoch`, if that is known.
    pub fn end_of(&self, epoch: u64) -> Option<Slot> {
        (epoch < self.open_from.load(Ordering::Acquire)).then_some(())?;
        self.ends.read().unwrap_or_else(PoisonError::into_inner).get(&epoch).copied()
    }

    /// How many slots come after `from`, up to and including `to`.
    pub fn distance(&self, from: Slot, to: Slot) -> u64 {
        let ended = epoch_of(from)..self.open_from.load(Ordering::Acquire).min(epoch_of(to) + 1);
        let unused = |end: Slot| to.min(last_of_epoch(end)).saturating_sub(end.max(from));
        to.saturating_sub(from) - ended.filter_map(|epoch| self.end_of(epoch)).map(unused).sum::<u64>()
    }

    /// The slot `count` before `slot`, or else that of the genesis.
    pub fn back(&self, mut slot: Slot, mut count: u64) -> Slot {
        loop {
            // One beyond a boundary block stands where that does.
            slot = self.end_of(epoch_of(slot)).map_or(slot, |end| slot.min(end));
            let base = first_of_epoch(slot) - 1;
            if count < slot - base || base == 0 {
                return slot.saturating_sub(count);
            }
            (slot, count) = (base, count - (slot - base));
        }
    }

    /// The slot after `slot`.
    pub fn next(&self, slot: Slot) -> Slot {
        let has_ended = self.end_of(epoch_of(slot)).is_some_and(|end| slot >= end);
        if has_ended { last_of_epoch(slot) } else { slot }.saturating_add(1)
    }

    /// All slots after `slot`.
    pub fn after(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        std::iter::successors(Some(slot), |&slot| (slot < Slot::MAX).then(|| self.next(slot))).skip(1)
    }

    /// Whether a validator whose last final block is in slot `tip` puts transfers into a block of `slot`, or executes any.
    ///
    /// Liars can keep a chain certified but not final for as long as a fifth of the stake is away, and every block of it
    /// must be held. Further out the chain goes on with empty blocks, so what is held stops growing.
    pub fn takes_transfers(&self, tip: Slot, slot: Slot) -> bool {
        self.distance(tip, slot) <= MAX_SLOTS_OF_TRANSFERS
    }
}

fn last_of_epoch(slot: Slot) -> Slot {
    first_of_epoch(slot).saturating_add(SLOTS_PER_EPOCH - 1)
}
