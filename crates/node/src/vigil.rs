//! Notices that the whole node has not been running, as under SIGSTOP or in a machine that was suspended.
//!
//! What waits in its sockets then is as old as the pause, and looks like a chain that moves. Newer word takes a moment.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Someone must look at least this often.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter one leaves it near the tip.
const LONG_PAUSE: Duration = Duration::from_secs(10);
/// By then it has heard how far the chain has come, or else reports a stall.
const WAKING: Duration = Duration::from_millis(2_500);

/// A clock that nobody can set. Unlike `Instant`, it goes on while the machine is suspended.
pub(crate) fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let now = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let now = clock_gettime(ClockId::Monotonic);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

pub(crate) struct Vigil(Mutex<Looks>);

struct Looks {
    last: Duration,
    awake_from: Duration,
}

impl Vigil {
    pub(crate) fn new(uptime: Duration) -> Self {
        Self(Looks { last: uptime, awake_from: uptime }.into())
    }

    /// Whether a long pause has only just ended. Whoever asks first finds that out, so no answer can slip past.
    pub(crate) fn is_waking(&self, uptime: Duration) -> bool {
        let mut looks = self.0.lock();
        if uptime > looks.last + LONG_PAUSE {
            looks.awake_from = uptime + WAKING;
        }
        looks.last = looks.last.max(uptime);
        looks.last < looks.awake_from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_moments_after_a_long_pause_are_in_doubt() {
        let vigil = Vigil::new(Duration::ZERO);
        let doubts = [0, 1, 9, 200, 201, 202, 203].map(|at| vigil.is_waking(Duration::from_secs(at)));
        assert_eq!(doubts, [false, false, false, true, true, true, false]);
    }
}
