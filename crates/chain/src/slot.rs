//! Slots, and the leader windows that group them (white paper 1.5).

use std::ops::RangeInclusive;

/// A turn for one block. Genesis is slot 0. A skipped slot has no block.
pub type Slot = u64;

/// A block's distance from genesis. Unlike slots, heights have no gaps.
pub type Height = u64;

/// How many slots in a row one leader has.
pub const SLOTS_PER_WINDOW: u64 = 4;

/// A run of slots with one leader. Window 1 begins with slot 1; genesis ends window 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Window(pub u64);

impl Window {
    /// The window that holds `slot`.
    pub fn of(slot: Slot) -> Self {
        Self(slot.div_ceil(SLOTS_PER_WINDOW))
    }

    /// Whether `slot` is the first of its window.
    pub fn starts_at(slot: Slot) -> bool {
        slot.checked_sub(1).is_some_and(|before| before.is_multiple_of(SLOTS_PER_WINDOW))
    }

    /// The window's first slot.
    pub fn first(self) -> Slot {
        self.0.checked_sub(1).map_or(0, |previous| Self(previous).last().saturating_add(1))
    }

    /// The window's last slot.
    pub fn last(self) -> Slot {
        self.0.saturating_mul(SLOTS_PER_WINDOW)
    }

    /// `windowSlots` of Algorithm 2.
    pub fn slots(self) -> RangeInclusive<Slot> {
        self.first()..=self.last()
    }

    /// The window `count` windows later.
    pub fn plus(self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }
}
