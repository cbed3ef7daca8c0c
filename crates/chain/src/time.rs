//! A block's time, which follows from its parent's header and from what its leader says that its clock reads.
//!
//! Any reading makes a valid block, so no vote depends on a clock. `docs/time.md` argues the bounds.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Header, Parameters, Slot, Window};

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
    /// The block's time, in milliseconds since 1970 (UTC). It is never before its parent's. Use this one.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub unix_ms: UnixMs,
    /// What its leader said that its clock read. It may be anything.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub leader_ms: UnixMs,
    /// The later time that a leader has proposed to leap to, or 0.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub leap_ms: UnixMs,
    /// The windows since then whose leaders' clocks had reached it, less all the others.
    pub leap_support: u8,
}

impl BlockTime {
    /// That of the genesis block.
    pub const ZERO: Self = Self { unix_ms: 0, leader_ms: 0, leap_ms: 0, leap_support: 0 };

    /// The block's time, as the standard library has it.
    pub fn system_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.unix_ms.min(LATEST_TIME_MS))
    }

    /// The time of a block in `slot` on `parent`, whose leader's clock reads `clock_ms`.
    pub(crate) fn after(parent: &Header, slot: Slot, clock_ms: UnixMs, parameters: &Parameters) -> Self {
        let leader_ms = clock_ms.min(LATEST_TIME_MS);
        let earliest = parent.time.unix_ms.max(parameters.start_ms);
        let latest = earliest.saturating_add(TIME_STEP_SLOTS * u64::from(parameters.slot_ms));
        let mut time = Self { unix_ms: leader_ms.clamp(earliest, latest), leader_ms, ..parent.time };
        // A leader has one say, in its first block.
        if let Some(skipped) = Window::of(slot).0.checked_sub(Window::of(parent.slot).0 + 1) {
            time.count_window(skipped);
        }
        if time.leap_ms <= time.unix_ms {
            (time.leap_ms, time.leap_support) = (0, 0);
        }
        time
    }

    /// Skipped windows count against a leap. Otherwise liars could make a run of their own by having the others skipped.
    fn count_window(&mut self, skipped: u64) {
        let support = u64::from(self.leap_support).saturating_sub(skipped) as u8;
        self.leap_support = match self.leader_ms >= self.leap_ms {
            true if support > 0 => support.saturating_add(1),
            _ => support.saturating_sub(1),
        };
        if self.leap_support == 0 {
            (self.leap_ms, self.leap_support) = (self.leader_ms, 1);
        } else if self.leap_support >= LEAP_SUPPORT {
            self.unix_ms = self.unix_ms.max(self.leap_ms);
        }
    }
}
