//! The peers that have lately sent something forged.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;

/// A forgery may come of a faulty machine or a stolen key, which get mended. One in this long costs us next to nothing.
const TERM: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Bans {
    ends_at: BTreeMap<ValidatorId, Time>,
}

impl Bans {
    /// Says whether `peer` was not banned already.
    pub(crate) fn ban(&mut self, now: Time, peer: ValidatorId) -> bool {
        self.ends_at.insert(peer, now + TERM).is_none()
    }

    pub(crate) fn contains(&self, peer: ValidatorId) -> bool {
        self.ends_at.contains_key(&peer)
    }

    /// Ends the bans whose term is over, and says whose.
    pub(crate) fn lift(&mut self, now: Time) -> impl Iterator<Item = ValidatorId> {
        self.ends_at.extract_if(.., move |_, at| now >= *at).map(|(peer, _)| peer)
    }
}
