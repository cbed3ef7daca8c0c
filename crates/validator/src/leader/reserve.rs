//! The reserve: room to clear a backlog beyond 60,000 transfers a second, which a leader uses only while the chain keeps up.
//!
//! With a block limit of up to a third above the default, it is that excess. With the default, it is time: after a gap, full
//! blocks close early. Where machines have no room, either would only make their leaders fail, and each failure adds to the
//! backlog. See `journal/room-to-drain.md`.

use tidewater_chain::{DEFAULT_BLOCK_LIMIT, DEFAULT_SLOT_MS, Rules, SLOTS_PER_WINDOW};

use crate::Time;
use crate::context::Context;
use crate::view::View;

/// A leader whose core thread waits for a core so much of the time cannot send faster.
const STRAINED_PERCENT: f64 = 30.0;

/// Slices are paced so that a full block saves a fifth of its slot at most. So a gap takes so many times its length to make up.
const MAKING_UP: u32 = 5;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    closed_until: Time,
    /// Until then the chain has lost time to make up.
    in_arrears_until: Time,
}

impl Reserve {
    /// Closes it for a slot while a block's certificate is late, or we are short of time. So a liar's late block takes it from
    /// no more than the next leader's first two blocks. To be called on every tick.
    pub(super) fn tick(&mut self, cx: &Context, view: View) {
        let closed_at = view.blocks.receiver.closed_at(cx, view.peers, view.consensus.first_uncertified());
        self.observe(cx, closed_at);
        let lost = view.consensus.progress().since_final(cx.now).saturating_sub(cx.timing.slot);
        if lost > cx.timing.behind {
            let owed = lost.min(cx.timing.slot * SLOTS_PER_WINDOW as u32) * MAKING_UP;
            self.in_arrears_until = self.in_arrears_until.max(cx.now + owed);
        }
    }

    /// The block that the chain is waiting for was `closed_at` that time.
    fn observe(&mut self, cx: &Context, closed_at: Option<Time>) {
        let is_late = closed_at.is_some_and(|at| cx.now > at + cx.timing.late + cx.timing.tick);
        if is_late || cx.unread >= cx.timing.jitter || cx.starvation.percent >= STRAINED_PERCENT {
            self.closed_until = cx.now + cx.timing.slot;
        }
    }

    fn is_open(&self, cx: &Context) -> bool {
        cx.now >= self.closed_until || !cx.tuning.guards_reserve
    }

    /// How much of `limit` we may use now.
    pub(super) fn allow(&self, cx: &Context, limit: usize) -> usize {
        if self.is_open(cx) { limit } else { without_reserve(cx.rules(), limit) }
    }

    /// Whether a block that has reached this `limit` beside a backlog may close before its slot is over.
    pub(super) fn makes_up_time(&self, cx: &Context, limit: usize) -> bool {
        let is_usual = limit == cx.block_limit() && limit == usual_limit(cx.rules());
        is_usual && cx.now < self.in_arrears_until && self.is_open(cx)
    }
}

/// The default limit, for this length of slot.
fn usual_limit(rules: &Rules) -> usize {
    DEFAULT_BLOCK_LIMIT * rules.slot_ms as usize / DEFAULT_SLOT_MS as usize
}

/// What is left of `limit` without the reserve. That is all of it on a chain whose limit is over a third above the default, for
/// that was chosen for its load.
pub(super) fn without_reserve(rules: &Rules, limit: usize) -> usize {
    let usual = usual_limit(rules);
    if rules.block_limit() <= usual + usual / 3 { limit.min(usual) } else { limit }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::{Bench, view};

    #[test]
    fn only_a_limit_between_60_000_and_80_000_a_second_holds_a_reserve() {
        let usual = *Bench::new(&[1; 4]).cx.rules();
        for (slot_ms, block_transfers, assured) in [
            (400, 250, 250),
            (400, 24_000, 24_000),
            (400, 28_000, 24_000),
            (400, 32_000, 24_000),
            (400, 48_000, 48_000),
            (200, 16_000, 12_000),
            (200, 24_000, 24_000),
            (200, 100_000, 100_000),
            (800, 32_000, 32_000),
        ] {
            let rules = Rules { slot_ms, block_transfers, ..usual };
            assert_eq!(
                without_reserve(&rules, rules.block_limit()),
                assured,
                "{block_transfers} in {slot_ms} ms"
            );
        }
    }

    #[test]
    fn the_reserve_closes_for_a_slot_when_a_certificate_is_late_or_the_leader_is_short_of_time() {
        for (uncertified_ms, unread_ms, waiting_percent, expected) in
            [(500, 39, 29.0, 32_000), (501, 0, 0.0, 24_000), (0, 40, 0.0, 24_000), (0, 0, 30.0, 24_000)]
        {
            let (Bench { mut cx, .. }, mut reserve) = (Bench::new(&[1; 4]), Reserve::default());
            (cx.now, cx.unread) = (Time::from_millis(uncertified_ms), Duration::from_millis(unread_ms));
            cx.starvation.percent = waiting_percent;
            reserve.observe(&cx, Some(Time::ZERO));
            let limits = [399, 1].map(|ms| {
                cx.now += Duration::from_millis(ms);
                reserve.allow(&cx, 32_000)
            });
            assert_eq!(limits, [expected, 32_000]);
        }
    }

    #[test]
    fn a_gap_is_made_up_for_five_times_its_length_and_only_with_full_blocks() {
        for (gap_ms, later_ms, limit, expected) in [
            (500, 0, 24_000, false),
            (1_000, 2_999, 24_000, true),
            (1_000, 3_000, 24_000, false),
            (60_000, 8_000, 24_000, false),
            (1_000, 0, 23_000, false),
        ] {
            let (mut bench, mut reserve) = (Bench::new(&[1; 4]), Reserve::default());
            bench.wait(Duration::from_millis(gap_ms));
            reserve.tick(&bench.cx, view!(bench));
            bench.wait(Duration::from_millis(later_ms));
            assert_eq!(reserve.makes_up_time(&bench.cx, limit), expected, "{later_ms} ms after {gap_ms}");
            bench.cx.unread = bench.cx.timing.jitter;
            reserve.observe(&bench.cx, None);
            assert!(!reserve.makes_up_time(&bench.cx, limit));
        }
    }
}
