//! What honest leaders and relays may send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{Chain, SliceHeader, Slot, ValidatorId, Window};
use tidewater_validator::Message;

use super::{Verdict, require};

pub(super) struct Conduct {
    chain: Arc<Chain>,
    /// For each validator, the last window that its disk says that it leads.
    led: Vec<Window>,
    /// For each validator, the pieces that it has forwarded since it started.
    forwarded: Vec<BTreeSet<(Slot, u8, u8)>>,
    /// What honest leaders have sent.
    slices: BTreeMap<Slot, Vec<SliceHeader>>,
}

impl Conduct {
    pub(super) fn new(chain: Arc<Chain>, validators: usize) -> Self {
        let (led, forwarded) = (vec![Window(0); validators], vec![BTreeSet::new(); validators]);
        Self { chain, led, forwarded, slices: BTreeMap::new() }
    }

    pub(super) fn on_start(&mut self, id: ValidatorId, led: Slot) {
        self.led[usize::from(id)] = Window::of(led);
        self.forwarded[usize::from(id)].clear();
    }

    pub(super) fn on_leading(&mut self, id: ValidatorId, slot: Slot) {
        self.led[usize::from(id)] = Window::of(slot).max(self.led[usize::from(id)]);
    }

    pub(super) fn on_send(&mut self, id: ValidatorId, message: &Message) -> Verdict {
        let (Message::Relay { piece, .. } | Message::Piece(piece)) = message else { return Ok(()) };
        let header = piece.slice.header;
        if matches!(message, Message::Piece(_)) {
            let first = self.forwarded[usize::from(id)].insert((header.slot, header.index, piece.index));
            require!(first, "relays once", "{id} forwards piece {} of {header:?} again", piece.index);
        }
        let sent = self.slices.entry(header.slot).or_default();
        if sent.contains(&header) || self.chain.leader(header.slot) != id {
            return Ok(());
        }
        let claimed = self.led[usize::from(id)] >= Window::of(header.slot);
        require!(claimed, "durable first", "{id} sends {header:?} before its disk says that it leads");
        let beyond = |a: &SliceHeader, b: &SliceHeader| a.last && b.index > a.index;
        let rival = sent
            .iter()
            .copied()
            .find(|it| it.index == header.index || beyond(it, &header) || beyond(&header, it));
        sent.push(header);
        require!(rival.is_none(), "no conflict", "{id} sends {header:?} after {rival:?}");
        Ok(())
    }
}
