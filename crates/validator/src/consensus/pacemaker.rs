//! When to give up on a slot (white paper Definition 17 and section 3.4).
//!
//! Each deadline counts from something that we saw of the chain or did ourselves, and nothing that a leader sends puts
//! one off. `docs/flow.md` has the longest way from there to a certificate.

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
    /// The first slot that has no certificate, and since when. It is ahead of ours if the chain has gone on without us.
    head: (Slot, Time),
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
            head: (0, zero),
        }
    }

    /// Says which slot we are waiting to vote in, and which the chain is waiting for.
    pub(super) fn wait_for(&mut self, now: Time, slot: Slot, head: Slot) {
        if head != self.head.0 {
            self.head = (head, now);
        }
        if Window::of(slot) != Window::of(self.slot) {
            self.window_since = now;
        }
        if slot != self.slot {
            (self.slot, self.slot_since) = (slot, now);
        }
    }

    /// Begins the wait afresh.
    pub(super) fn restart(&mut self, now: Time) {
        (self.slot_since, self.window_since, self.head.1) = (now, now, now);
    }

    /// Whether that slot has timed out. `latest_slice` is when its highest slice began, and whether that is the last.
    pub(super) fn has_expired(&self, now: Time, latest_slice: Option<(Time, bool)>) -> bool {
        let Timing { slot: block_time, late, quiet, .. } = self.timing;
        let has_passed =
            |since: Time, wait: Duration| now >= since + wait.mul_f64(self.stretch) + self.spread;
        let blocks = (self.slot - Window::of(self.slot).first() + 1) as u32;
        // A leader cannot bank time by rushing, nor by keeping an earlier block from us until the last moment.
        let began = if self.head.0 >= self.slot { self.slot_since.min(self.head.1) } else { self.slot_since };
        let due = (self.window_since + block_time * blocks).min(began + block_time);
        // One that has stopped is given up on sooner.
        let has_gone_quiet = match latest_slice {
            Some((_, true)) => false,
            _ => has_passed(latest_slice.map_or(Time::ZERO, |(at, _)| at).max(self.slot_since), quiet),
        };
        has_passed(due, late) || has_gone_quiet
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

    /// When we give up on slot 2, whose leader starts a slice every 30 ms. Slot 1 is certified at 0.
    fn gives_up_at_ms(voted_at_ms: u64) -> u64 {
        let mut pacemaker = Pacemaker::new(Timing::new(Duration::from_millis(400)), Duration::ZERO);
        let has_expired = |&ms: &u64| {
            let now = Time::from_millis(ms);
            pacemaker.wait_for(now, if ms < voted_at_ms { 1 } else { 2 }, 2);
            pacemaker.has_expired(now, Some((Time::from_millis(ms / 30 * 30), false)))
        };
        (0..).find(has_expired).unwrap()
    }

    #[test]
    fn neither_slices_nor_a_late_parent_put_the_deadline_off() {
        assert_eq!([0, 800].map(gives_up_at_ms), [880, 880]);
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
