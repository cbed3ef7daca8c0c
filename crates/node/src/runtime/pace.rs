//! Spreads a long job over time.
//!
//! All validators hash a snapshot after the same block. A low priority does not keep that from their votes: it binds neither the
//! caches, nor a core's other hardware thread, nor the other guests of a shared machine.

use std::time::{Duration, Instant};

/// It works this long at a time, and then rests so many times as long.
const BURST: Duration = Duration::from_millis(2);
const REST_PER_WORK: u32 = 7;

/// The rests end after this share of the time between snapshots, so that a slow machine is late by no more than that.
const SHARE_OF_INTERVAL: u32 = 6;

pub(super) struct Pace {
    rests_until: Instant,
    working_since: Instant,
}

impl Pace {
    /// For a job that begins `now`, and comes again after this `interval`.
    pub(super) fn new(now: Instant, interval: Duration) -> Self {
        Self { rests_until: now + interval / SHARE_OF_INTERVAL, working_since: now }
    }

    /// How long to rest `now`, if at all. A thread that was held up does not rest the longer for it.
    fn due(&self, now: Instant) -> Option<Duration> {
        let left = self.rests_until.checked_duration_since(now)?;
        (now >= self.working_since + BURST).then(|| left.min(BURST * REST_PER_WORK))
    }

    /// To be called often.
    pub(super) fn rest(&mut self) {
        if let Some(rest) = self.due(Instant::now()) {
            std::thread::sleep(rest);
            self.working_since = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_job_never_rests_and_a_long_one_only_until_its_share_of_the_interval_is_over() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let rests = [1, 2, 500, 995, 1001].map(|at| Pace::new(start, ms(6000)).due(start + ms(at)));
        assert_eq!(rests, [None, Some(ms(14)), Some(ms(14)), Some(ms(5)), None]);
    }
}
