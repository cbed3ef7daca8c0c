//! Finds how large a block the validators' machines and links can carry.
//!
//! Past that size a block is late and is skipped, its transfers make the next one larger, and that is later still. A
//! leader's turns are too rare to learn from, so every validator watches every block, and leads by what it has seen.
//!
//! A liar can make its own blocks late. So the limit stays above what has lately been carried on time, which only a run
//! of late blocks wears down, and each honest block that is on time raises it again.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_chain::MAX_BLOCK_TRANSFERS;

use crate::tuning::Timing;

const LEAST_TRANSFERS: usize = MAX_BLOCK_TRANSFERS / 24;
const LEAST_AFTER_STALL: usize = MAX_BLOCK_TRANSFERS / 8;

/// How many blocks' lags are remembered.
const HISTORY_BLOCKS: usize = 64;

#[derive(Debug)]
pub(crate) struct Throttle {
    timing: Timing,
    limit: usize,
    /// How many transfers a block has lately held and been on time.
    carried: usize,
    /// The latest blocks' times from closing to a certificate. The least is taken for what the wires cost.
    lags: VecDeque<Duration>,
}

impl Throttle {
    pub(crate) fn new(timing: Timing) -> Self {
        Self { timing, limit: MAX_BLOCK_TRANSFERS, carried: 0, lags: VecDeque::new() }
    }

    /// The most transfers that a block should hold now.
    pub(crate) fn limit(&self) -> usize {
        self.limit
    }

    /// A stall leaves a backlog, and no news of how much of it can be carried at once.
    pub(crate) fn limit_after_stall(&self) -> usize {
        self.limit.min((self.carried * 2).max(LEAST_AFTER_STALL))
    }

    pub(crate) fn on_stall_over(&mut self) {
        self.limit = self.limit_after_stall();
    }

    /// A block was certified `lag` after it closed. The more time it had to spare, the larger the next may be.
    pub(crate) fn on_certified(&mut self, transfers: usize, lag: Duration) {
        self.lags.truncate(HISTORY_BLOCKS - 1);
        self.lags.push_front(lag);
        let wires = self.lags.iter().copied().fold(lag, Duration::min);
        let allowed = self.timing.lag.max(wires + self.timing.lag * 2 / 3);
        let Some(spare) = allowed.checked_sub(lag) else { return self.on_late(transfers, transfers * 3 / 4) };
        self.carried = transfers.max(self.carried * 7 / 8);
        let grown = transfers as f32 * (1.0 + spare.div_duration_f32(self.timing.lag * 8 / 9));
        // Small blocks say little about large ones, and only let old trouble be forgotten.
        self.set_limit((grown as usize).max(self.limit + self.limit / 32));
    }

    /// A block was skipped while its leader was still at work on it.
    pub(crate) fn on_skipped(&mut self, transfers: usize) {
        self.on_late(transfers, transfers / 2);
    }

    /// Its size is to blame only if it was larger than is known to be carried, or as large as was allowed.
    fn on_late(&mut self, transfers: usize, smaller: usize) {
        self.carried = self.carried * 17 / 20;
        if transfers > (self.carried * 5 / 4).min(self.limit * 9 / 10).max(LEAST_TRANSFERS) {
            self.set_limit(self.limit.min(smaller.max(self.carried)));
        }
    }

    fn set_limit(&mut self, limit: usize) {
        self.limit = limit.clamp(LEAST_TRANSFERS, MAX_BLOCK_TRANSFERS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROMPT: Duration = Duration::from_millis(200);
    const LATE: Duration = Duration::from_millis(900);

    fn carrying(transfers: usize) -> Throttle {
        let mut throttle = Throttle::new(Timing::new(Duration::from_millis(400)));
        throttle.on_certified(transfers, PROMPT);
        throttle
    }

    /// How many blocks at the limit, each on time, bring it back to the most.
    fn blocks_to_recover(mut throttle: Throttle) -> usize {
        let recovered = |_: &usize| {
            let limit = throttle.limit();
            throttle.on_certified(limit, PROMPT);
            limit == MAX_BLOCK_TRANSFERS
        };
        (0..100).find(recovered).unwrap()
    }

    #[test]
    fn a_backlog_that_is_skipped_is_tried_again_in_halves() {
        let mut throttle = carrying(2_000);
        for expected in [12_000, 6_000, 3_000] {
            throttle.on_skipped(throttle.limit());
            assert_eq!(throttle.limit(), expected);
        }
    }

    #[test]
    fn a_late_block_of_the_usual_size_or_a_tiny_one_changes_nothing() {
        for (usual, late) in [(8_000, 8_000), (10, 900)] {
            let mut throttle = carrying(usual);
            throttle.on_certified(late, LATE);
            assert_eq!(throttle.limit(), MAX_BLOCK_TRANSFERS);
        }
    }

    #[test]
    fn a_liars_window_at_worst_halves_full_blocks_and_two_honest_ones_undo_it() {
        let sizes = || (0..=MAX_BLOCK_TRANSFERS).step_by(2_000);
        let pairs = || sizes().flat_map(|first| sizes().map(move |second| [first, second]));
        for window in pairs().flat_map(|first| pairs().map(move |second| [first, second].concat())) {
            let mut throttle = carrying(MAX_BLOCK_TRANSFERS);
            window.iter().for_each(|&transfers| throttle.on_certified(transfers, LATE));
            assert!(throttle.limit() >= MAX_BLOCK_TRANSFERS / 2, "{window:?}");
            assert!(blocks_to_recover(throttle) <= 2, "{window:?}");
        }
    }

    #[test]
    fn long_wires_are_not_taken_for_overload() {
        let mut throttle = carrying(MAX_BLOCK_TRANSFERS);
        (0..HISTORY_BLOCKS + 10).for_each(|_| throttle.on_certified(throttle.limit(), LATE));
        assert_eq!(throttle.limit(), MAX_BLOCK_TRANSFERS);
    }

    #[test]
    fn after_a_stall_blocks_begin_at_twice_what_was_carried() {
        let mut throttle = carrying(2_000);
        throttle.on_stall_over();
        assert_eq!(throttle.limit(), 4_000);
        assert!(blocks_to_recover(throttle) <= 4);
    }
}
