//! How many datagrams one request asks for.
//!
//! They leave their source together. A queue that cannot hold them drops the last, or all if the kernel has queued them as one
//! packet, and does so again however seldom we ask. Only a smaller request gets through.

use std::time::Duration;

use crate::Time;

/// A request has a bit for each datagram.
const MOST: usize = u32::BITS as usize;

/// The burst is halved when answers have only been cut short for so long. A few liars or a passing loss take less.
const PATIENCE: Duration = Duration::from_secs(1);

/// It is doubled after so many deliveries, for the queue may only have been full. Each further try waits for twice as many.
const FIRST_TRY: usize = 16;

/// The size of one download's requests.
#[derive(Debug)]
pub struct Burst {
    datagrams: usize,
    /// Since when no answer has been of use: the first that was cut short, or the last halving.
    failing_since: Option<Time>,
    /// The deliveries while it has been reduced.
    delivered: usize,
}

impl Default for Burst {
    fn default() -> Self {
        Self { datagrams: MOST, failing_since: None, delivered: 0 }
    }
}

impl Burst {
    pub(crate) fn is_reduced(&self) -> bool {
        self.datagrams < MOST
    }

    /// The lowest bits of `missing`, as many as may be asked for.
    pub fn first_of(&self, missing: u32) -> u32 {
        (0..MOST).map(|place| 1 << place).filter(|bit| missing & bit != 0).take(self.datagrams).sum()
    }

    /// An answer has been given up.
    pub fn on_cut_short(&mut self, now: Time) {
        if now >= *self.failing_since.get_or_insert(now) + PATIENCE {
            (self.datagrams, self.failing_since) = (self.datagrams.div_ceil(2), Some(now));
        }
    }

    /// An answer has brought the download nearer its end.
    pub fn on_answered(&mut self) {
        self.failing_since = None;
    }

    /// A whole segment has come, or a whole answer that can be checked by itself.
    pub fn on_delivered(&mut self) {
        self.on_answered();
        if self.is_reduced() {
            self.delivered += 1;
            if self.delivered >= FIRST_TRY && self.delivered.is_power_of_two() {
                self.datagrams *= 2;
            }
        }
    }
}
