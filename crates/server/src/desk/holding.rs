//! What one connection holds of the [seats](super::seats), and the passes that it has earned.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// One pays for the seat that the transfer took, and the other lets a merchant's flow grow.
pub(super) const PASSES_PER_TRANSFER: usize = 2;
/// More than a connection has unchecked, and so yet to earn anything.
const MAX_PASSES: usize = 2048;

/// While seats are short, this is how long a connection may leave an answer unread.
pub(super) const READING_PATIENCE: Duration = Duration::from_secs(1);

/// One connection's part in the seats.
#[derive(Default)]
pub(super) struct Holding {
    pub(super) counts: Mutex<Counts>,
    /// It has left a seat, or earned a pass.
    pub(super) changed: Notify,
}

#[derive(Default)]
pub(super) struct Counts {
    pub(super) own: usize,
    pub(super) borrowed: usize,
    pub(super) passes: usize,
    /// How many of its answers are unread, and about when the oldest was given. They are read in order.
    pub(super) unread: Option<(usize, Instant)>,
}

impl Holding {
    /// One of its transfers was fit to be admitted.
    pub(super) fn earn(&self) {
        let mut counts = self.counts.lock();
        counts.passes = (counts.passes + PASSES_PER_TRANSFER).min(MAX_PASSES);
        self.changed.notify_one();
    }

    /// Whether it keeps shared seats from others by not reading its answers.
    pub(super) fn is_hoarding(&self, now: Instant) -> bool {
        let counts = self.counts.lock();
        counts.borrowed > 0 && counts.unread.is_some_and(|(_, since)| now >= since + READING_PATIENCE)
    }
}
