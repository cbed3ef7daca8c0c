//! The last quarter of a new chain's block limit is a reserve for backlogs, which a leader uses only while the chain keeps up.
//!
//! Where machines have room it halves the wait behind a lost window. Where they have none, larger blocks only make their leaders
//! fail, and each failure adds to the backlog. See `journal/room-to-drain.md`.

use tidewater_chain::{DEFAULT_BLOCK_LIMIT, DEFAULT_SLOT_MS, LAUNCH_BLOCK_LIMIT, Rules};

use crate::Time;
use crate::context::Context;
use crate::view::View;

/// A leader whose core thread waits for a core so much of the time cannot send faster.
const STRAINED_PERCENT: f64 = 30.0;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    closed_until: Time,
}

impl Reserve {
    /// Closes it for a slot while a block's certificate is late, or we are short of time. So a liar's late block takes it from
    /// no more than the next leader's first two blocks. To be called on every tick.
    pub(super) fn tick(&mut self, cx: &Context, view: View) {
        let closed_at = view.blocks.receiver.closed_at(cx, view.peers, view.consensus.first_uncertified());
        self.observe(cx, closed_at);
    }

    /// The block that the chain is waiting for was `closed_at` that time.
    fn observe(&mut self, cx: &Context, closed_at: Option<Time>) {
        let is_late = closed_at.is_some_and(|at| cx.now > at + cx.timing.late + cx.timing.tick);
        if is_late || cx.unread >= cx.timing.jitter || cx.starvation.percent >= STRAINED_PERCENT {
            self.closed_until = cx.now + cx.timing.slot;
        }
    }

    /// How much of `limit` we may use now.
    pub(super) fn allow(&self, cx: &Context, limit: usize) -> usize {
        if cx.now < self.closed_until && cx.tuning.guards_reserve {
            without_reserve(cx.rules(), limit)
        } else {
            limit
        }
    }
}

/// What is left of `limit` without the reserve. That is all of it on a chain with a higher limit than a new one gets, for that
/// was chosen for its load.
pub(super) fn without_reserve(rules: &Rules, limit: usize) -> usize {
    let at_this_slot = |limit: usize| limit * rules.slot_ms as usize / DEFAULT_SLOT_MS as usize;
    match rules.block_limit() <= at_this_slot(LAUNCH_BLOCK_LIMIT) {
        true => limit.min(at_this_slot(DEFAULT_BLOCK_LIMIT)),
        false => limit,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::Bench;

    #[test]
    fn only_what_a_new_chain_allows_beyond_60_000_a_second_is_a_reserve() {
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
}
