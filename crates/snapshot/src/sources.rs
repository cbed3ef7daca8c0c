//! The peers that a download asks. A peer keeps its seat only by delivering, and the [`Pacer`] says how much it is asked for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::ValidatorId;
use tidewater_rotor::{Pacer, Time};

/// How many peers are asked at a time. Each has 2 MB/s to spare for us even at full load.
const SEATS: usize = 32;

#[derive(Debug)]
struct Seat {
    /// When it was taken, or its peer last answered a request well.
    useful_at: Time,
    /// Of those with equal room, the one with the lowest is asked.
    turn: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Sources {
    seats: BTreeMap<ValidatorId, Seat>,
    turns: u64,
}

impl Sources {
    /// Gives the seats that are free, or have been of no use for `patience`, to peers from `draw`.
    pub(crate) fn renew(
        &mut self,
        now: Time,
        patience: Duration,
        draw: impl FnOnce(usize) -> Vec<ValidatorId>,
    ) {
        self.seats.retain(|_, seat| now < seat.useful_at + patience);
        if self.seats.len() < SEATS {
            for peer in draw(SEATS - self.seats.len()) {
                self.turns += 1;
                self.seats.entry(peer).or_insert(Seat { useful_at: now, turn: self.turns });
            }
        }
    }

    pub(crate) fn dismiss(&mut self, peer: ValidatorId) {
        self.seats.remove(&peer);
    }

    /// Whom to ask for so many fragments: the one with the most room, if that is enough.
    pub(crate) fn engage(&mut self, pacer: &mut Pacer, fragments: usize) -> Option<ValidatorId> {
        let with_room = self.seats.iter_mut().filter(|&(&peer, _)| pacer.room_at(peer) >= fragments);
        let (&peer, seat) =
            with_room.max_by_key(|(peer, seat)| (pacer.room_at(**peer), Reverse(seat.turn)))?;
        self.turns += 1;
        seat.turn = self.turns;
        pacer.on_asked(peer, fragments);
        Some(peer)
    }

    pub(crate) fn on_useful(&mut self, now: Time, peer: ValidatorId) {
        self.seats.entry(peer).and_modify(|seat| seat.useful_at = now);
    }
}
