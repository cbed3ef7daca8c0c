//! What peers say of the epochs, for a validator that has no log and no trusted hash.
//!
//! Retired keys can prove a history of their own, and it cannot tell which of two is true. So it hears all the peers that it knows
//! before it follows any, and goes on only if they all tell of the same one.

use std::collections::BTreeMap;

use tidewater_chain::{Committee, EpochNumber, Hash, ValidatorId};

use super::Calls;
use crate::context::Context;
use crate::peers::Peers;
use crate::{EpochMessage, Message};

#[derive(Debug)]
pub(super) struct Hearsay {
    /// The latest epoch that was known at the start.
    pub(super) known: EpochNumber,
    claims: BTreeMap<ValidatorId, (EpochNumber, Hash)>,
    calls: Calls,
}

impl Hearsay {
    pub(super) fn new(cx: &Context, committee: &Committee) -> Self {
        let known = cx.chain.latest_epoch().number;
        Self {
            known,
            claims: BTreeMap::new(),
            calls: Calls::new(cx.me, committee.size().max(usize::from(cx.me) + 1)),
        }
    }

    /// Peers tell of their epochs unasked only if we seem to lack some. Nothing is sent on a chain that has had no change.
    pub(super) fn ask(&mut self, cx: &mut Context, committee: &Committee) {
        let is_wanted = |id| self.known > 0 && committee.contains(id) && !self.claims.contains_key(&id);
        for peer in self.calls.next(cx.now, cx.timing.hello_interval, is_wanted) {
            cx.effects.send(
                peer,
                Message::Epoch(EpochMessage::Status { known: 0, hash: cx.chain.id(), active: 0 }),
            );
        }
    }

    pub(super) fn on_status(&mut self, peer: ValidatorId, latest: EpochNumber, hash: Hash) {
        self.claims.insert(peer, (latest, hash));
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
        self.claims.iter().filter_map(|(&peer, &(epoch, hash))| {
            cx.chain.epoch(epoch.into()).is_none_or(|ours| ours.hash != hash).then_some((peer, epoch))
        })
    }
}
