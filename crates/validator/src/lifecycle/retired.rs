//! Finds out which epochs are the true ones, and which has begun, before retired keys can say otherwise.

use rand::Rng;
use tidewater_chain::{EpochNumber, Slot, ValidatorId, epoch_of};

use super::{Awaited, Lifecycle, Rejoin};
use crate::context::Context;
use crate::{EpochMessage, Message, Welcome};

impl Lifecycle {
    /// The epoch of our trusted hash, while we cannot tell whether it has begun.
    pub(crate) fn awaited_epoch(&self) -> Option<EpochNumber> {
        self.awaited.as_ref().map(|it| it.epoch)
    }

    /// Whether no epoch that we know has our trusted hash.
    pub(crate) fn lacks_trusted_epoch(&self) -> bool {
        self.sought.is_some()
    }

    /// Takes an answer to a hello, whatever its sender's epoch or seat.
    pub(crate) fn on_any_welcome(&mut self, from: ValidatorId, welcome: &Welcome) {
        self.awaited.iter_mut().for_each(|it| it.on_welcome(from, welcome));
    }

    /// To be called on every tick, with the first slot of our epoch.
    pub(super) fn ask_if_begun(&mut self, cx: &mut Context, first_slot: Slot) {
        let found = self.sought.and_then(|hash| cx.chain.epochs().find(|it| it.hash == hash));
        if let Some(epoch) = found.map(|it| it.number) {
            // The block that announces an epoch is final in the one before.
            cx.chain.on_begun(epoch.min(cx.chain.latest_epoch().number.saturating_sub(1)));
            let nonce = cx.rng.random();
            (self.sought, self.awaited) = (None, Some(Awaited::new(cx, epoch, nonce)));
        }
        if let Some(epoch) = self.awaited_epoch().filter(|&it| epoch_of(first_slot) >= it.into()) {
            cx.chain.on_begun(epoch);
        }
        let has_confirmed_log = self.rejoin().is_some_and(Rejoin::has_confirmed_log);
        self.awaited
            .take_if(|it| it.epoch <= cx.chain.surely_begun().number || it.advance(cx, has_confirmed_log));
        cx.chain.presume_begun(self.awaited_epoch().unwrap_or(0));
    }

    /// Whether to drop a `message`, for the epochs are in doubt.
    pub(crate) fn shuns(&self, cx: &Context, message: &Message) -> bool {
        // A change that we followed before then could unseat the very peers who know better.
        let unheard = self.hearsay.as_ref().filter(|_| self.hearing.is_some());
        match message {
            // A block is taken only if it has the hash that we asked for.
            Message::Ping(_) | Message::Pong { .. } | Message::Block(_) => false,
            Message::Epoch(it) if self.sought.is_some() => matches!(it, EpochMessage::End(_)),
            _ if self.sought.is_some() => true,
            Message::Epoch(EpochMessage::Status { .. }) => unheard.is_some(),
            _ if unheard.is_some() => unheard.is_some_and(|it| cx.chain.latest_epoch().number > it.known),
            Message::Epoch(it) if !matches!(it, EpochMessage::End(_)) => false,
            // So could one that we followed while they prove another.
            _ => {
                cx.chain.epoch_after(cx.tip_slot).is_some()
                    && self.hearsay.as_ref().is_some_and(|it| !it.is_agreed(cx))
            }
        }
    }

    /// The peers who are to prove the epoch that they have named, each with its number.
    pub(crate) fn dissenters(&self, cx: &Context) -> Vec<(ValidatorId, EpochNumber)> {
        let late = self.objections.iter().filter(|it| it.stands(cx)).map(|it| (it.peer, it.epoch));
        self.hearsay
            .iter()
            .filter(|_| self.hearing.is_none())
            .flat_map(|it| it.dissent(cx))
            .chain(late)
            .collect()
    }

    /// To be called as we join.
    pub(super) fn end_hearsay(&mut self, cx: &Context) {
        self.objections.extend(self.hearsay.take().into_iter().flat_map(|it| it.into_objections(cx)));
    }
}
