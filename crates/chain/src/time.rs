//! A block's time, which follows from its parent's header and from what its leader says that its clock reads.
//!
//! Any reading makes a valid block, so no vote depends on a clock. `docs/design/time.md` argues the bounds.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Header, Slot, Window};

/// Milliseconds since 1970 began, in UTC and without leap seconds.
pub type UnixMs = u64;

/// The end of the year 9999. A later reading counts as this, so that no leader can make a header that clients cannot read.
pub const LATEST_TIME_MS: UnixMs = 253_402_300_799_999;

/// Short of a leap, one block moves the time by at most so many slots' worth.
pub const TIME_STEP_SLOTS: u64 = 2;

/// The time leaps once so many more windows have been for the leap than not. Leaders with a fifth of the stake get that
/// far by themselves once in 4^24 windows.
pub const LEAP_SUPPORT: u8 = 24;

/// When a block was made, and all that its child's time depends on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockTime {
    /// The block's time, in milliseconds since 1970 (UTC). Use this one. It is before its parent's only when it
    /// leaps back from a false date.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub unix_ms: UnixMs,
    /// What its leader said that its clock read. It may be anything.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub leader_ms: UnixMs,
    /// The time that a leader has proposed to leap to, if `leap_support` is above 0.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub leap_ms: UnixMs,
    /// The windows since then whose leaders' clocks were for it, less all the others.
    pub leap_support: u8,
}

impl BlockTime {
    /// That of the genesis block.
    pub const ZERO: Self = Self { unix_ms: 0, leader_ms: 0, leap_ms: 0, leap_support: 0 };

    /// The block's time, as the standard library has it.
    pub fn system_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.unix_ms.min(LATEST_TIME_MS))
    }

    /// The earliest and the latest of the block's time, its leader's clock and the leap that is proposed. The true time is
    /// within them if that clock was right. They differ only while the date is in doubt, as after a stall.
    pub fn bounds(&self) -> RangeInclusive<UnixMs> {
        let Self { unix_ms, leader_ms, leap_ms, leap_support } = *self;
        let proposed_ms = if leap_support > 0 { leap_ms } else { unix_ms };
        unix_ms.min(leader_ms).min(proposed_ms)..=unix_ms.max(leader_ms).max(proposed_ms)
    }
}

/// The parameters by which blocks are dated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeRule {
    /// The version of the chain's rules.
    pub protocol: u16,
    /// The time from one block to the next.
    pub slot_ms: u32,
    /// Where the time begins. See [`Parameters::start_ms`](crate::Parameters::start_ms).
    pub start_ms: UnixMs,
}

impl TimeRule {
    /// Whether a time that is far ahead can come back. Under protocol 1 it cannot.
    pub fn may_leap_back(&self) -> bool {
        !crate::predates_epochs(self.protocol)
    }

    /// The time of a block in `slot` on `parent`, whose leader's clock reads `clock_ms`.
    pub fn after(&self, parent: &Header, slot: Slot, clock_ms: UnixMs) -> BlockTime {
        let leader_ms = clock_ms.min(LATEST_TIME_MS);
        let was = if parent.slot == 0 { self.start_ms } else { parent.time.unix_ms };
        let mut unix_ms = leader_ms.clamp(was, was.saturating_add(TIME_STEP_SLOTS * u64::from(self.slot_ms)));
        let BlockTime { mut leap_ms, mut leap_support, .. } = parent.time;
        let mut is_back = self.may_leap_back() && leap_support > 0 && leap_ms < was;
        // A leader has one say, in its first block.
        if let Some(skipped) = Window::of(slot).0.checked_sub(Window::of(parent.slot).0 + 1) {
            let is_for = leader_ms >= leap_ms && (!is_back || leader_ms - leap_ms < self.far_ms());
            leap_support = count_window(leap_support, skipped, is_for);
            if leap_support == 0 {
                (leap_ms, leap_support) = (leader_ms, 1);
                is_back = self.may_leap_back() && leader_ms + self.longest_stand_ms() < unix_ms;
            } else if leap_support >= LEAP_SUPPORT {
                unix_ms = if is_back { leap_ms } else { unix_ms.max(leap_ms) };
                (leap_ms, leap_support) = (0, 0);
            }
        }
        if !is_back && leap_ms <= unix_ms {
            (leap_ms, leap_support) = (0, 0);
        }
        BlockTime { unix_ms, leader_ms, leap_ms, leap_support }
    }

    /// A time that is up to this far ahead of the clocks stands still until they reach it. One that is further ahead leaps back.
    pub fn longest_stand_ms(&self) -> u64 {
        2 * self.far_ms()
    }

    /// A clock is for a leap back only if it is less than this far past it, and such a leap is over twice as long. So a right
    /// clock is for one only if the time is over this far ahead. It is ten minutes, or 1,500 slots if those take longer.
    fn far_ms(&self) -> u64 {
        1_500 * u64::from(self.slot_ms.max(400))
    }
}

/// The support for a leap after one more window, which follows `skipped` others. Those count against it, or liars could make
/// a run of their own by having the others skipped.
fn count_window(support: u8, skipped: u64, is_for: bool) -> u8 {
    let support = u64::from(support).saturating_sub(skipped) as u8;
    if is_for && support > 0 { support.saturating_add(1) } else { support.saturating_sub(1) }
}
