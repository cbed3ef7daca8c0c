//! Keeps retired keys from leading a validator that is behind onto a history of their own.

use tidewater_chain::{EpochNumber, ValidatorId, epoch_of};

use super::Lifecycle;
use crate::context::Context;
use crate::peers::Peers;
use crate::{EpochMessage, Halt, Message};

impl Lifecycle {
    pub(crate) fn on_begun(&mut self, epoch: EpochNumber) {
        self.begun = self.begun.max(epoch);
    }

    /// Whether to drop a `message` that could do so.
    pub(crate) fn shuns(&self, cx: &Context, from: ValidatorId, message: &Message) -> bool {
        // A change that we followed before then could unseat the very peers who know better.
        let unheard = self.hearsay.as_ref().filter(|_| self.hearing.is_some());
        match message {
            // A block is taken only if it has the hash that we asked for.
            Message::Ping(_) | Message::Pong { .. } | Message::Block(_) => false,
            _ if self.has_retired(cx, from) => true,
            Message::Epoch(EpochMessage::Status { .. }) => unheard.is_some(),
            _ => unheard.is_some_and(|it| cx.chain.latest_epoch().number > it.known),
        }
    }

    /// Whether `peer` has no seat in an epoch that has begun, and that our ledger has yet to reach, or in any later one.
    fn has_retired(&self, cx: &Context, peer: ValidatorId) -> bool {
        epoch_of(cx.tip_slot) < self.begun.into()
            && !cx.chain.epochs().skip(self.begun as usize).any(|it| it.committee.contains(peer))
    }

    /// To be called on every tick.
    pub(crate) fn poll_dispute(&self, cx: &Context, peers: &Peers) -> Option<Halt> {
        self.hearsay.as_ref()?.disputant(cx, peers).map(Halt::Disputed)
    }
}
