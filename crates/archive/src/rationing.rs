//! Keeps a hand-over from filling the disk.
//!
//! Once a change of committee is known, a volume's blocks can go only after its new shares are there, and those take room. So the
//! volumes that anyone is waiting to drop go first, and on a disk that is nearly full they alone go on. Their blocks pay for the rest.

use std::collections::BTreeSet;

use tidewater_chain::ValidatorId;

use crate::calls::Calls;
use crate::context::Context;
use crate::shelf::Shelf;
use crate::{Space, Volume};

/// It takes seconds to show that a peer is waiting, so this many volumes count from the one that it calls for.
const AWAITED_AHEAD: Volume = 4;

#[derive(Default)]
pub(crate) struct Rationing {
    calls: Calls,
    pub(crate) space: Space,
    /// The volumes whose new shares we lack, and hold up dropping here or at a peer.
    pub(crate) awaited: BTreeSet<Volume>,
}

impl Rationing {
    pub(crate) fn on_call(&mut self, cx: &Context, shelf: &Shelf, peer: ValidatorId, volume: Volume) {
        if shelf.short().contains(&volume) {
            self.calls.on_call(cx, peer, volume);
        }
    }

    /// We are waiting to drop `ours`, and the copies that are under way will take the `promised` bytes.
    pub(crate) fn turn(&mut self, cx: &mut Context, shelf: &mut Shelf, ours: Option<Volume>, promised: u64) {
        self.calls.sweep(cx, |it| shelf.short().contains(it));
        let waiting = self.calls.waiting().map(|(_, volume)| volume).chain(ours);
        self.awaited = waiting.flat_map(|it| shelf.short().range(it..it + AWAITED_AHEAD)).copied().collect();
        // Two can be in the making, and a file can triple.
        let largest =
            self.awaited.iter().take(2 * AWAITED_AHEAD as usize).filter_map(|&it| cx.disk.size(it)).max();
        let promised = promised.max(2 * 3 * largest.unwrap_or(0));
        let space = if shelf.short().is_empty() { Space::Ample } else { cx.disk.space(promised) };
        if space < std::mem::replace(&mut self.space, space) {
            shelf.postpone_remaking();
        }
        // That goes one volume at a time, and needs no former holder, who may well be why the disk is full.
        if space == Space::Scant {
            self.awaited.iter().for_each(|&volume| shelf.remake(volume..=volume));
        }
    }
}
