//! Asking a whole committee one question, round after round, and keeping each one's latest answer.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_chain::{Committee, ValidatorId};
use tidewater_rotor::Time;

use crate::Message;
use crate::context::{Context, Terms};
use crate::policy::{BUSY_TICK, TIMEOUT};

/// How many are called in one tick: 1,200 in 1.5 s.
const CALLS_PER_TICK: usize = 16;
/// For each peer, how much longer a round waits. A poll that stays short costs 100 calls a second at most.
const PAUSE_PER_PEER: Duration = Duration::from_millis(10);
/// An answer counts for so many rounds.
const ROUNDS_KEPT: u32 = 8;

pub(crate) struct Poll<T> {
    /// Each peer's latest answer, and the round in which it came.
    answers: BTreeMap<ValidatorId, (u32, T)>,
    round: u32,
    uncalled: Vec<ValidatorId>,
    call_at: Time,
    /// When the last of the first round was called.
    all_called_at: Option<Time>,
}

/// Between two rounds.
fn pause(terms: &Terms) -> Duration {
    TIMEOUT / 2 + PAUSE_PER_PEER * terms.roster().count() as u32
}

/// How long it takes to call all.
pub(crate) fn calling_time(terms: &Terms) -> Duration {
    BUSY_TICK * terms.roster().count().div_ceil(CALLS_PER_TICK) as u32
}

/// How long a round takes, with its pause.
pub(crate) fn round_time(terms: &Terms) -> Duration {
    calling_time(terms) + pause(terms)
}

impl<T> Default for Poll<T> {
    fn default() -> Self {
        Self {
            answers: BTreeMap::new(),
            round: 0,
            uncalled: Vec::new(),
            call_at: Time::ZERO,
            all_called_at: None,
        }
    }
}

impl<T> Poll<T> {
    /// Whether a round and its pause are over.
    pub(crate) fn has_gone_round(&self) -> bool {
        self.round > 1
    }

    /// Whether all have been called, and have had time to answer.
    pub(crate) fn has_waited(&self, now: Time) -> bool {
        self.all_called_at.is_some_and(|at| now >= at + TIMEOUT)
    }

    /// Puts the `question` to the next few of `peers`, if it is time. Each round calls all, for an answer may have changed.
    pub(crate) fn call(
        &mut self,
        cx: &mut Context,
        peers: impl Iterator<Item = ValidatorId>,
        question: &Message,
    ) {
        if cx.now < self.call_at {
            return;
        }
        if self.uncalled.is_empty() {
            self.round += 1;
            self.answers.retain(|_, (round, _)| *round + ROUNDS_KEPT > self.round);
            self.uncalled.extend(peers.filter(|&id| id != cx.terms.me));
            self.uncalled.shuffle(cx.rng);
        }
        let rest = self.uncalled.len().saturating_sub(CALLS_PER_TICK);
        self.uncalled.drain(rest..).for_each(|peer| cx.send(peer, question.clone()));
        self.call_at = cx.now + if rest == 0 { pause(cx.terms) } else { BUSY_TICK };
        self.all_called_at = self.all_called_at.or((rest == 0).then_some(cx.now));
    }

    pub(crate) fn on_answer(&mut self, from: ValidatorId, answer: T) {
        self.answers.insert(from, (self.round, answer));
    }

    pub(crate) fn answers(&self) -> impl Iterator<Item = (ValidatorId, &T)> + Clone {
        self.answers.iter().map(|(&peer, (_, answer))| (peer, answer))
    }
}

/// The part of `committee`'s stake that `validators` have, in percent and rounded down.
pub(crate) fn percent(committee: &Committee, validators: impl Iterator<Item = ValidatorId>) -> u64 {
    validators.map(|id| committee.stake(id)).sum::<u64>() * 100 / committee.total()
}
