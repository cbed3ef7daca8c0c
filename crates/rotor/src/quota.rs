//! How many segments each source may be asked for at a time, and all of them together.
//!
//! A request that is refused costs both sides a datagram. So a source that says that it is busy is asked for half as much,
//! after a rest that is the longer the less it gives, and one that delivers is asked for more.
//!
//! No source knows when it is our own line that is full. Then segments come late or in part, and are asked for again, until
//! none comes whole. So each that stalls makes us ask for fewer in all, if it is of a small block.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;

/// Two thirds of a full block.
const MOST: usize = 64;

/// Segments of 41 KB under way, from all peers. 50 MB/s across 200 ms takes 250, and 5 Mbit/s brings the least in time.
const MOST_OF_ALL: usize = 480;
const LEAST_OF_ALL: usize = 3;

/// A segment that stalls undoes so many that came. Liars get a fifth of the requests, which is too few to hold us down.
const STALL_COST: usize = 3;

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
pub(crate) struct Quotas {
    sources: BTreeMap<ValidatorId, Quota>,
    /// By how many we stay under [`MOST_OF_ALL`].
    restraint: usize,
}

impl Quotas {
    pub(crate) fn of_all(&self, is_restrained: bool) -> usize {
        MOST_OF_ALL - if is_restrained { self.restraint } else { 0 }
    }

    pub(crate) fn on_stalled(&mut self, segments: usize) {
        self.restraint = (self.restraint + segments * STALL_COST).min(MOST_OF_ALL - LEAST_OF_ALL);
    }

    pub(crate) fn of(&self, now: Time, source: ValidatorId) -> usize {
        let Quota { segments, rests_until } = self.sources.get(&source).copied().unwrap_or_default();
        if now < rests_until { 0 } else { segments }
    }

    pub(crate) fn on_delivered(&mut self, source: ValidatorId) {
        let quota = self.sources.entry(source).or_default();
        quota.segments = MOST.min(quota.segments + 1);
        self.restraint = self.restraint.saturating_sub(1);
    }

    /// The refusals of requests that left together count as one.
    pub(crate) fn on_refused(&mut self, now: Time, source: ValidatorId) {
        let quota = self.sources.entry(source).or_default();
        if now >= quota.rests_until {
            quota.segments = quota.segments.div_ceil(2);
            quota.rests_until = now + LONGEST_REST / quota.segments as u32;
        }
    }
}
