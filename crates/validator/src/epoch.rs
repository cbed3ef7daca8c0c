//! The components that belong to one committee, and are built anew for the next.

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{BlockId, Committee, Recovered, Slot};
use tidewater_votor::Votor;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::leader::Leader;
use crate::witnesses::Witnesses;

/// All that votes, bears witness or leads in an epoch's slots. Those are consecutive, so within it they may be subtracted.
pub(crate) struct Epoch {
    pub(crate) consensus: Consensus,
    pub(crate) witnesses: Witnesses,
    pub(crate) leader: Leader,
}

impl Epoch {
    /// `committee` decides the slots from `first_slot` on. `tip` is the last final block, which is of the epoch before if
    /// this one has none yet. `spread` is added to each of our timeouts.
    pub(crate) fn new(
        cx: &Context,
        committee: &Arc<Committee>,
        first_slot: Slot,
        tip: BlockId,
        log: &Recovered,
        spread: Duration,
    ) -> Self {
        let votor = Votor::new(committee.clone(), first_slot, cx.me, cx.signer.clone(), tip);
        Self {
            consensus: Consensus::new(cx, votor, spread, log),
            witnesses: Witnesses::new(cx, committee.clone(), first_slot, log),
            leader: Leader::new(cx, committee, first_slot, log),
        }
    }
}

#[cfg(test)]
mod tests;
