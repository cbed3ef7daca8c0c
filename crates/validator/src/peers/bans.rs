//! Bans, which end by themselves.

use std::collections::BTreeMap;

use tidewater_chain::ValidatorId;

use crate::Time;
use crate::policy::peers::BAN_TERM;

#[derive(Debug, Default)]
pub(super) struct Bans {
    ends_at: BTreeMap<ValidatorId, Time>,
}

impl Bans {
    /// Says whether `peer` was not banned already.
    pub(super) fn ban(&mut self, now: Time, peer: ValidatorId) -> bool {
        self.ends_at.insert(peer, now + BAN_TERM).is_none()
    }

    pub(super) fn pardon(&mut self, peer: ValidatorId) {
        self.ends_at.remove(&peer);
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.ends_at.keys().copied()
    }

    pub(super) fn contains(&self, peer: ValidatorId) -> bool {
        self.ends_at.contains_key(&peer)
    }

    /// Ends the bans whose term is over.
    pub(super) fn lift(&mut self, now: Time) {
        self.ends_at.retain(|_, at| now < *at);
    }
}
