//! How much repair a validator serves.

use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;

/// How far ahead of its rate a bucket may be drawn.
const BURST: Duration = Duration::from_millis(125);

/// A peer is modest while it is at most this far ahead of an equal share of the total rate.
const MODEST_LEAD: Duration = Duration::from_secs(1);

/// What a refused request adds to that lead, so that a peer that never stops asking never counts as modest.
const REFUSAL_LEAD: Duration = Duration::from_millis(20);

/// The longest that a peer's greed is remembered, so that one that has caught up soon counts as modest again.
const MAX_LEAD: Duration = Duration::from_secs(10);

/// Token buckets, each kept as the time at which it will be full again.
///
/// There is one for each peer and one for all. The bottom half of the common one is kept for modest peers. Otherwise two
/// that flood would take each token as it came, and nobody else would ever be served.
#[derive(Debug, Clone)]
pub struct Budget {
    peer_bytes_per_s: u64,
    total_bytes_per_s: u64,
    peers: Vec<Peer>,
    total: Time,
}

#[derive(Debug, Clone, Copy, Default)]
struct Peer {
    limit: Time,
    equal_share: Time,
}

impl Budget {
    /// A budget for `peers` peers.
    pub fn new(peers: usize, peer_bytes_per_s: u64, total_bytes_per_s: u64) -> Self {
        Self { peer_bytes_per_s, total_bytes_per_s, peers: vec![Peer::default(); peers], total: Time::ZERO }
    }

    /// Whether a request of `peer` may be served now. A refusal counts against its modesty.
    pub fn allows(&mut self, now: Time, peer: ValidatorId) -> bool {
        let Peer { limit, equal_share } = &mut self.peers[usize::from(peer)];
        let depth = if *equal_share <= now + MODEST_LEAD { 2 * BURST } else { BURST };
        let allowed = *limit <= now + BURST && self.total <= now + depth;
        if !allowed {
            *equal_share = (now.max(*equal_share) + REFUSAL_LEAD).min(now + MAX_LEAD);
        }
        allowed
    }

    /// Charges `peer` for `bytes` if its request may be served now, and says whether it may.
    pub fn spend(&mut self, now: Time, peer: ValidatorId, bytes: usize) -> bool {
        let allowed = self.allows(now, peer);
        if allowed {
            self.charge(now, peer, bytes);
        }
        allowed
    }

    /// Charges `peer` for `bytes`.
    pub fn charge(&mut self, now: Time, peer: ValidatorId, bytes: usize) {
        let drawn = |full_at: Time, bytes_per_s: u64| {
            now.max(full_at) + Duration::from_nanos(bytes as u64 * 1_000_000_000 / bytes_per_s.max(1))
        };
        let share_bytes_per_s = self.total_bytes_per_s / self.peers.len() as u64;
        let Peer { limit, equal_share } = &mut self.peers[usize::from(peer)];
        *limit = drawn(*limit, self.peer_bytes_per_s);
        *equal_share = drawn(*equal_share, share_bytes_per_s).min(now + MAX_LEAD);
        self.total = drawn(self.total, self.total_bytes_per_s);
    }
}
