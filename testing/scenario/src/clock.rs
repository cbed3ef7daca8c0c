//! Wall-clock time, which is all that several processes and hosts have in common.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Microseconds, since the Unix epoch or between two times.
pub type Micros = u64;

/// A millisecond.
pub const MS: Micros = 1000;

/// A second.
pub const SECOND: Micros = 1_000_000;

/// The time now.
pub fn now_us() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

/// That many seconds.
pub fn from_seconds(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

/// That span in milliseconds.
pub fn to_ms(span: Micros) -> f64 {
    span as f64 / MS as f64
}

/// That span in seconds.
pub fn to_seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

/// How long it is until `time`.
pub fn until(time: Micros) -> Duration {
    Duration::from_micros(time.saturating_sub(now_us()))
}
