//! Finds out whether datagrams stand in queues between us and our peers, where we cannot look.
//!
//! A wire takes the same time twice, however long it is, and a queue does not. So peers drawn by stake are pinged twice,
//! and we see by how much the two round trips differ. Liars can make only their own differ.
//!
//! The same pings tell a partition from a line that drops: the one loses all that goes to some peers, the other some to all.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_chain::{Committee, ValidatorId};

use crate::context::Context;
use crate::peers::Peers;
use crate::policy::flow::{
    CUT_CONTRAST, CUT_PAIRS, FOLLOWED_PERCENT, GAP_PAIRS, GAP_SILENT, LEAST_PAIRS, PAIR_GAP, PAIRS,
    YOUNG_PAIRS,
};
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
    /// Whether it was voting when the pair began. One who has long been down says nothing of the network.
    was_heard: bool,
    pings: Vec<Ping>,
}

impl Pair {
    fn difference(&self) -> Option<Duration> {
        let [first, second] = &self.pings[..] else { return None };
        Some(first.round_trip?.abs_diff(second.round_trip?))
    }

    fn answers(&self) -> Option<usize> {
        self.was_heard.then(|| self.pings.iter().filter(|ping| ping.round_trip.is_some()).count())
    }
}

#[derive(Debug, Default)]
pub(super) struct Soundings {
    /// The pairs of the last two seconds, the newest first.
    pairs: VecDeque<Pair>,
}

impl Soundings {
    /// Sends one ping: the second of a pair if that is due, or else the first of a new one.
    pub(super) fn sound(&mut self, cx: &mut Context, peers: &Peers) {
        let is_due = self.pairs.get(PAIR_GAP).is_some_and(|pair| pair.pings.len() == 1);
        if !is_due {
            let Some(peer) = peers.trusted().draw(&mut cx.rng, 1).pop() else { return };
            self.pairs.truncate(2 * PAIRS - 1);
            let was_heard = peers.presence().is_heard_within(cx.now, peer, cx.timing.stall);
            self.pairs.push_front(Pair { peer, was_heard, pings: Vec::new() });
        }
        let (pair, stamp) = (&mut self.pairs[if is_due { PAIR_GAP } else { 0 }], peers.stamp(cx.now));
        pair.pings.push(Ping { stamp, sent_at: cx.now, round_trip: None });
        cx.effects.send(pair.peer, Message::Ping(stamp));
    }

    pub(super) fn on_pong(&mut self, now: Time, from: ValidatorId, stamp: u64) {
        let mut pings =
            self.pairs.iter_mut().filter(|pair| pair.peer == from).flat_map(|pair| &mut pair.pings);
        if let Some(ping) = pings.find(|ping| ping.stamp == stamp) {
            ping.round_trip.get_or_insert(now - ping.sent_at);
        }
    }

    /// By how much two thirds of the pairs that came back differ, at least. Pings that are lost say nothing either way.
    pub(super) fn unevenness(&self) -> Duration {
        let mut differences = Vec::from_iter(self.pairs.iter().take(PAIRS).filter_map(Pair::difference));
        differences.sort_unstable();
        if differences.len() < LEAST_PAIRS { Duration::ZERO } else { differences[differences.len() / 3] }
    }

    /// Whether, a second ago, many peers had fallen wholly silent while others lost nothing. A line that drops leaves many
    /// pairs half answered. One that stops for a time silences all at once, so its silent pairs are not among whole ones.
    pub(super) fn show_a_cut(&self) -> bool {
        let answers = || self.pairs.iter().skip(PAIRS).filter_map(Pair::answers);
        let [silent, half] = [0, 1].map(|count| answers().filter(|&it| it == count).count());
        let contrasts = answers().zip(answers().skip(1)).filter(|(one, next)| one.abs_diff(*next) == 2);
        silent >= CUT_PAIRS && contrasts.count() >= half + CUT_CONTRAST
    }

    /// Whether more peers than lie were out of reach for a moment of the last two seconds. A cut that is too short to be
    /// sure of still shows so. Pings that stand in a queue do not: they are missed only once later ones have come back.
    pub(super) fn show_a_gap(&self, committee: &Committee) -> bool {
        let pairs = self.pairs.iter().skip(YOUNG_PAIRS).filter_map(|pair| Some((pair.peer, pair.answers()?)));
        Vec::from_iter(pairs.skip_while(|&(_, answers)| answers < 2)).windows(GAP_PAIRS).any(|run| {
            let with = |count| run.iter().filter(move |it| it.1 == count).map(|it| it.0);
            let (silent, half) = (with(0).count(), with(1).count());
            let stake = BTreeSet::from_iter(with(0)).into_iter().map(|peer| committee.stake(peer)).sum();
            silent >= half + GAP_SILENT || (silent > 2 * half && committee.reaches(stake, FOLLOWED_PERCENT))
        })
    }
}
