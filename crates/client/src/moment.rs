//! A point in time, for waits that must run on while the machine is suspended.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// A reading of both the monotonic clock and the wall clock.
#[derive(Debug, Clone, Copy)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    /// The present.
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// The monotonic clock stands still in a suspend, and the other can be set back, so the longer counts.
    pub fn elapsed(&self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}
