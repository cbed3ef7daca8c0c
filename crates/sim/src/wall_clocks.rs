//! What the hosts' wall clocks read. The healing sets none of them right, for no promise but the time's own may need that.

use rand::Rng;
use tidewater_chain::{UnixMs, ValidatorId};

use super::faults::HostId;
use super::plan::{Plan, pick};
use super::{MS, Micros};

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
    /// How long before the run the genesis has its start.
    pub(super) late_launch_ms: u64,
    /// In order of time.
    pub(super) jumps: Vec<Jump>,
}

impl WallClocks {
    /// In half the seeds, a few of the clocks or all are wrong, and jump.
    pub(super) fn draw(plan: &Plan, rng: &mut impl Rng) -> Self {
        let errors = [300, 5_000, DAY_MS, 365 * DAY_MS, i64::MAX];
        let (wrong_percent, mut jumps) = (pick(rng, &[0, 0, 0, 15, 50, 100]), Vec::new());
        for host in 0..plan.hosts().len() {
            let count = if rng.random_ratio(wrong_percent, 100) { rng.random_range(1..=4) } else { 0 };
            for jump in 0..count {
                let at = if jump == 0 { 0 } else { rng.random_range(0..2 * plan.heal_at) };
                jumps.push(Jump { at, host, ahead_ms: pick(rng, &errors) * pick(rng, &[-1, 1]) });
            }
        }
        jumps.sort_by_key(|jump| jump.at);
        Self { late_launch_ms: pick(rng, &[0, 0, 3_000, DAY_MS as u64]), jumps }
    }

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
