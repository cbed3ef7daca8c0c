//! A roll call: what each validator says that it holds of one volume.
//!
//! Links are authenticated, and each validator counts for itself, so a word needs no signature. And it is of the present,
//! as no certificate from the day of coding could be.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_chain::{Hash, Stake, ValidatorId, quorum};
use tidewater_rotor::Time;

use crate::context::{Context, Terms};
use crate::policy::{ANSWERING_PERCENT, BUSY_TICK, HOLDING_PERCENT, TIMEOUT};
use crate::{Message, Volume, Word, volume_blocks};

/// How many are called in one tick: 1,200 in 1.5 s.
const CALLS_PER_TICK: usize = 16;
/// For each peer, how much longer a round waits. A roll that stays short costs 100 calls a second at most.
const PAUSE_PER_PEER: Duration = Duration::from_millis(10);
/// A word counts for so many rounds.
const ROUNDS_KEPT: u32 = 8;

#[derive(Default)]
pub(crate) struct Roll {
    /// Each peer's latest word, and the round in which it came.
    words: BTreeMap<ValidatorId, (u32, Word)>,
    round: u32,
    uncalled: Vec<ValidatorId>,
    call_at: Time,
    /// When the last of the first round was called.
    all_called_at: Option<Time>,
}

/// Between two rounds.
fn pause(terms: &Terms) -> Duration {
    TIMEOUT / 2 + PAUSE_PER_PEER * terms.committee().size() as u32
}

/// How long it takes to call all.
fn calling_time(terms: &Terms) -> Duration {
    BUSY_TICK * terms.committee().size().div_ceil(CALLS_PER_TICK) as u32
}

impl Roll {
    /// How long a round takes, with its pause.
    pub(crate) fn round_time(terms: &Terms) -> Duration {
        calling_time(terms) + pause(terms)
    }

    /// Whether all have been called, and have had time to answer.
    pub(crate) fn has_gone_round(&self) -> bool {
        self.round > 1
    }

    /// How many more volumes end before all have answered, so that their rolls must be called alongside. None if this one
    /// has not been enough, for those who lack a share go by which one we keep calling for.
    pub(crate) fn volumes_alongside(&self, terms: &Terms) -> Volume {
        let lasts = terms.chain.slot_time() * volume_blocks(&terms.chain) as u32;
        if self.has_gone_round() {
            0
        } else {
            (calling_time(terms) + TIMEOUT / 2).div_duration_f64(lasts) as Volume
        }
    }

    /// Calls the next few, if it is time. Each round calls all, for a word may have changed.
    pub(crate) fn call(&mut self, cx: &mut Context, volume: Volume) {
        if cx.now < self.call_at {
            return;
        }
        if self.uncalled.is_empty() {
            self.round += 1;
            self.words.retain(|_, (round, _)| *round + ROUNDS_KEPT > self.round);
            self.uncalled.extend(cx.terms.peers());
            self.uncalled.shuffle(cx.rng);
        }
        let rest = self.uncalled.len().saturating_sub(CALLS_PER_TICK);
        self.uncalled.drain(rest..).for_each(|peer| cx.send(peer, Message::Call(volume)));
        self.call_at = cx.now + if rest == 0 { pause(cx.terms) } else { BUSY_TICK };
        self.all_called_at = self.all_called_at.or((rest == 0).then_some(cx.now));
    }

    pub(crate) fn on_word(&mut self, from: ValidatorId, word: Word) {
        self.words.insert(from, (self.round, word));
    }

    /// The peers whose word passes `test`, each with its stake.
    pub(crate) fn those(
        &self,
        terms: &Terms,
        test: impl Fn(&Word) -> bool,
    ) -> impl Iterator<Item = (ValidatorId, Stake)> {
        let passed = self.words.iter().filter(move |(_, (_, word))| test(word));
        passed.map(|(&peer, _)| (peer, terms.committee().stake(peer)))
    }

    pub(crate) fn stake(&self, terms: &Terms, test: impl Fn(&Word) -> bool) -> Stake {
        self.those(terms, test).map(|(_, stake)| stake).sum()
    }

    /// Whether so much stake, ours included, holds shares with the digest of `ours` that the whole blocks may go.
    pub(crate) fn is_safe(&self, terms: &Terms, ours: Hash) -> bool {
        let holding = terms.committee().stake(terms.me) + self.stake(terms, |word| word.share == Some(ours));
        terms.committee().reaches(holding, HOLDING_PERCENT)
    }

    /// Whether the honest may have too few shares to decode. It takes their own word, so being cut off among liars is not enough.
    pub(crate) fn shows_loss(&self, cx: &Context) -> bool {
        let (terms, committee) = (cx.terms, cx.terms.committee());
        self.all_called_at.is_some_and(|at| cx.now >= at + TIMEOUT)
            && committee.reaches(committee.stake(terms.me) + self.stake(terms, |_| true), ANSWERING_PERCENT)
            && !committee.reaches(self.stake(terms, |word| word.share.is_some()), ANSWERING_PERCENT)
    }

    /// The digest that the most stake names, if that must include an honest validator.
    pub(crate) fn attested(&self, terms: &Terms) -> Option<Hash> {
        let mut tally = BTreeMap::<Hash, Stake>::new();
        for (&peer, (_, word)) in &self.words {
            word.share.inspect(|&digest| *tally.entry(digest).or_default() += terms.committee().stake(peer));
        }
        let (digest, stake) = tally.into_iter().max_by_key(|&(_, stake)| stake)?;
        terms.committee().reaches(stake, quorum::SOME_HONEST).then_some(digest)
    }
}
