//! What peers say of the epochs, for a validator that has no log and no trusted hash.
//!
//! Retired keys can prove a history of their own, and it cannot tell which of two is true. So it hears all the peers that it knows
//! before it follows any, and whoever tells of another history gets time to prove it. A claim with no proof stops nobody.

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Committee, EpochNumber, Hash, ValidatorId, quorum};

use crate::context::Context;
use crate::poll::Poll;
use crate::{EpochMessage, Message, Time};

/// How long all dissenters together can hold us up, from the last epoch that we learn of. A peer sends the longest proof in 6 s.
const TIME_FOR_A_PROOF: Duration = Duration::from_secs(12);

#[derive(Debug)]
pub(super) struct Hearsay {
    /// The latest epoch that was known at the start.
    pub(super) known: EpochNumber,
    /// That of the start. A forged change may unseat the very peer who knows better, so these are asked in any epoch.
    committee: Arc<Committee>,
    claims: Poll<(EpochNumber, Hash)>,
    /// Our latest epoch, and when a peer first dissented from that.
    waiting: Option<(EpochNumber, Time)>,
}

impl Hearsay {
    pub(super) fn new(cx: &Context, committee: &Arc<Committee>) -> Self {
        let known = cx.chain.latest_epoch().number;
        Self { known, committee: committee.clone(), claims: Poll::new(cx, committee), waiting: None }
    }

    /// Peers tell of their epochs unasked only if we seem to lack some. Nothing is sent on a chain that has had no change.
    pub(super) fn ask(&mut self, cx: &mut Context, committee: &Committee) {
        let is_wanted = |id| self.known > 0 && (committee.contains(id) || self.committee.contains(id));
        for peer in
            self.claims.call(cx, cx.timing.hello_interval, |id, claim| claim.is_none() && is_wanted(id))
        {
            cx.effects.send(
                peer,
                Message::Epoch(EpochMessage::Status { known: 0, hash: cx.chain.id(), active: 0 }),
            );
        }
    }

    pub(super) fn on_status(&mut self, peer: ValidatorId, latest: EpochNumber, hash: Hash) {
        *self.claims.answer_mut(peer) = Some((latest, hash));
    }

    /// Whether no peer of the start is still to tell of its epochs.
    pub(super) fn has_heard_all(&self, cx: &Context) -> bool {
        self.known == 0 || self.committee.ids().all(|id| id == cx.me || self.claims.answer(id).is_some())
    }

    /// To be called on every tick.
    pub(super) fn tick(&mut self, cx: &Context) {
        let latest = cx.chain.latest_epoch().number;
        self.waiting.take_if(|&mut (epoch, _)| epoch < latest);
        if self.dissent(cx).next().is_some() {
            self.waiting.get_or_insert((latest, cx.now));
        }
    }

    /// Whether we have every epoch that has been named, or the few who name others have had their time to prove them. Those must
    /// keep their seats, so that they can still be asked.
    pub(super) fn is_agreed(&self, cx: &Context) -> bool {
        let latest = cx.chain.latest_epoch();
        let stake = self.dissent(cx).map(|(peer, _)| latest.committee.stake(peer)).sum();
        let has_lapsed = self
            .waiting
            .is_some_and(|(epoch, since)| epoch == latest.number && cx.now >= since + TIME_FOR_A_PROOF);
        let is_seated = |(peer, _)| {
            let [first, last] =
                [&self.committee, &latest.committee].map(|it| it.entry(peer).map(|it| it.link_key));
            last.is_some() && first.is_none_or(|key| last == Some(key))
        };
        self.dissent(cx).next().is_none()
            || (has_lapsed
                && !latest.committee.reaches(stake, quorum::SOME_HONEST)
                && self.dissent(cx).all(is_seated))
    }

    /// The objections that are still unproven, to be kept once we go on.
    pub(super) fn into_objections(self, cx: &Context) -> Vec<Objection> {
        self.objections(cx).collect()
    }

    fn objections(&self, cx: &Context) -> impl Iterator<Item = Objection> {
        let claims = self.claims.answers().map(|(peer, &(epoch, hash))| Objection { peer, epoch, hash });
        claims.filter(|it| it.stands(cx))
    }

    /// The peers who name an epoch that we lack, each with its number.
    pub(super) fn dissent(&self, cx: &Context) -> impl Iterator<Item = (ValidatorId, EpochNumber)> {
        self.objections(cx).map(|it| (it.peer, it.epoch))
    }
}

/// The latest epoch that a peer has named.
#[derive(Debug, Clone, Copy)]
pub(super) struct Objection {
    pub(super) peer: ValidatorId,
    pub(super) epoch: EpochNumber,
    hash: Hash,
}

impl Objection {
    /// Whether we lack that epoch. The genesis has no rival.
    pub(super) fn stands(&self, cx: &Context) -> bool {
        self.epoch > 0 && cx.chain.epoch(self.epoch.into()).is_none_or(|ours| ours.hash != self.hash)
    }
}
