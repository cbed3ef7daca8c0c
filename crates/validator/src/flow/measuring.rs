//! Measures the way to every peer, so that what goes to all leaves for the farthest first.
//!
//! Sending to 1,200 peers takes tens of milliseconds. A near peer has that time to spare, and a far one has not.

use std::cmp::Reverse;

use rand::seq::SliceRandom;

use crate::{Message, Validator};

/// The order is renewed each time that this many peers have had their turn.
const TURNS_PER_ORDERING: usize = 16;

const NEWCOMERS_PER_TURN: usize = 32;

impl Validator {
    /// Pings one peer, in turn. To be called on every tick.
    pub(crate) fn measure_peers(&mut self) {
        let turn = self.presence.turn();
        let peer = ((turn + usize::from(self.me)) % self.committee().size()) as _;
        if peer != self.me && self.presence.start_ping(self.now, peer) {
            self.effects.send(peer, Message::Ping(self.now.as_micros() as u64));
        }
        self.measure_newcomers(turn);
        if turn.is_multiple_of(TURNS_PER_ORDERING) {
            self.order_peers();
        }
    }

    /// Pings some of the peers that are heard and have never been measured. In turn alone, 1,200 would take 24 s.
    fn measure_newcomers(&mut self, turn: usize) {
        let size = self.committee().size();
        let first = turn * NEWCOMERS_PER_TURN + usize::from(self.me);
        for peer in (first..first + NEWCOMERS_PER_TURN.min(size)).map(|place| (place % size) as _) {
            let is_new = self.presence.is_heard(self.now, peer) && !self.presence.is_measured(peer);
            if peer != self.me && is_new && self.presence.start_ping(self.now, peer) {
                self.effects.send(peer, Message::Ping(self.now.as_micros() as u64));
            }
        }
    }

    /// The farthest first, and among those about as far, by falling stake: so a quorum is reached soonest.
    pub(crate) fn order_peers(&mut self) {
        let distance = |peer| self.presence.steps_to(peer);
        let mut peers = self.peers.to_vec();
        peers.sort_by_cached_key(|&peer| Reverse((distance(peer), self.committee().stake(peer))));
        self.peers = peers.as_slice().into();
        // Shuffled, so that collectors who are near each other do not all begin with the same peers.
        peers.shuffle(&mut self.rng);
        peers.sort_by_cached_key(|&peer| distance(peer));
        self.nearest_peers = peers.into();
    }
}
