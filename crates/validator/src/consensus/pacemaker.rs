//! When to give up on a slot (white paper Definition 17 and section 3.4).
//!
//! The paper sets all of a window's timeouts when its parent is ready. We keep that limit and add two shorter ones,
//! which the safety argument does not mind: a block must follow the one before it within a slot and Δ_timeout, so that
//! a leader cannot bank time by rushing; and a leader must keep starting slices.

use std::time::Duration;

use tidewater_chain::{Slot, Window};

use crate::Time;
use crate::policy::Timing;
use crate::policy::consensus::{MAX_STRETCH, TIMEOUT_GROWTH};

#[derive(Debug)]
pub(super) struct Pacemaker {
    timing: Timing,
    /// Ours alone, so that validators do not all time out at once.
    spread: Duration,
    stretch: f64,
    /// Whether the network was healthy when last probed.
    was_healthy: bool,
    /// The slot that we are waiting to vote in, since when, and since when we have been in its window.
    slot: Slot,
    slot_since: Time,
    window_since: Time,
}

impl Pacemaker {
    pub(super) fn new(timing: Timing, spread: Duration) -> Self {
        let zero = Time::ZERO;
        Self {
            timing,
            spread,
            stretch: 1.0,
            was_healthy: false,
            slot: 0,
            slot_since: zero,
            window_since: zero,
        }
    }

    /// Says which slot we are waiting to vote in.
    pub(super) fn wait_for(&mut self, now: Time, slot: Slot) {
        if Window::of(slot) != Window::of(self.slot) {
            self.window_since = now;
        }
        if slot != self.slot {
            (self.slot, self.slot_since) = (slot, now);
        }
    }

    /// Begins the wait afresh.
    pub(super) fn restart(&mut self, now: Time) {
        (self.slot_since, self.window_since) = (now, now);
    }

    /// Since when we have been waiting to vote in `window`, if we are.
    pub(super) fn waiting_since(&self, window: Window) -> Option<Time> {
        (Window::of(self.slot) == window).then_some(self.window_since)
    }

    /// Whether that slot has timed out. `latest_slice` is when its highest slice began, and whether that is the last.
    /// A closed block that we are still `checking` is late through our fault, and gets a little longer.
    pub(super) fn has_expired(&self, now: Time, latest_slice: Option<(Time, bool)>, checking: bool) -> bool {
        let Timing { slot: block_time, late, quiet, patience, .. } = self.timing;
        let allow = |wait: Duration| wait.mul_f64(self.stretch) + self.spread;
        let blocks = (self.slot - Window::of(self.slot).first() + 1) as u32;
        let due = (self.window_since + block_time * blocks).min(self.slot_since + block_time);
        let gone_quiet = match latest_slice {
            Some((_, true)) if checking => return now >= due + allow(late + patience),
            Some((_, true)) => false,
            Some((at, false)) => now >= at.max(self.slot_since) + allow(quiet),
            None => now >= self.slot_since + allow(quiet),
        };
        gone_quiet || now >= due + allow(late)
    }

    /// Whether nothing has become final for so long that timeouts grow.
    pub(super) fn is_in_standstill(&self, since_final: Duration) -> bool {
        since_final >= self.timing.timeouts_grow_after
    }

    /// A network that has just healed explains the standstill, however long that has been.
    pub(super) fn on_probe(&mut self, since_final: Duration, healthy: bool) {
        let has_healed = !std::mem::replace(&mut self.was_healthy, healthy);
        if healthy && (has_healed || since_final < self.timing.last_resort) {
            self.stretch = 1.0;
        }
    }

    pub(super) fn on_timeout(&mut self, since_final: Duration) {
        if self.is_in_standstill(since_final) {
            self.stretch = (self.stretch * TIMEOUT_GROWTH).min(MAX_STRETCH);
        }
    }

    pub(super) fn on_finalized(&mut self) {
        self.stretch = 1.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stretch after a timeout in each of these seconds of a standstill.
    fn stretch_after(seconds: std::ops::Range<u64>, is_healthy: impl Fn(u64) -> bool) -> f64 {
        let mut pacemaker = Pacemaker::new(Timing::new(Duration::from_millis(400)), Duration::ZERO);
        for second in seconds {
            pacemaker.on_timeout(Duration::from_secs(second));
            pacemaker.on_probe(Duration::from_secs(second), is_healthy(second));
        }
        pacemaker.stretch
    }

    #[test]
    fn timeouts_grow_while_pings_are_slow_and_go_back_when_they_are_not() {
        assert!(stretch_after(0..30, |_| false) > 2.0);
        assert_eq!(stretch_after(0..30, |second| second == 29), 1.0);
        assert_eq!(stretch_after(0..700, |second| second == 699), 1.0);
    }

    #[test]
    fn with_prompt_pings_timeouts_grow_only_as_a_last_resort() {
        assert_eq!(stretch_after(0..600, |_| true), 1.0);
        assert!(stretch_after(0..620, |_| true) > 2.0);
    }
}
