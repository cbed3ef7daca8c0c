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

    pub(crate) fn ago(age: Duration) -> Option<Self> {
        Some(Self(Instant::now().checked_sub(age)?, SystemTime::now().checked_sub(age)?))
    }

    /// The monotonic clock stands still in a suspend, and the other can be set back, so the longer counts.
    pub fn elapsed(&self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}
