//! What peers say of the epochs, for a validator that has no log and nobody else to ask.
//!
//! Retired keys can prove a history of their own, and it cannot tell which of two is true. So it hears all the peers that it knows
//! before it follows any, and goes on only if they all tell of the same one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::{EpochNumber, Hash, ValidatorId};

use crate::Time;
use crate::context::Context;

/// How long the proof of an epoch that a peer has named may take to come.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Hearsay {
    /// The latest epoch that was known at the start.
    pub(super) known: EpochNumber,
    claims: BTreeMap<ValidatorId, (EpochNumber, Hash)>,
    /// The latest epoch, and since when we have waited for a later one.
    waiting: (EpochNumber, Time),
}

impl Hearsay {
    pub(super) fn new(cx: &Context) -> Self {
        let known = cx.chain.latest_epoch().number;
        Self { known, claims: BTreeMap::new(), waiting: (known, cx.now) }
    }

    pub(super) fn on_status(&mut self, peer: ValidatorId, latest: EpochNumber, hash: Hash) {
        self.claims.insert(peer, (latest, hash));
    }

    /// Whether we have every epoch that has been named.
    pub(super) fn is_agreed(&self, cx: &Context) -> bool {
        self.dissent(cx).next().is_none()
    }

    /// To be called on every tick. Gives a peer whose epoch we will never have.
    pub(super) fn poll_dispute(&mut self, cx: &Context) -> Option<ValidatorId> {
        let latest = cx.chain.latest_epoch().number;
        if self.is_agreed(cx) || latest > self.waiting.0 {
            self.waiting = (latest, cx.now);
        }
        let is_overdue = cx.now >= self.waiting.1 + PATIENCE;
        self.dissent(cx).find(|&(_, epoch)| epoch <= latest || is_overdue).map(|(peer, _)| peer)
    }

    fn dissent(&self, cx: &Context) -> impl Iterator<Item = (ValidatorId, EpochNumber)> {
        self.claims.iter().filter_map(|(&peer, &(epoch, hash))| {
            cx.chain.epoch(epoch.into()).is_none_or(|ours| ours.hash != hash).then_some((peer, epoch))
        })
    }
}
