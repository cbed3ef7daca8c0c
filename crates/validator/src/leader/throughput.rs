//! Measures how fast a leader gets through a backlog, which is less than the block limit when its processor is short.
//!
//! Forwarders pace themselves by the wait that it reports. If that were too short, they would keep sending, and take what
//! it has yet to reach for lost.

use std::time::Duration;

use crate::Time;

/// Each measurement begins as if one part in so many of a slot had passed at the block limit, so a hiccup counts for little.
const PRIOR_ONE_IN: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Throughput {
    /// When the leader last kept up, and how many transfers it had tried by then. The second is the latest such reading.
    kept_up: (Time, usize),
    latest: (Time, usize),
}

impl Throughput {
    /// The leader `is_behind` while its block has room, and a backlog waits all the same.
    pub(super) fn observe(&mut self, now: Time, tried: usize, is_behind: bool) {
        self.latest = (now, tried);
        if !is_behind {
            self.kept_up = self.latest;
        }
    }

    /// How long so many `transfers` will take.
    pub(super) fn time_for(&self, transfers: usize, slot: Duration, block_limit: usize) -> Duration {
        let at_limit = slot * transfers as u32 / block_limit as u32;
        let elapsed = self.latest.0.saturating_since(self.kept_up.0) * PRIOR_ONE_IN + slot;
        let tried = (self.latest.1 - self.kept_up.1) * PRIOR_ONE_IN as usize + block_limit;
        at_limit.max(elapsed * transfers as u32 / tried as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_is_behind_reports_its_own_speed_until_it_keeps_up_again() {
        let mut throughput = Throughput::default();
        let mut wait_ms = |at_ms, tried, is_behind| {
            throughput.observe(Time::from_millis(at_ms), tried, is_behind);
            throughput.time_for(10_000, Duration::from_millis(400), 40_000).as_millis()
        };
        assert_eq!(wait_ms(1_000, 0, false), 100);
        assert_eq!(wait_ms(1_010, 5_000, true), 100, "no block takes more than its limit");
        assert_eq!(wait_ms(1_700, 10_000, true), 400);
        assert_eq!(wait_ms(1_800, 12_000, false), 100);
    }
}
