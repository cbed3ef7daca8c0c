//! Notices that the whole node has not been running, as under SIGSTOP or in a machine that was suspended.
//!
//! What waits in its sockets then is as old as the pause, and looks like a chain that moves. Only a read barrier ends the doubt.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Someone must look at least this often.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter one leaves it near the tip.
const LONG_PAUSE: Duration = Duration::from_secs(10);

/// A clock that nobody can set. Unlike `Instant`, it goes on while the machine is suspended.
pub fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let now = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let now = clock_gettime(ClockId::Monotonic);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

pub(crate) struct Vigil(Mutex<Looks>);

struct Looks {
    last: Duration,
    woke_at: Option<Duration>,
}

impl Vigil {
    pub(crate) fn new(uptime: Duration) -> Self {
        Self(Looks { last: uptime, woke_at: None }.into())
    }

    /// When the last long pause ended, if the node is still in doubt. Whoever asks first finds that out, so no answer can slip past.
    pub(crate) fn woke_at(&self, uptime: Duration) -> Option<Duration> {
        let mut looks = self.0.lock();
        if uptime > looks.last + LONG_PAUSE {
            looks.woke_at = Some(uptime);
        }
        looks.last = looks.last.max(uptime);
        looks.woke_at
    }

    /// The node has passed a barrier that it asked for after it `woke_at` this time.
    pub(crate) fn on_current(&self, woke_at: Duration) {
        self.0.lock().woke_at.take_if(|latest| *latest == woke_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_pause_leaves_doubt_until_a_barrier_that_was_asked_for_after_it() {
        let vigil = Vigil::new(Duration::ZERO);
        let look = |at| vigil.woke_at(Duration::from_secs(at)).map(|it| it.as_secs());
        assert_eq!([0, 9, 200, 209, 300].map(look), [None, None, Some(200), Some(200), Some(300)]);
        vigil.on_current(Duration::from_secs(200));
        assert_eq!(look(301), Some(300));
        vigil.on_current(Duration::from_secs(300));
        assert_eq!(look(301), None);
    }
}
