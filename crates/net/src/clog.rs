//! Finds out that the socket's send buffer stays crowded.
//!
//! All peers share it, and the kernel does not say whose datagrams it holds. But a probe waits behind those of its own peer. So
//! while the buffer is clogged all are probed, and those that answer late get only its first half.
//! See journal/bugs/bug-432-slow-path-fills-the-socket.md.

use std::time::Duration;

/// A leader's burst is over sooner, and must not cost a probe to every peer.
const ONSET: Duration = Duration::from_secs(1);
/// A slow peer keeps the buffer near its half, so room for a moment does not end a clog.
const RELIEF: Duration = Duration::from_secs(10);

/// How soon a crowded buffer is looked at again, or two bursts could pass for one.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Clog {
    crowded_since: Option<Duration>,
    lasts_until: Duration,
}

impl Clog {
    /// Takes a look at the buffer, and says whether it is clogged.
    pub(crate) fn observe(&mut self, now: Duration, is_crowded: bool) -> bool {
        self.crowded_since = is_crowded.then(|| self.crowded_since.unwrap_or(now));
        if self.crowded_since.is_some_and(|since| now >= since + ONSET || now < self.lasts_until) {
            self.lasts_until = now + RELIEF;
        }
        now < self.lasts_until
    }
}

#[test]
fn bursts_are_no_clog_and_a_moment_of_room_ends_none() {
    let mut clog = Clog::default();
    let looks =
        [(0, true), (900, true), (950, false), (1_000, true), (2_000, true), (2_100, false), (12_000, false)];
    let verdicts = looks.map(|(ms, is_crowded)| clog.observe(Duration::from_millis(ms), is_crowded));
    assert_eq!(verdicts, [false, false, false, false, true, true, false]);
}
