//! What the hosts' wall clocks read. The healing sets none of them right, for no promise but the time's own may need that.

use tidewater_chain::{UnixMs, ValidatorId};

use super::{HostId, MS, Micros};

/// The true time when a run begins.
pub(super) const LAUNCH_MS: UnixMs = 1_800_000_000_000;

pub(super) const DAY_MS: i64 = 86_400_000;

/// From `at` on, the clock of `host` is so far ahead of the truth.
#[derive(Debug, Clone, Copy)]
pub(super) struct Jump {
    pub(super) at: Micros,
    pub(super) host: HostId,
    pub(super) ahead_ms: i64,
}

#[derive(Debug, Clone, Default)]
pub(super) struct WallClocks {
    /// How long before the run the genesis has its start. With [`LAUNCH_MS`] it has none.
    pub(super) late_launch_ms: i64,
    /// In order of time.
    pub(super) jumps: Vec<Jump>,
}

impl WallClocks {
    pub(super) fn read(&self, host: HostId, now: Micros) -> UnixMs {
        let latest = self.jumps.iter().rfind(|jump| jump.host == host && jump.at <= now);
        true_time(now).saturating_add_signed(latest.map_or(0, |jump| jump.ahead_ms))
    }

    pub(super) fn is_always_right(&self, id: ValidatorId) -> bool {
        self.jumps.iter().all(|jump| jump.host != usize::from(id))
    }
}

pub(super) fn true_time(now: Micros) -> UnixMs {
    LAUNCH_MS + now / MS
}
