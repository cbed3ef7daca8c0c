//! The time that the chain has lost, and has yet to make up for. A backlog no deeper than that is no overload: it drains by itself.

use std::time::Duration;

use crate::Time;
use crate::policy::forwarder::{ARREARS, MADE_UP_PER_BLOCK, THROUGHPUT_BLOCKS};

#[derive(Debug, Default)]
pub(super) struct Arrears {
    slots: f64,
    counted_until: Option<Time>,
    /// How many transfers blocks have lately held.
    mean_block: f64,
}

impl Arrears {
    /// The longest wait that lost time explains, if any has been lost. Not all forwarders' backlogs drain alike.
    pub(super) fn explained_wait(&self, slot: Duration) -> Option<Duration> {
        (self.slots > ARREARS.start).then(|| slot.mul_f64(2.0 * (self.slots + ARREARS.start)))
    }

    pub(super) fn on_tick(&mut self, now: Time, slot: Duration) {
        let elapsed = now.saturating_since(self.counted_until.replace(now).unwrap_or(now));
        self.slots = (self.slots + elapsed.div_duration_f64(slot)).min(ARREARS.end);
    }

    pub(super) fn forget(&mut self) {
        self.slots = 0.0;
    }

    /// A block under half the usual size, as of a leader that gives way or censors, makes up for only a part of its slot.
    pub(super) fn on_final(&mut self, transfers: u32) {
        let transfers = f64::from(transfers);
        let part = if 2.0 * transfers < self.mean_block { 2.0 * transfers / self.mean_block } else { 1.0 };
        self.slots = (self.slots - part * MADE_UP_PER_BLOCK).max(0.0);
        self.mean_block += (transfers - self.mean_block) / THROUGHPUT_BLOCKS as f64;
    }
}
