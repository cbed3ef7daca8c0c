//! How much repair a validator serves.

use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;

/// How far ahead of its rate a bucket may be drawn.
const BURST: Duration = Duration::from_millis(125);

/// Token buckets, one for each peer and one for all, each kept as the time at which it will be full again.
#[derive(Debug, Clone)]
pub struct Budget {
    peer_bytes_per_s: u64,
    total_bytes_per_s: u64,
    peers: Vec<Time>,
    total: Time,
}

impl Budget {
    /// A budget for `peers` peers.
    pub fn new(peers: usize, peer_bytes_per_s: u64, total_bytes_per_s: u64) -> Self {
        Self { peer_bytes_per_s, total_bytes_per_s, peers: vec![Time::ZERO; peers], total: Time::ZERO }
    }

    /// Whether `peer` may be served now.
    pub fn allows(&self, now: Time, peer: ValidatorId) -> bool {
        self.peers[usize::from(peer)].max(self.total) <= now + BURST
    }

    /// Charges `peer` for `bytes`.
    pub fn charge(&mut self, now: Time, peer: ValidatorId, bytes: usize) {
        let draw = |full_at: &mut Time, bytes_per_s: u64| {
            *full_at =
                now.max(*full_at) + Duration::from_nanos(bytes as u64 * 1_000_000_000 / bytes_per_s.max(1));
        };
        draw(&mut self.peers[usize::from(peer)], self.peer_bytes_per_s);
        draw(&mut self.total, self.total_bytes_per_s);
    }
}
