//! Finds how large a block the validators' machines and links can carry.
//!
//! Past that size a block is late and is skipped, its transfers make the next one larger, and that is later still. A
//! leader's turns are too rare to learn from, so every validator watches every block, and leads by what it has seen.
//!
//! A liar can make its own blocks late. So the limit stays above what has lately been carried on time, which only a run
//! of late blocks wears down, and each honest block that is on time raises it again.
//!
//! Machines that drop what they cannot send give no warning: one block is on time, and one a third larger is lost. So in a
//! committee large enough for that, the limit returns quickly to a size that has been proven, and passes it in small steps.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_chain::MAX_BLOCK_TRANSFERS;

use crate::policy::Timing;
use crate::policy::capacity::{
    HISTORY_BLOCKS, LEAST_TRANSFERS, PRESUMED_TRANSFERS, SMALL_TRANSFERS, UNPROVEN_GROWTH,
};

/// A block's transfers.
#[derive(Debug, Clone, Copy)]
pub(super) struct Size {
    pub(super) all: usize,
    /// Those that came within about a slot's time of its end. Only they show what can be carried.
    pub(super) in_its_slot: usize,
}

#[derive(Debug)]
pub(super) struct Throttle {
    timing: Timing,
    /// Whether overload may come with no warning.
    is_wary: bool,
    limit: usize,
    /// How many transfers a block has lately held and been on time.
    carried: usize,
    /// The most that one has, however long ago. It falls a little with each run of late blocks.
    proven: usize,
    in_late_run: bool,
    /// The latest blocks' times from closing to a certificate. The least is taken for what the wires cost.
    lags: VecDeque<Duration>,
}

impl Throttle {
    /// After a restart, all that is known is the `last_block`'s size.
    pub(super) fn new(timing: Timing, has_long_fan_outs: bool, last_block: usize) -> Self {
        Self {
            timing,
            is_wary: has_long_fan_outs,
            limit: MAX_BLOCK_TRANSFERS,
            carried: 0,
            proven: last_block,
            in_late_run: false,
            lags: VecDeque::new(),
        }
    }

    /// The most transfers that a block should hold now.
    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    /// The blocks that end a stall compete with all the votes and repairs that it has left, and finality is owed within
    /// two seconds. The backlog can wait for that.
    pub(super) fn limit_to_end_a_stall(&self) -> usize {
        (self.limit.min(self.proven) / 4).max(LEAST_TRANSFERS)
    }

    /// A backlog comes all at once, and with no news of how much of it can be carried.
    pub(super) fn limit_for_backlog(&self) -> usize {
        self.limit.min(self.proven.max(PRESUMED_TRANSFERS))
    }

    pub(super) fn on_backlog(&mut self) {
        self.limit = self.limit_for_backlog();
    }

    /// The machines may have been at their limit, and now have its window's transfers to carry as well.
    pub(super) fn on_live_leader_skipped(&mut self) {
        if self.is_wary && self.carried > SMALL_TRANSFERS {
            self.on_backlog();
        }
    }

    /// A block was certified `lag` after it closed. The more time it had to spare, the larger the next may be.
    pub(super) fn on_certified(&mut self, size: Size, lag: Duration) {
        self.lags.truncate(HISTORY_BLOCKS - 1);
        self.lags.push_front(lag);
        match self.allowed_lag().checked_sub(lag) {
            Some(spare) => self.on_prompt(size.in_its_slot, spare.div_duration_f32(self.timing.lag * 8 / 9)),
            None => self.on_late(size.all, size.all * 3 / 4),
        }
    }

    /// To be called after [`Self::on_certified`] for a block that ends a stall. If even that was late, the machines have
    /// nothing to spare for the backlog.
    pub(super) fn on_stall_ending(&mut self) {
        if self.lags.front().is_some_and(|&lag| lag > self.allowed_lag()) {
            self.set_limit(self.limit.min(self.proven));
        }
    }

    fn allowed_lag(&self) -> Duration {
        let wires = self.lags.iter().copied().min().unwrap_or_default();
        self.timing.lag.max(wires + self.timing.lag * 2 / 3)
    }

    /// A block was skipped while its leader was still at work on it.
    pub(super) fn on_skipped(&mut self, transfers: usize) {
        self.on_late(transfers, transfers / 2);
    }

    fn on_prompt(&mut self, transfers: usize, growth: f32) {
        self.carried = transfers.max(self.carried * 7 / 8);
        (self.proven, self.in_late_run) = (self.proven.max(transfers), false);
        let grown = |growth: f32| (transfers as f32 * (1.0 + growth)) as usize;
        let trusted = if self.is_wary { self.proven.max(PRESUMED_TRANSFERS) } else { MAX_BLOCK_TRANSFERS };
        let earned = grown(growth).min(trusted).max(grown(growth * UNPROVEN_GROWTH));
        // Small blocks say little about large ones, and only let old trouble be forgotten.
        let forgotten = self.limit / if transfers < self.limit / 2 { 32 } else { 128 };
        self.set_limit(earned.max(self.limit + forgotten));
    }

    /// Its size is to blame only if it was larger than is known to be carried, or as large as was allowed.
    fn on_late(&mut self, transfers: usize, smaller: usize) {
        self.carried = self.carried * 17 / 20;
        if transfers > (self.carried * 5 / 4).min(self.limit * 9 / 10).max(SMALL_TRANSFERS) {
            self.set_limit(self.limit.min(smaller.max(self.carried).max(SMALL_TRANSFERS)));
            if !std::mem::replace(&mut self.in_late_run, true) {
                self.proven = self.proven * 7 / 8;
            }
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

    fn of(transfers: usize) -> Size {
        Size { all: transfers, in_its_slot: transfers }
    }

    fn carrying(transfers: usize) -> Throttle {
        carrying_among(1_200, transfers)
    }

    fn carrying_among(validators: usize, transfers: usize) -> Throttle {
        let has_long_fan_outs = crate::Tuning::default().has_long_fan_outs(validators);
        let mut throttle = Throttle::new(Timing::new(Duration::from_millis(400)), has_long_fan_outs, 0);
        throttle.on_certified(of(transfers), PROMPT);
        throttle
    }

    /// How many blocks at the limit, each on time, bring it back to the most.
    fn blocks_to_recover(mut throttle: Throttle) -> usize {
        let recovered = |_: &usize| {
            let limit = throttle.limit();
            throttle.on_certified(of(limit), PROMPT);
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
            throttle.on_certified(of(late), LATE);
            assert_eq!(throttle.limit(), MAX_BLOCK_TRANSFERS);
        }
    }

    #[test]
    fn a_liars_window_at_worst_halves_full_blocks_and_two_honest_ones_undo_it() {
        let sizes = || (0..=MAX_BLOCK_TRANSFERS).step_by(2_000);
        let pairs = || sizes().flat_map(|first| sizes().map(move |second| [first, second]));
        for window in pairs().flat_map(|first| pairs().map(move |second| [first, second].concat())) {
            let mut throttle = carrying(MAX_BLOCK_TRANSFERS);
            window.iter().for_each(|&transfers| throttle.on_certified(of(transfers), LATE));
            assert!(throttle.limit() >= MAX_BLOCK_TRANSFERS / 2, "{window:?}");
            assert!(blocks_to_recover(throttle) <= 2, "{window:?}");
        }
    }

    #[test]
    fn long_wires_are_not_taken_for_overload() {
        let mut throttle = carrying(MAX_BLOCK_TRANSFERS);
        (0..HISTORY_BLOCKS + 10).for_each(|_| throttle.on_certified(of(throttle.limit()), LATE));
        assert_eq!(throttle.limit(), MAX_BLOCK_TRANSFERS);
    }

    #[test]
    fn a_backlog_begins_at_the_proven_size_and_grows_by_under_a_quarter() {
        let mut throttle = carrying(9_000);
        (0..100).for_each(|_| throttle.on_certified(of(2_000), PROMPT));
        throttle.on_backlog();
        assert_eq!(throttle.limit(), 9_000);
        throttle.on_certified(of(9_000), PROMPT);
        assert!((10_000..11_250).contains(&throttle.limit()));
    }

    #[test]
    fn a_block_that_streamed_through_a_stall_proves_nothing() {
        let mut throttle = carrying(2_400);
        throttle.on_certified(Size { all: 20_000, in_its_slot: 800 }, PROMPT);
        assert_eq!(throttle.limit_for_backlog(), PRESUMED_TRANSFERS);
    }

    #[test]
    fn after_a_stall_full_blocks_return_at_once_if_proven_and_otherwise_within_nine() {
        for (usual, blocks) in [(MAX_BLOCK_TRANSFERS, 0), (2_000, 9)] {
            let mut throttle = carrying(usual);
            throttle.on_backlog();
            assert_eq!(blocks_to_recover(throttle), blocks);
        }
    }

    #[test]
    fn a_stall_ends_with_small_blocks_and_if_even_those_are_late_the_backlog_waits() {
        for (lag, limit) in [(PROMPT, PRESUMED_TRANSFERS), (LATE, 2_000)] {
            let mut throttle = carrying(2_000);
            assert_eq!(throttle.limit_to_end_a_stall(), 500);
            throttle.on_certified(of(500), lag);
            throttle.on_stall_ending();
            throttle.on_backlog();
            assert_eq!(throttle.limit(), limit);
        }
    }

    #[test]
    fn a_small_committee_takes_no_skip_for_a_warning_and_recovers_within_four_blocks() {
        let mut throttle = carrying_among(16, 2_000);
        throttle.on_live_leader_skipped();
        assert_eq!(throttle.limit(), MAX_BLOCK_TRANSFERS);
        throttle.on_backlog();
        assert_eq!(blocks_to_recover(throttle), 4);
    }

    #[test]
    fn a_skip_on_an_idle_chain_does_not_hold_back_a_later_surge() {
        for (usual, limit) in [(100, MAX_BLOCK_TRANSFERS), (8_000, 8_000)] {
            let mut throttle = carrying(usual);
            throttle.on_live_leader_skipped();
            assert_eq!(throttle.limit(), limit);
        }
    }
}
