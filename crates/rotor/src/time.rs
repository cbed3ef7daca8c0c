//! An instant on a validator's clock.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// An instant on the validator's own clock, which starts at [`Time::ZERO`] and never goes back.
///
/// The caller brings it, so a simulator can make one up, as it could not a [`std::time::Instant`]. Two instants are a
/// [`Duration`] apart, and have no sum:
///
/// ```compile_fail,E0308
/// let _ = tidewater_rotor::Time::ZERO + tidewater_rotor::Time::ZERO;
/// ```
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(Duration);

impl Time {
    /// When the clock started.
    pub const ZERO: Self = Self(Duration::ZERO);
    /// Never.
    pub const MAX: Self = Self(Duration::MAX);

    /// When the clock reads `secs` seconds.
    pub const fn from_secs(secs: u64) -> Self {
        Self(Duration::from_secs(secs))
    }

    /// When the clock reads `millis` milliseconds.
    pub const fn from_millis(millis: u64) -> Self {
        Self(Duration::from_millis(millis))
    }

    /// When the clock reads `micros` microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(Duration::from_micros(micros))
    }

    /// When the clock reads `nanos` nanoseconds.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(Duration::from_nanos(nanos))
    }

    /// What the clock reads.
    pub const fn since_start(self) -> Duration {
        self.0
    }

    /// How long after `earlier` this is, or zero if it is not after it.
    pub const fn saturating_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }

    /// The instant `span` before this one, or [`Time::ZERO`] if the clock had not started then.
    pub const fn saturating_sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl AddAssign<Duration> for Time {
    #[inline]
    fn add_assign(&mut self, span: Duration) {
        self.0 += span;
    }
}

/// Panics if `earlier` is not: use [`Time::saturating_since`] where it may be later.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

/// Panics if the clock had not started then: use [`Time::saturating_sub`] where that may be.
impl Sub<Duration> for Time {
    type Output = Self;

    #[inline]
    fn sub(self, span: Duration) -> Self {
        Self(self.0 - span)
    }
}
