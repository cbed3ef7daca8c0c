//! Pieces of slots that have not begun here, and those that wait for room in our pace.
//!
//! They wait unchecked and are not relayed, so that a liar cannot spend its coming slots on an honest leader's time. An
//! honest piece is early only by as much as we lag, and is taken up as soon as we have caught up with it.

use std::collections::BTreeMap;

use tidewater_chain::{Slot, ValidatorId};
use tidewater_rotor::{Piece, Via};

/// A piece as it came.
#[derive(Debug)]
pub(crate) struct Arrival {
    pub(crate) from: ValidatorId,
    pub(crate) piece: Piece,
    /// As its message claims.
    pub(crate) via: Via,
    /// We are asked to relay it, and no more of its run follows.
    pub(crate) ends_run: bool,
}

#[derive(Debug)]
pub(crate) struct Early {
    waiting: BTreeMap<Slot, Vec<Arrival>>,
    /// How many more of each peer's pieces may wait, so that none can crowd out another's.
    room: Vec<usize>,
}

impl Early {
    pub(crate) fn new(room: Vec<usize>) -> Self {
        Self { waiting: BTreeMap::new(), room }
    }

    pub(crate) fn keep(&mut self, arrival: Arrival) {
        let room = &mut self.room[usize::from(arrival.from)];
        if let Some(left) = room.checked_sub(1) {
            *room = left;
            self.waiting.entry(arrival.piece.slice.header.slot).or_default().push(arrival);
        }
    }

    /// The slots that have pieces waiting.
    pub(crate) fn slots(&self) -> impl Iterator<Item = Slot> {
        self.waiting.keys().copied()
    }

    /// The `most` pieces of `slot` that came first.
    pub(crate) fn take(&mut self, slot: Slot, most: usize) -> Vec<Arrival> {
        let mut taken = self.waiting.remove(&slot).unwrap_or_default();
        if taken.len() > most {
            self.waiting.insert(slot, taken.split_off(most));
        }
        taken.iter().for_each(|arrival| self.room[usize::from(arrival.from)] += 1);
        taken
    }
}
