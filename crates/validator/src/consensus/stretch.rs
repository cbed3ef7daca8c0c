//! By how much timeouts are stretched (white paper 3.4), for a chain that is slower than they allow, whatever the reason.
//!
//! A heal must shorten them at once, and until a block is final, pings are all that show one. But liars answer pings as they
//! please, and some faults spare them. So there are two stretches, for while pings are prompt and for while they are not.
//! A timeout adds to the one that was in force, so no coming and going keeps both short. The first grows only as a last resort,
//! for nothing would show the end of its fault.
//!
//! Liars' prompt answers can also hide slow validators whose words are needed. So while pings are prompt a third stretch is for a
//! block whose words are overdue. That may grow at once: words are not overdue on a healthy network, so a heal ends its use.

use tidewater_chain::{ValidatorId, ValidatorSet};

use crate::policy::consensus::{MAX_STRETCH_STEPS, STEPS_FOR_WORDS, TIMEOUT_GROWTH};

#[derive(Debug, Default)]
pub(super) struct Stretch {
    /// Whether enough for a certificate answered promptly, and under a fifth did not, when last probed.
    is_prompt: bool,
    /// Whether our own workers have lately kept a job waiting for a slot. Pings do not show that, so it counts as slow ones do.
    is_busy: bool,
    /// See [`super::Arriving::are_words_overdue`].
    are_words_overdue: bool,
    steps_if_prompt: u8,
    steps_if_slow: u8,
    steps_for_words: u8,
    /// All who have been among those enough, since timeouts began to grow or they first left.
    answered: ValidatorSet,
    /// Those who have left after they had answered.
    left: ValidatorSet,
}

impl Stretch {
    /// Whether it matters how pings come back.
    pub(super) fn is_on(&self) -> bool {
        self.steps_if_prompt > 0 || self.steps_if_slow > 0 || self.steps_for_words > 0
    }

    /// Whether nothing that we can see at present is slow.
    pub(super) fn seems_well(&self) -> bool {
        self.is_prompt && !self.is_busy
    }

    pub(super) fn set_busy(&mut self, is_busy: bool) {
        self.is_busy = is_busy;
    }

    pub(super) fn set_words_overdue(&mut self, are_overdue: bool) {
        self.are_words_overdue = are_overdue;
    }

    /// The factor, as it would be after so many `timely` windows.
    pub(super) fn factor_after(&self, timely: u8) -> f64 {
        let steps = match self.seems_well() {
            true if self.are_words_overdue => self.steps_if_prompt.max(self.steps_for_words),
            true => self.steps_if_prompt,
            false => self.steps_if_slow,
        };
        TIMEOUT_GROWTH.powi(steps.saturating_sub(timely).into())
    }

    pub(super) fn grow(&mut self) {
        let steps = if self.seems_well() { &mut self.steps_if_prompt } else { &mut self.steps_if_slow };
        *steps = (*steps + 1).min(MAX_STRETCH_STEPS);
    }

    pub(super) fn grow_for_words(&mut self) {
        if self.seems_well() && self.are_words_overdue {
            self.steps_for_words = (self.steps_for_words + STEPS_FOR_WORDS).min(MAX_STRETCH_STEPS);
        }
    }

    pub(super) fn shrink(&mut self) {
        self.steps_for_words = self.steps_for_words.saturating_sub(1);
        self.steps_if_prompt = self.steps_if_prompt.saturating_sub(1);
        self.steps_if_slow = if self.seems_well() { 0 } else { self.steps_if_slow.saturating_sub(1) };
        self.forget_if_off();
    }

    /// Takes those who answer promptly, if they are enough. One who is new among them may be all that was lacking.
    pub(super) fn on_probe(&mut self, prompt: Option<ValidatorSet>) {
        self.is_prompt = prompt.is_some();
        if prompt.iter().flat_map(ValidatorSet::iter).filter(|&it| self.answered.insert(it)).count() > 0 {
            (self.steps_if_prompt, self.steps_for_words) = (0, 0);
        }
    }

    /// One who `has_left` will be new when it returns. That is so only once for each, for a liar can leave at will.
    pub(super) fn note_absences(&mut self, has_left: impl Fn(ValidatorId) -> bool) {
        let leavers = Vec::from_iter(self.answered.iter().filter(|&it| has_left(it) && self.left.insert(it)));
        leavers.into_iter().for_each(|it| self.answered.remove(it));
    }

    /// A block has become final sooner than a plain timeout would have given up on it. So slices, words, syncs and votes are
    /// all prompt, and a fault that spared pings is over. Liars cannot halt the chain by this, for it costs a final block.
    pub(super) fn on_swift_finality(&mut self) {
        self.steps_if_prompt = 0;
        self.forget_if_off();
    }

    fn forget_if_off(&mut self) {
        if !self.is_on() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each timeout comes after a probe that found `prompt`.
    fn time_out(stretch: &mut Stretch, times: usize, prompt: Option<std::ops::Range<u16>>) {
        for _ in 0..times {
            stretch.on_probe(prompt.clone().map(ValidatorSet::from_iter));
            stretch.grow();
        }
    }

    #[test]
    fn timeouts_grow_whatever_pings_show_and_shrink_by_steps() {
        for prompt in [None, Some(0..4)] {
            let mut stretch = Stretch::default();
            time_out(&mut stretch, 20, prompt.clone());
            stretch.shrink();
            assert!((2.5..2.6).contains(&stretch.factor_after(0)));
            time_out(&mut stretch, 1_000, prompt);
            assert!((95.0..105.0).contains(&stretch.factor_after(0)));
        }
    }

    #[test]
    fn pings_that_turn_prompt_or_a_validator_that_returns_reset_them() {
        for before in [None, Some(0..3)] {
            let mut stretch = Stretch::default();
            time_out(&mut stretch, 20, before);
            stretch.on_probe(Some((0..4).collect()));
            assert_eq!(stretch.factor_after(0), 1.0);
        }
    }

    #[test]
    fn so_does_one_that_has_answered_before_but_only_on_its_first_return() {
        let mut stretch = Stretch::default();
        time_out(&mut stretch, 1, Some(0..4));
        let is_reset = [(); 3].map(|()| {
            stretch.note_absences(|it| it == 3);
            time_out(&mut stretch, 20, Some(0..3));
            stretch.on_probe(Some((0..4).collect()));
            stretch.factor_after(0) == 1.0
        });
        assert_eq!(is_reset, [true, false, false]);
    }

    #[test]
    fn a_liar_that_comes_and_goes_does_not_keep_them_short() {
        let mut stretch = Stretch::default();
        for prompt in [Some(0..4), Some(0..3), None].into_iter().cycle().take(60) {
            time_out(&mut stretch, 1, prompt);
        }
        assert!(stretch.factor_after(0) > 2.0);
        stretch.on_probe(Some((0..4).collect()));
        assert!(stretch.factor_after(0) > 2.0);
    }

    /// One who has restarted votes a window before it is a witness, and those words would be waited for in vain.
    #[test]
    fn the_stretch_for_words_is_only_for_overdue_ones_and_ends_when_a_validator_returns() {
        let mut stretch = Stretch::default();
        stretch.on_probe(Some((0..3).collect()));
        let is_longer = |stretch: &mut Stretch| {
            [false, true].map(|are_overdue| {
                stretch.set_words_overdue(are_overdue);
                stretch.factor_after(0) > 1.0
            })
        };
        stretch.grow_for_words();
        assert_eq!(is_longer(&mut stretch), [false, false]);
        stretch.grow_for_words();
        stretch.on_swift_finality();
        assert_eq!(is_longer(&mut stretch), [false, true]);
        stretch.on_probe(Some((0..4).collect()));
        assert_eq!(is_longer(&mut stretch), [false, false]);
    }
}
