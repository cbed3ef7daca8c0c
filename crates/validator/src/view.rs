//! The chain as this validator sees it, for the components that act on it.

use std::sync::Arc;

use tidewater_chain::{Committee, Window};
use tidewater_ledger::Ledger;
use tidewater_votor::Votor;

use crate::blocks::Blocks;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::peers::Peers;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) peers: &'a Peers,
    pub(crate) consensus: &'a Consensus,
    pub(crate) blocks: &'a Blocks,
}

/// Lends a [`View`] while another field is borrowed to be changed, which a method could not.
macro_rules! view {
    ($holder:ident) => {
        $crate::view::View {
            peers: &$holder.peers,
            consensus: &$holder.epoch.consensus,
            blocks: &$holder.blocks,
        }
    };
}
pub(crate) use view;

impl<'a> View<'a> {
    pub(crate) fn votor(self) -> &'a Votor {
        self.consensus.votor()
    }

    /// The committee of the epoch in play.
    pub(crate) fn committee(self) -> &'a Arc<Committee> {
        self.votor().committee()
    }

    pub(crate) fn ledger(self) -> &'a Ledger {
        self.blocks.ledger()
    }

    /// The slot of the block that we expect to end the epoch in play, once we have executed it.
    pub(crate) fn boundary_slot(self) -> Option<tidewater_chain::Slot> {
        let slot = self.blocks.held().announcements.boundary()?;
        (slot >= self.votor().first_slot() && !self.consensus.is_doubtful(slot)).then_some(slot)
    }

    /// See [`Consensus::next_live_window`].
    pub(crate) fn next_live_window(self, cx: &Context, window: Window) -> Window {
        self.consensus.next_live_window(cx, self.peers, window)
    }
}
