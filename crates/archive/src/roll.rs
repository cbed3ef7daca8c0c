//! A roll call: what each validator says that it holds of one volume.
//!
//! Links are authenticated, and each validator counts for itself, so a word needs no signature. And it is of the present,
//! as no certificate from the day of coding could be. Each committee's stake is counted by itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{Committee, EpochNumber, Hash, Stake, ValidatorId, quorum};
use tidewater_rotor::Urn;

use crate::context::{Context, Terms};
use crate::layout::Layout;
use crate::policy::{ANSWERING_PERCENT, HOLDING_PERCENT, TIMEOUT};
use crate::poll::{Poll, calling_time, percent};
use crate::{Message, Volume, Word, volume_blocks};

pub(crate) struct Roll {
    layout: Arc<Layout>,
    /// Each word comes with the epoch for which its sender holds all the shares that are due to it, if it does.
    poll: Poll<(Word, Option<EpochNumber>)>,
}

impl Roll {
    pub(crate) fn new(terms: &Terms, volume: Volume) -> Self {
        Self { layout: terms.layout(volume), poll: Poll::default() }
    }

    /// Whether all have been called, and have had time to answer.
    pub(crate) fn has_gone_round(&self) -> bool {
        self.poll.has_gone_round()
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

    /// Calls the next few, if it is time.
    pub(crate) fn call(&mut self, cx: &mut Context, volume: Volume) {
        self.layout = cx.terms.layout(volume);
        self.poll.call(cx, self.layout.roster(), &Message::Call(volume));
    }

    pub(crate) fn on_word(&mut self, from: ValidatorId, word: Word, covers: Option<EpochNumber>) {
        if self.layout.roster().contains(from) {
            self.poll.on_answer(from, (word, covers));
        }
    }

    /// The peers whose word passes `test`.
    pub(crate) fn those(
        &self,
        test: impl Fn(&Word) -> bool + Clone,
    ) -> impl Iterator<Item = ValidatorId> + Clone {
        self.poll.answers().filter(move |(_, (word, _))| test(word)).map(|(peer, _)| peer)
    }

    /// The same, to be drawn by stake.
    pub(crate) fn urn(&self, test: impl Fn(&Word) -> bool + Clone) -> Urn {
        self.those(test).map(|peer| (peer, self.layout.roster().stake(peer))).filter(|it| it.1 > 0).collect()
    }

    /// The greatest part that `validators` are of any committee that keeps the volume, in percent.
    pub(crate) fn most(&self, validators: impl Iterator<Item = ValidatorId> + Clone) -> u64 {
        self.layout.keepers.iter().map(|(_, it)| percent(it, validators.clone())).max().unwrap_or(0)
    }

    /// Whether so much of the latest committee holds all its shares with the digest of `ours` that the whole blocks may go.
    /// We count if our own word `covers` that epoch.
    pub(crate) fn is_safe(&self, terms: &Terms, ours: Hash, covers: Option<EpochNumber>) -> bool {
        let (epoch, committee) = self.layout.latest();
        let words = self.poll.answers().map(|(peer, &(word, covers))| (peer, word.share, covers));
        let holders = words.chain([(terms.me, Some(ours), covers)]);
        let holders = holders.filter(|&(_, share, covers)| share == Some(ours) && covers == Some(epoch));
        percent(committee, holders.map(|it| it.0)) >= HOLDING_PERCENT
    }

    /// Whether the honest may have too few shares to decode. It takes their own word, so being cut off among liars is not enough.
    pub(crate) fn shows_loss(&self, cx: &Context) -> bool {
        self.poll.has_waited(cx.now)
            && self.most(self.those(|_| true).chain([cx.terms.me])) >= ANSWERING_PERCENT
            && self.most(self.those(|word| word.share.is_some())) < ANSWERING_PERCENT
    }

    /// The digest that the most stake of a committee names, if that must include an honest validator, and that committee.
    ///
    /// Retired keys may have leaked. So a committee is believed only when all that have followed it have answered, and have not taken
    /// the volume over.
    pub(crate) fn attested(&self, terms: &Terms) -> Option<(Hash, &Committee)> {
        for (epoch, committee) in &self.layout.keepers {
            let mut tally = BTreeMap::<Hash, Stake>::new();
            for (peer, (word, _)) in self.poll.answers() {
                word.share.inspect(|&digest| *tally.entry(digest).or_default() += committee.stake(peer));
            }
            let most = tally.into_iter().max_by_key(|&(_, stake)| stake);
            if let Some((digest, _)) = most.filter(|it| committee.reaches(it.1, quorum::SOME_HONEST)) {
                return Some((digest, committee));
            }
            let answered = percent(committee, self.those(|_| true).chain([terms.me]));
            if *epoch <= terms.era().present && answered < ANSWERING_PERCENT {
                break;
            }
        }
        None
    }
}
