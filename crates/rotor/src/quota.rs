//! How many segments each source may be asked for at a time, by its own word.
//!
//! A request that is refused costs both sides a datagram. So a source that says that it is busy is asked for half as much,
//! after a rest that is the longer the less it gives, and one that delivers is asked for more.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;

/// Two thirds of a full block.
const MOST: usize = 64;

/// The rest of a source whose quota has become one segment.
const LONGEST_REST: Duration = Duration::from_millis(240);

#[derive(Debug, Clone, Copy)]
struct Quota {
    segments: usize,
    rests_until: Time,
}

impl Default for Quota {
    fn default() -> Self {
        Self { segments: MOST, rests_until: Time::ZERO }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Quotas(BTreeMap<ValidatorId, Quota>);

impl Quotas {
    pub(crate) fn of(&self, now: Time, source: ValidatorId) -> usize {
        let Quota { segments, rests_until } = self.0.get(&source).copied().unwrap_or_default();
        if now < rests_until { 0 } else { segments }
    }

    pub(crate) fn on_delivered(&mut self, source: ValidatorId) {
        let quota = self.0.entry(source).or_default();
        quota.segments = MOST.min(quota.segments + 1);
    }

    /// The refusals of requests that left together count as one.
    pub(crate) fn on_refused(&mut self, now: Time, source: ValidatorId) {
        let quota = self.0.entry(source).or_default();
        if now >= quota.rests_until {
            quota.segments = quota.segments.div_ceil(2);
            quota.rests_until = now + LONGEST_REST / quota.segments as u32;
        }
    }
}
