//! What peers say of the epochs, for a validator that has no log and no trusted hash.
//!
//! Retired keys can prove a history of their own, and it cannot tell which of two is true. So it hears all the peers that it knows
//! before it follows any, and goes on only if they all tell of the same one.

use std::sync::Arc;

use tidewater_chain::{Committee, EpochNumber, Hash, ValidatorId};

use crate::context::Context;
use crate::peers::Peers;
use crate::poll::Poll;
use crate::{EpochMessage, Message};

#[derive(Debug)]
pub(super) struct Hearsay {
    /// The latest epoch that was known at the start.
    pub(super) known: EpochNumber,
    /// That of the start. A forged change may unseat the very peer who knows better, so these are asked in any epoch.
    committee: Arc<Committee>,
    claims: Poll<(EpochNumber, Hash)>,
}

impl Hearsay {
    pub(super) fn new(cx: &Context, committee: &Arc<Committee>) -> Self {
        let known = cx.chain.latest_epoch().number;
        Self { known, committee: committee.clone(), claims: Poll::new(cx, committee) }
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

    /// Whether we have every epoch that has been named.
    pub(super) fn is_agreed(&self, cx: &Context) -> bool {
        self.dissent(cx).next().is_none()
    }

    /// A peer whose epoch we will never have: ours is another, or it is banned, as for a proof that does not follow from ours.
    pub(super) fn disputant(&self, cx: &Context, peers: &Peers) -> Option<ValidatorId> {
        let latest = cx.chain.latest_epoch().number;
        self.dissent(cx).find(|&(peer, epoch)| epoch <= latest || peers.is_banned(peer)).map(|(peer, _)| peer)
    }

    fn dissent(&self, cx: &Context) -> impl Iterator<Item = (ValidatorId, EpochNumber)> {
        self.claims.answers().filter_map(|(peer, &(epoch, hash))| {
            cx.chain.epoch(epoch.into()).is_none_or(|ours| ours.hash != hash).then_some((peer, epoch))
        })
    }
}
