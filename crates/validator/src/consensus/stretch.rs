//! By how much timeouts are stretched (white paper 3.4), for a chain that is slower than they allow, whatever the reason.
//!
//! It goes by a count: one up for a window that was waited for in vain, and one down for a window that was on time and
//! made a block final. Liars lead too few windows to drive it up.

use tidewater_chain::Signers;

use crate::policy::consensus::{FREE_FAILURES, MOST_FAILURES, TIMEOUT_GROWTH};

#[derive(Debug, Default)]
pub(super) struct Stretch {
    failures: u8,
    /// Those who have already shown the network to be well, since the chain last was.
    vouchers: Signers,
}

impl Stretch {
    pub(super) fn is_on(&self) -> bool {
        self.failures > FREE_FAILURES
    }

    pub(super) fn factor(&self) -> f64 {
        factor_after(self.failures)
    }

    /// What the factor would be one step down. A window is on time if that would have done.
    pub(super) fn next_lower(&self) -> f64 {
        factor_after(self.failures.saturating_sub(1))
    }

    pub(super) fn on_failed_window(&mut self) {
        self.failures = (self.failures + 1).min(MOST_FAILURES);
    }

    pub(super) fn on_timely_window(&mut self) {
        match self.failures.checked_sub(1) {
            Some(fewer) => self.failures = fewer,
            None => self.vouchers = Signers::default(),
        }
    }

    /// These validators, who are enough for a certificate, answer promptly. That is a heal if one of them is new. So a
    /// fault that pings do not show, or a liar who comes and goes, cannot keep the timeouts short for ever.
    pub(super) fn on_prompt(&mut self, prompt: &Signers) {
        if prompt.iter().filter(|&validator| self.vouchers.insert(validator)).count() > 0 {
            self.failures = 0;
        }
    }
}

fn factor_after(failures: u8) -> f64 {
    TIMEOUT_GROWTH.powi(failures.saturating_sub(FREE_FAILURES).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail(stretch: &mut Stretch, windows: usize) {
        (0..windows).for_each(|_| stretch.on_failed_window());
    }

    #[test]
    fn timeouts_grow_with_failed_windows_and_shrink_a_step_with_each_timely_one() {
        let mut stretch = Stretch::default();
        fail(&mut stretch, FREE_FAILURES.into());
        assert_eq!(stretch.factor(), 1.0);
        fail(&mut stretch, 3);
        stretch.on_timely_window();
        assert_eq!(stretch.factor(), TIMEOUT_GROWTH.powi(2));
        fail(&mut stretch, 1_000);
        assert!((100.0..200.0).contains(&stretch.factor()));
    }

    #[test]
    fn only_a_validator_that_is_newly_prompt_shows_a_heal() {
        let mut stretch = Stretch::default();
        let is_reset = [0..4, 0..3, 0..4, 1..5].map(|prompt| {
            fail(&mut stretch, 10);
            stretch.on_prompt(&prompt.collect());
            !stretch.is_on()
        });
        assert_eq!(is_reset, [true, false, false, true]);
    }
}
