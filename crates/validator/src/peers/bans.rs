//! The peers that have lately sent something forged.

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

    pub(super) fn contains(&self, peer: ValidatorId) -> bool {
        self.ends_at.contains_key(&peer)
    }

    /// Ends the bans whose term is over, and says whose.
    pub(super) fn lift(&mut self, now: Time) -> impl Iterator<Item = ValidatorId> {
        self.ends_at.extract_if(.., move |_, at| now >= *at).map(|(peer, _)| peer)
    }
}
