//! Finds out whether datagrams stand in queues between us and our peers, where we cannot look.
//!
//! A wire takes the same time twice, however long it is, and a queue does not. So peers drawn by stake are pinged twice,
//! and we see by how much the two round trips differ. Liars can make only their own differ.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::context::Context;
use crate::peers::Peers;
use crate::policy::flow::{LEAST_PAIRS, PAIR_GAP, PAIRS};
use crate::{Message, Time};

#[derive(Debug)]
struct Ping {
    stamp: u64,
    sent_at: Time,
    round_trip: Option<Duration>,
}

#[derive(Debug)]
struct Pair {
    peer: ValidatorId,
    pings: Vec<Ping>,
}

impl Pair {
    fn difference(&self) -> Option<Duration> {
        let [first, second] = &self.pings[..] else { return None };
        Some(first.round_trip?.abs_diff(second.round_trip?))
    }
}

/// The latest pairs, the newest first.
#[derive(Debug, Default)]
pub(super) struct Soundings(VecDeque<Pair>);

impl Soundings {
    /// Sends one ping: the second of a pair if that is due, or else the first of a new one.
    pub(super) fn sound(&mut self, cx: &mut Context, peers: &Peers) {
        let is_due = self.0.get(PAIR_GAP).is_some_and(|pair| pair.pings.len() == 1);
        if !is_due {
            let Some(peer) = peers.trusted().draw(&mut cx.rng, 1).pop() else { return };
            self.0.truncate(PAIRS - 1);
            self.0.push_front(Pair { peer, pings: Vec::new() });
        }
        let (pair, stamp) = (&mut self.0[if is_due { PAIR_GAP } else { 0 }], peers.stamp(cx.now));
        pair.pings.push(Ping { stamp, sent_at: cx.now, round_trip: None });
        cx.effects.send(pair.peer, Message::Ping(stamp));
    }

    pub(super) fn on_pong(&mut self, now: Time, from: ValidatorId, stamp: u64) {
        let mut pings = self.0.iter_mut().filter(|pair| pair.peer == from).flat_map(|pair| &mut pair.pings);
        if let Some(ping) = pings.find(|ping| ping.stamp == stamp) {
            ping.round_trip.get_or_insert(now - ping.sent_at);
        }
    }

    /// By how much two thirds of the pairs that came back differ, at least. Pings that are lost say nothing either way.
    pub(super) fn unevenness(&self) -> Duration {
        let mut differences = Vec::from_iter(self.0.iter().filter_map(Pair::difference));
        differences.sort_unstable();
        if differences.len() < LEAST_PAIRS { Duration::ZERO } else { differences[differences.len() / 3] }
    }
}
