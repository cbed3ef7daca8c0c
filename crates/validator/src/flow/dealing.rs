//! Sends the pieces of our slices to their relays, and again when they do not arrive (white paper 2.2).

use tidewater_chain::{SliceHeader, ValidatorId};
use tidewater_rotor::{CodedSlice, Piece};

use crate::parts::dealer::Manner;
use crate::parts::echoes::is_echoed;
use crate::{Counter, Message, Recipients, Time, Validator};

impl Validator {
    /// Lines up the relays for a new block.
    pub(crate) fn seat_relays(&mut self) {
        // Having heard few, we may be the one who is cut off, and a block through few relays would overload them.
        let informed = self.committee().reaches(self.presence.heard_stake(), 60);
        let others_can = self.heard_peers().iter().any(|&peer| !self.household.contains(peer));
        let present = |relay| {
            let is_spared = others_can && self.household.contains(relay);
            !is_spared && (relay == self.me || !informed || self.presence.is_heard(self.now, relay))
        };
        let steps = |relay| if relay == self.me { 0 } else { self.presence.steps_to(relay) };
        let near = self.relays.seat_near(|relay| present(relay).then(|| steps(relay)), &mut self.rng);
        self.dealer.seat(self.relays.seat(present, &mut self.rng), near);
    }

    pub(crate) fn on_encoded(&mut self, coded: CodedSlice) {
        let SliceHeader { slot, index, .. } = coded.slice().header;
        let manner = self.leadership.being_coded.remove(&(slot, index)).unwrap_or_default();
        let (ours, witnesses) = self.deal(&coded, manner);
        if !ours.is_empty() {
            self.relay(ours);
        }
        self.echoes.expect(coded.clone(), witnesses);
        self.assembler.keep(self.now, coded);
    }

    /// Deals again, to other relays, the slices that did not reach theirs. Our own share is left out, for no
    /// validator relays a piece twice. To be called on every tick.
    pub(crate) fn repeat_lost_slices(&mut self) {
        for coded in self.echoes.take_lost(self.now) {
            self.effects.count(Counter::SlicesRepeated, 1);
            // It is overdue, but the queue that dropped it may still be full.
            let manner = Manner { hurried: false, gone_by: self.now + self.timing.tick * 8 / 5 };
            let (_, witnesses) = self.deal(&coded, manner);
            self.echoes.expect(coded, witnesses);
        }
    }

    /// Has each piece of our slice sent to its relay. Returns our own share, and who will echo the slice by when.
    fn deal(&mut self, coded: &CodedSlice, manner: Manner) -> (Vec<Piece>, Vec<(ValidatorId, Time)>) {
        let (mut ours, mut witnesses) = (Vec::new(), Vec::new());
        for hand in self.dealer.deal(self.now, coded, manner, &mut self.rng) {
            if hand.relay == self.me {
                ours.extend(hand.pieces.map(|index| coded.piece(index)));
                continue;
            }
            if is_echoed(&coded.slice().header, hand.pieces.clone()) {
                let due = |round_trip| (hand.relay, hand.at + round_trip + self.timing.tick * 3);
                witnesses.extend(self.presence.round_trip(hand.relay).map(due));
            }
            let message = |index| Message::Relay {
                piece: Box::new(coded.piece(index)),
                ends_run: index + 1 == hand.pieces.end,
            };
            let messages: Vec<_> = hand.pieces.clone().map(message).collect();
            self.effects.count(Counter::LeaderBytes, messages.iter().map(Message::size).sum());
            self.dealer.hold(&hand, messages);
        }
        (ours, witnesses)
    }

    pub(crate) fn flush_dealt(&mut self) {
        for (relay, messages) in self.dealer.take_due(self.now) {
            self.effects.send_all(Recipients::One(relay), messages);
        }
    }
}
