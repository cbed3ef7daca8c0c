//! Sends the pieces of our slices to their relays, and again when they do not arrive (white paper 2.2).
//!
//! The code is made for losses that are spread out, but a full queue drops all that comes for some milliseconds. And in
//! a large committee, relays that all begin their long fan-outs at once are what fills such queues. So a slice that has
//! time to spare leaves a part at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::{Delivery, SliceHeader, Slot, ValidatorId, quorum};
use tidewater_rotor::{CodedSlice, Piece, Redundancy, Relays, Seating};

use super::echoes::{Echo, Echoes};
use crate::context::Context;
use crate::message::echoed_piece;
use crate::peers::Peers;
use crate::policy::leader::{LONGEST_SPREAD, PARTS};
use crate::{Counter, Message, Recipients, Time};

/// One relay's pieces, and when they leave.
#[derive(Debug)]
struct Hand {
    relay: ValidatorId,
    pieces: Vec<usize>,
    at: Time,
}

#[derive(Debug)]
pub(super) struct Dealer {
    relays: Relays,
    seating: Option<Seating>,
    /// See [`Seating::excuse`].
    liars_gain_percent: u8,
    /// By when each must have left.
    being_coded: BTreeMap<(Slot, u8), Time>,
    waiting: BTreeMap<Time, Vec<(ValidatorId, Vec<Message>)>>,
    echoes: Echoes,
    /// When the last slice that was dealt again has left.
    repeated_by: Time,
    /// When we last looked for one that is lost.
    looked_at: Time,
}

impl Dealer {
    pub(super) fn new(relays: Relays) -> Self {
        let (being_coded, waiting, echoes, repeated_by, looked_at) = Default::default();
        Self {
            relays,
            seating: None,
            liars_gain_percent: 0,
            being_coded,
            waiting,
            echoes,
            repeated_by,
            looked_at,
        }
    }

    /// Lines up the relays for a new block.
    pub(super) fn seat(&mut self, cx: &mut Context, peers: &Peers) {
        let (presence, me, now) = (peers.presence(), cx.me, cx.now);
        // Having heard few, we may be the one who is cut off, and a block through few relays would overload them.
        let informed = peers.committee().reaches(presence.heard_stake(), quorum::CERTIFICATE);
        let others_can = peers.heard(now).iter().any(|&peer| !peers.is_in_household(peer));
        let present = |relay| {
            let is_spared = others_can && peers.is_in_household(relay);
            !is_spared && (relay == me || !informed || presence.is_heard(now, relay))
        };
        let mut seating = self.relays.seat(present, &mut cx.rng);
        self.liars_gain_percent = seating.excuse(|relay| presence.trails(now, relay));
        self.seating = Some(seating);
    }

    /// What keeps the margin of `redundancy`, now that liars may hold more of the seats.
    pub(super) fn redundancy(&self, redundancy: Redundancy) -> Redundancy {
        redundancy.despite_loss(self.liars_gain_percent)
    }

    /// Says by when a slice that is being coded must have left.
    pub(super) fn expect(&mut self, slot: Slot, index: u8, gone_by: Time) {
        self.being_coded.insert((slot, index), gone_by);
    }

    /// Has each piece sent to its relay, and returns our own share.
    pub(super) fn deal(&mut self, cx: &mut Context, peers: &Peers, coded: CodedSlice) -> Vec<Piece> {
        let SliceHeader { slot, index, .. } = coded.slice().header;
        let gone_by = self.being_coded.remove(&(slot, index)).unwrap_or_default();
        let all = Vec::from_iter(0..coded.total());
        self.deal_by(cx, peers, (coded, all), gone_by)
    }

    /// Deals again, to other relays, the pieces of a slice of which too many did not reach theirs. Our own share is left out, for no
    /// validator relays a piece twice.
    ///
    /// Slices go one at a time, for every relay sends its piece to all. If we have just been stopped, the echoes are still unread.
    pub(super) fn repeat_lost(&mut self, cx: &mut Context, peers: &Peers) {
        let was_stopped = cx.now > std::mem::replace(&mut self.looked_at, cx.now) + cx.timing.jitter;
        if !was_stopped
            && cx.now >= self.repeated_by
            && let Some(lost) = self.echoes.take_lost(cx.now)
        {
            self.repeated_by = cx.now + cx.timing.repeat_spread;
            cx.effects.count(Counter::SlicesRepeated, 1);
            self.deal_by(cx, peers, lost, self.repeated_by);
        }
    }

    pub(super) fn on_echo(&mut self, now: Time, from: ValidatorId, slot: Slot, slice: u8) {
        self.echoes.hear(now, from, slot, slice);
    }

    pub(super) fn forget(&mut self, is_over: impl Fn(Slot) -> bool) {
        self.echoes.forget(is_over);
    }

    pub(super) fn tally_echoes(&mut self, now: Time) -> Vec<Delivery> {
        self.echoes.tally(now)
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.waiting.first_key_value().map(|(&at, _)| at)
    }

    pub(super) fn flush(&mut self, cx: &mut Context) {
        for (relay, messages) in self.waiting.extract_if(..=cx.now, |_, _| true).flat_map(|(_, hands)| hands)
        {
            cx.effects.send_all(Recipients::One(relay), messages);
        }
    }

    fn deal_by(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        (coded, dealt): (CodedSlice, Vec<usize>),
        gone_by: Time,
    ) -> Vec<Piece> {
        let (mut ours, mut echoes, header) = (Vec::new(), Vec::new(), coded.slice().header);
        // An echo waits while either end executes or commits a block, which takes longer the larger blocks are.
        let margin = Duration::from_micros(cx.chain.scaled(cx.timing.echo_margin.as_micros() as u64));
        for Hand { relay, pieces, at } in self.hands(cx, peers, &dealt, gone_by) {
            if relay == cx.me {
                ours.extend(pieces.iter().map(|&index| coded.piece(index)));
                continue;
            }
            let echoed = Vec::from_iter(pieces.iter().copied().filter(|&it| echoed_piece(&header, it) == it));
            if let Some(round_trip) = peers.presence().round_trip(relay).filter(|_| !echoed.is_empty()) {
                echoes.push(Echo::new(relay, echoed, at + round_trip + margin));
            }
            let message = |index: &usize| Message::Relay {
                piece: Box::new(coded.piece(*index)),
                ends_run: Some(index) == pieces.last(),
            };
            let messages: Vec<_> = pieces.iter().map(message).collect();
            cx.effects.count(Counter::LeaderBytes, messages.iter().map(Message::size).sum());
            self.waiting.entry(at).or_default().push((relay, messages));
        }
        self.echoes.expect(coded, echoes);
        ours
    }

    fn hands(&mut self, cx: &mut Context, peers: &Peers, dealt: &[usize], gone_by: Time) -> Vec<Hand> {
        let Some(seating) = &mut self.seating else { return Vec::new() };
        let hands = seating.deal(dealt.len(), &mut cx.rng);
        let longest = if cx.has_long_fan_outs(peers.committee()) { LONGEST_SPREAD } else { Duration::ZERO };
        let (step, count) = (gone_by.saturating_since(cx.now).min(longest) / PARTS as u32, hands.len());
        let at = |place: usize| cx.now + step * (place * PARTS / count) as u32;
        (0..)
            .zip(hands)
            .map(|(place, (relay, run))| Hand { relay, pieces: dealt[run].to_vec(), at: at(place) })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Bench;
    use crate::{Command, Note};

    /// When each hand of a full slice leaves, in milliseconds.
    fn departures(validators: usize, gone_by_ms: u64) -> Vec<u128> {
        let Bench { mut cx, peers, relays, .. } = Bench::new(&vec![1; validators]);
        let mut dealer = Dealer::new(relays);
        dealer.seat(&mut cx, &peers);
        let all = Vec::from_iter(0..256);
        let gone_by = Time::from_millis(gone_by_ms);
        dealer
            .hands(&mut cx, &peers, &all, gone_by)
            .iter()
            .map(|hand| hand.at.since_start().as_millis())
            .collect()
    }

    #[test]
    fn a_leader_that_was_stopped_reads_its_echoes_first_and_then_deals_one_slice_again_at_a_time() {
        let mut bench = Bench::new(&[1; 20]);
        let mut dealer = Dealer::new(bench.relays.clone());
        dealer.seat(&mut bench.cx, &bench.peers);
        for index in 0..12 {
            let coded =
                CodedSlice::encode(1, index, false, vec![0; 9_000], Redundancy::LEAST, &*bench.cx.signer);
            dealer.echoes.expect(coded, vec![Echo::new(1, vec![0], Time::from_millis(100))]);
        }
        let repeats = [300, 20, 20, 20].map(|ms| {
            bench.wait(Duration::from_millis(ms));
            dealer.repeat_lost(&mut bench.cx, &bench.peers);
            let is_repeat =
                |it: &&Command| matches!(it, Command::Note(Note::Count(Counter::SlicesRepeated, _)));
            bench.commands().iter().filter(is_repeat).count()
        });
        assert_eq!(repeats, [0, 1, 0, 1]);
    }

    #[test]
    fn a_slice_is_spread_only_in_a_large_committee_and_only_over_the_time_that_it_has() {
        let last = |validators, gone_by_ms| departures(validators, gone_by_ms).into_iter().max().unwrap();
        assert_eq!([last(200, 400), last(200, 16), last(200, 0), last(16, 400)], [42, 14, 0, 0]);
        assert_eq!(departures(200, 400).into_iter().filter(|&at| at == 0).count(), 200 / PARTS);
    }
}
