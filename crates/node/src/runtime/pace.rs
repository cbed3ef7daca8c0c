//! Spreads a long job over time.
//!
//! All validators hash a snapshot after the same block. A low priority does not keep that from their votes: it binds neither the
//! caches, nor a core's other hardware thread, nor the other guests of a shared machine.

use std::time::{Duration, Instant};

/// It works this long at a time, and then rests at most so many times as long.
const BURST: Duration = Duration::from_millis(2);
const REST_PER_WORK: u32 = 7;

/// It rests only while it is on course to end within this share of the time between snapshots. So a job that is too long for those
/// rests gets shorter ones throughout, and no burst at its end.
const SHARE_OF_INTERVAL: u32 = 3;

pub(super) struct Pace {
    began: Instant,
    allowed: Duration,
    working_since: Instant,
}

impl Pace {
    /// For a job that begins `now`, and comes again after this `interval`.
    pub(super) fn new(now: Instant, interval: Duration) -> Self {
        Self { began: now, allowed: interval / SHARE_OF_INTERVAL, working_since: now }
    }

    /// How long to rest `now`, if at all, when that share is `done`. A thread that was held up does not rest the longer for it.
    fn due(&self, now: Instant, done: f32) -> Option<Duration> {
        let ahead = (self.began + self.allowed.mul_f64(done.into())).checked_duration_since(now)?;
        (now >= self.working_since + BURST).then(|| ahead.min(BURST * REST_PER_WORK))
    }

    /// To be called often, with the share that is `done`.
    pub(super) fn rest(&mut self, done: f32) {
        if let Some(rest) = self.due(Instant::now(), done) {
            std::thread::sleep(rest);
            self.working_since = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// When a job of so many steps ends, and the most work that it does in any one second, both in milliseconds.
    fn course(steps: u32) -> (u128, u128) {
        let mut now = Instant::now();
        let (mut pace, mut work) = (Pace::new(now, Duration::from_secs(51)), [Duration::ZERO; 60]);
        for step in 0..steps {
            if let Some(rest) = pace.due(now, step as f32 / steps as f32) {
                (now, pace.working_since) = (now + rest, now + rest);
            }
            work[(now - pace.began).as_secs() as usize] += STEP;
            now += STEP;
        }
        ((now - pace.began).as_millis(), work.iter().max().unwrap().as_millis())
    }

    #[test]
    fn a_short_job_never_rests_and_a_long_one_is_spread_evenly_over_its_share_of_the_interval() {
        assert_eq!(course(19), (1, 1));
        assert!(matches!(course(10_000), (7_900..=8_000, 120..=130)), "{:?}", course(10_000));
        assert!(matches!(course(51_000), (16_900..=17_010, 295..=305)), "{:?}", course(51_000));
        assert_eq!(course(300_000), (30_000, 1_000));
    }
}
