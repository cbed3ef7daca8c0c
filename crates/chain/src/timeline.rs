//! Distances between slots, whose numbers jump from one epoch to the next.

use crate::Slot;

/// Epoch `e` has the slots above `e` times this. It is a whole number of windows, and lasts 127 years at 400 ms.
pub const SLOTS_PER_EPOCH: Slot = 10_000_000_000;

/// How many slots beyond a validator's last final block it takes on transfers.
pub const MAX_SLOTS_OF_TRANSFERS: Slot = 64;

const _: () =
    assert!(SLOTS_PER_EPOCH.is_multiple_of(crate::SLOTS_PER_WINDOW), "an epoch begins with a window");

/// The first slot of the epoch that holds `slot`.
pub(crate) fn first_of_epoch(slot: Slot) -> Slot {
    epoch_of(slot) * SLOTS_PER_EPOCH + 1
}

fn epoch_of(slot: Slot) -> u64 {
    slot.saturating_sub(1) / SLOTS_PER_EPOCH
}

/// The slots that a chain uses, in order: each epoch's up to its boundary block, and then the next epoch's.
///
/// Two slots that may be of different epochs can be compared, but only this may subtract them or walk between them.
/// The default is that of a chain in its first epoch, which uses every slot.
#[derive(Debug, Clone, Default)]
pub struct Timeline {
    /// For each epoch that has ended, how many slots the chain had used by then.
    used: Vec<u64>,
}

impl Timeline {
    /// That of a chain whose first epochs ended with boundary blocks in these slots.
    ///
    /// # Panics
    ///
    /// Unless they are one slot of each epoch, in order.
    pub fn new(boundaries: &[Slot]) -> Self {
        let mut timeline = Self::default();
        for (epoch, &boundary) in (0..).zip(boundaries) {
            assert_eq!(epoch_of(boundary), epoch, "an epoch ends in a slot of its own");
            timeline.used.push(timeline.position(boundary));
        }
        timeline
    }

    /// How many slots come after `from`, up to and including `to`.
    pub fn distance(&self, from: Slot, to: Slot) -> u64 {
        self.position(to).saturating_sub(self.position(from))
    }

    /// The slot `count` before `slot`, or else that of the genesis.
    pub fn back(&self, slot: Slot, count: u64) -> Slot {
        self.slot_at(self.position(slot).saturating_sub(count))
    }

    /// The slot after `slot`.
    pub fn next(&self, slot: Slot) -> Slot {
        self.slot_at(self.position(slot).saturating_add(1))
    }

    /// All slots after `slot`.
    pub fn after(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        (self.position(slot)..u64::MAX).map(|before| self.slot_at(before + 1))
    }

    /// Whether a validator whose last final block is in slot `tip` puts transfers into a block of `slot`, or executes any.
    ///
    /// Liars can keep a chain certified but not final for as long as a fifth of the stake is away, and every block of it
    /// must be held. Further out the chain goes on with empty blocks, so what is held stops growing.
    pub fn takes_transfers(&self, tip: Slot, slot: Slot) -> bool {
        self.distance(tip, slot) <= MAX_SLOTS_OF_TRANSFERS
    }

    /// How many slots are used up to `slot`. So one beyond a boundary block stands where that does.
    fn position(&self, slot: Slot) -> u64 {
        let epoch = epoch_of(slot).min(self.used.len() as u64);
        let position = self.used_before(epoch as usize) + (slot - epoch * SLOTS_PER_EPOCH);
        self.used.get(epoch as usize).map_or(position, |&end| position.min(end))
    }

    fn slot_at(&self, position: u64) -> Slot {
        let epoch = self.used.partition_point(|&end| end < position);
        (epoch as u64 * SLOTS_PER_EPOCH).saturating_add(position - self.used_before(epoch))
    }

    fn used_before(&self, epoch: usize) -> u64 {
        epoch.checked_sub(1).map_or(0, |previous| self.used[previous])
    }
}
