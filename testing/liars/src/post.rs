//! The ways in which a lying leader gets pieces to others.

use rand::seq::SliceRandom;
use tidewater_chain::{BlockId, Slot, ValidatorId};
use tidewater_rotor::{Piece, Relays};
use tidewater_validator::{Command, Message};

use super::plot::{Plot, send};
use super::witness::Order;

pub(super) struct Post<'a> {
    pub(super) relays: &'a Relays,
    pub(super) silent: &'a [ValidatorId],
    pub(super) slot: Slot,
    pub(super) out: Vec<Command>,
}

impl Post<'_> {
    /// Nobody forwards these, so nobody else learns of them.
    pub(super) fn directly(&mut self, to: &[ValidatorId], pieces: Vec<Piece>, plot: &mut Plot) {
        let pieces = just_enough(pieces, plot).into_iter().map(|piece| Message::Piece(Box::new(piece)));
        send(to, pieces.collect(), &mut self.out);
    }

    pub(super) fn by_relays(&mut self, pieces: Vec<Piece>, plot: &mut Plot) {
        let (me, peers) = (plot.me, plot.peers().collect::<Vec<_>>());
        let mut seating = self.relays.seat(|id| id == me || !self.silent.contains(&id), &mut plot.rng);
        for (relay, run) in seating.deal(pieces.len(), &mut plot.rng) {
            self.hand(relay, &pieces[run], me, &peers);
        }
    }

    /// With the gang as the only relays. `audience` is whom they all forward to.
    pub(super) fn by_accomplices(&mut self, audience: &[ValidatorId], pieces: Vec<Piece>, plot: &mut Plot) {
        let (pieces, mut relays) = (just_enough(pieces, plot), plot.gang.clone());
        relays.retain(|&id| id == plot.me || !self.silent.contains(&id));
        relays.shuffle(&mut plot.rng);
        for (&relay, run) in relays.iter().zip(pieces.chunks(pieces.len().div_ceil(relays.len()))) {
            self.hand(relay, run, plot.me, audience);
        }
    }

    /// The same, for an audience that the accomplices cannot work out.
    pub(super) fn by_order(&mut self, side: &[ValidatorId], pieces: Vec<Piece>, plot: &mut Plot) {
        let subject = BlockId { slot: self.slot, hash: pieces[0].slice.header.root };
        let order = Order { subject, side: side.to_vec(), with_vote: false };
        send(&plot.accomplices(), vec![order.to_message()], &mut self.out);
        self.by_accomplices(side, pieces, plot);
    }

    /// Hands a run to its relay. If that is us, it goes to `audience`.
    fn hand(&mut self, relay: ValidatorId, run: &[Piece], me: ValidatorId, audience: &[ValidatorId]) {
        let boxed = run.iter().cloned().map(Box::new);
        if relay == me {
            return send(audience, boxed.map(Message::Piece).collect(), &mut self.out);
        }
        let messages =
            (1..).zip(boxed).map(|(count, piece)| Message::Relay { piece, ends_run: count == run.len() });
        send(&[relay], messages.collect(), &mut self.out);
    }
}

/// The pieces needed and a few more, as the liar's upload is limited too.
fn just_enough(mut pieces: Vec<Piece>, plot: &mut Plot) -> Vec<Piece> {
    let needed = usize::from(pieces[0].slice.header.needed);
    pieces.shuffle(&mut plot.rng);
    pieces.truncate(needed + needed / 8 + 2);
    pieces
}
