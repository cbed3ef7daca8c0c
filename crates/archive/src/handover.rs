//! Finds out when the latest committee has taken the archive over, so that leavers may go and surplus shares be deleted.
//!
//! That is so once 80% of its stake says that it holds all that is due to it of every earlier epoch. Nothing is stored: after a
//! restart, the same poll finds it out again.
//!
//! A change moves few shards, so most members say so at once. Their former holders are then still kept for the few **heirs** who are
//! copying, or those would have to read the whole history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_chain::{EpochNumber, ValidatorId, quorum};
use tidewater_rotor::{Budget, Time};

use crate::context::Context;
use crate::policy::HOLDING_PERCENT;
use crate::poll::{Poll, percent, round_time};
use crate::shelf::Shelf;
use crate::{Code, Message, Standing};

/// More than an honest peer asks.
const ANSWERS_PER_S: u64 = 10;
/// An heir may be a liar. So it is waited for as long as the history took to make, and no longer than this.
const MOST_GRACE: Duration = Duration::from_secs(30 * 86_400);

pub(crate) struct Handover {
    poll: Poll<Standing>,
    answers: Budget,
    /// When each peer last answered, and the epoch for which it was whole.
    heard: BTreeMap<ValidatorId, (Time, Option<EpochNumber>)>,
    /// The heirs of each epoch that waits only for them, after since when it has.
    waits: BTreeMap<EpochNumber, (Time, BTreeSet<ValidatorId>)>,
    /// The part of the latest committee that is whole, in percent.
    pub(crate) whole_percent: u64,
}

/// Whether the latest epoch has a final block here. Until then there may be more to hand on.
fn has_begun(cx: &Context) -> bool {
    cx.terms.era().present == cx.terms.era().latest
}

fn standing(cx: &Context, shelf: &Shelf) -> Standing {
    let is_whole = has_begun(cx) && shelf.is_whole_below(cx.terms.volume_of(cx.terms.latest().first_height));
    Standing { whole: is_whole.then_some(cx.terms.era().latest), settled: cx.terms.era().settled }
}

impl Handover {
    pub(crate) fn new() -> Self {
        let (poll, heard, waits) = Default::default();
        Self { poll, answers: Budget::new(ANSWERS_PER_S), heard, waits, whole_percent: 0 }
    }

    /// Anyone with a link may ask, for a leaver may have slept through its release.
    pub(crate) fn on_question(&mut self, cx: &mut Context, shelf: &Shelf, peer: ValidatorId) {
        if self.answers.allows(cx.now, peer) {
            self.answers.charge(cx.now, peer, 1);
            let has_surveyed = shelf.surveyed() + 1 >= cx.open_volume();
            if Code::shards_needed(cx.terms.latest()).is_some() {
                cx.send(peer, Message::Adopted(has_surveyed.then(|| shelf.adopted().to_vec())));
            }
            cx.send(peer, Message::Standing(standing(cx, shelf)));
        }
    }

    pub(crate) fn on_standing(&mut self, now: Time, peer: ValidatorId, standing: Standing) {
        self.heard.insert(peer, (now, standing.whole));
        self.poll.on_answer(peer, standing);
    }

    /// Goes on asking, and gives the last epoch whose committee is now known to have taken over.
    pub(crate) fn turn(&mut self, cx: &mut Context, shelf: &Shelf) -> EpochNumber {
        let (era, me, committee) = (cx.terms.era(), cx.terms.me, &*cx.terms.latest().committee);
        if era.settled == era.latest {
            return era.settled;
        }
        // During the activation delay, a member has nothing to learn.
        if era.present + 1 != era.latest || era.settled < era.present || !committee.contains(me) {
            self.poll.call(cx, committee.ids(), &Message::HowFar);
        }
        let ours = standing(cx, shelf);
        let part = |test: &dyn Fn(&Standing) -> bool| {
            percent(
                committee,
                self.poll.answers().chain([(me, &ours)]).filter(|it| test(it.1)).map(|it| it.0),
            )
        };
        self.whole_percent = part(&|it| it.whole == Some(era.latest));
        // An honest member has seen as much, though fewer may be whole today.
        let is_attested = |&epoch: &EpochNumber| part(&|it| it.settled >= epoch) >= quorum::SOME_HONEST;
        let attested = (era.settled + 1..=era.latest).take_while(is_attested).last().unwrap_or(era.settled);
        if self.whole_percent < HOLDING_PERCENT {
            return attested;
        }
        self.heard.insert(me, (cx.now, ours.whole));
        self.waits.retain(|&epoch, _| epoch > attested);
        let awaited = Vec::from_iter((attested + 1..=era.latest).filter(|&it| self.awaits_an_heir(cx, it)));
        awaited.first().map_or(era.latest, |first| first - 1)
    }

    /// Whether a member who has gained shards in `epoch` has yet to get them all. One who does not answer is given up sooner.
    fn awaits_an_heir(&mut self, cx: &Context, epoch: EpochNumber) -> bool {
        let (terms, chain) = (cx.terms, &cx.terms.chain);
        let (since, heirs) = self.waits.entry(epoch).or_insert_with(|| (cx.now, terms.heirs(epoch)));
        let grace = chain.present_rules().time_of(terms.latest().first_height).min(MOST_GRACE);
        let silence = chain.long_absence().min(grace / 4).max(2 * round_time(terms));
        let is_copying = |heir: &ValidatorId| {
            let (heard_at, whole) = self.heard.get(heir).copied().unwrap_or_default();
            terms.latest().committee.contains(*heir)
                && whole != Some(terms.era().latest)
                && cx.now < heard_at.max(*since) + silence
        };
        cx.now < *since + grace && heirs.iter().any(is_copying)
    }
}
