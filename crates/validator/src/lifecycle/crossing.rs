//! What a fence and a log vouch for, once their epoch has ended.
//!
//! A fence at or below the boundary block's slot shows that our earlier self stopped before the end, and so signed nothing in
//! any later epoch. One above it shows nothing of the kind, for suffix slots go on while the next epoch votes.

use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{Committee, Record, Recovered, Slot, epoch_of};

use super::{Joined, Life, Lifecycle, Rejoin};
use crate::context::Context;
use crate::{Note, Phase};

/// Whether a log that is complete from `fence` on holds all that we have signed in the epoch that begins with `first_slot`, from
/// there or from the fence on.
pub(super) fn covers(cx: &Context, fence: Slot, first_slot: Slot) -> bool {
    let tip = Some(cx.tip_slot).filter(|&tip| epoch_of(tip) == epoch_of(fence));
    let reached = cx.chain.timeline().end_of(epoch_of(fence)).or(tip).unwrap_or(0);
    epoch_of(fence) >= epoch_of(first_slot) || fence <= reached
}

impl Lifecycle {
    /// The epoch of `committee` begins with `first_slot`, and `log` is what our log had of it at our start. Either we vote on, or
    /// our hellos begin again.
    pub(crate) fn cross(
        &mut self,
        cx: &mut Context,
        (committee, first_slot): (&Arc<Committee>, Slot),
        log: &Recovered,
    ) -> Option<Joined> {
        self.is_member = committee.contains(cx.me);
        let (fence, is_anchored) = match &self.life {
            Life::Rejoining(rejoin) => (rejoin.log_fence(), rejoin.has_confirmed_log()),
            Life::Joined { .. } => (Some(self.complete_from), true),
            Life::Halted => return None,
        };
        let fence = fence.filter(|&fence| covers(cx, fence, first_slot));
        if let (Life::Joined { first_slot: voting_from, .. }, Some(fence)) = (&mut self.life, fence) {
            *voting_from = fence.max(first_slot);
            self.complete_from = *voting_from;
            cx.effects.write(Record::Fence(self.complete_from));
            return Some(Joined::FromLog(self.complete_from));
        }
        let (nonce, log) = (cx.rng.random(), Recovered { fence, is_anchored, ..log.clone() });
        self.life = Life::Rejoining(Box::new(Rejoin::new(cx, committee, first_slot, nonce, &log)));
        if std::mem::replace(&mut self.phase, Phase::CatchingUp) != Phase::CatchingUp {
            cx.effects.note(Note::Phase(Phase::CatchingUp));
        }
        if std::mem::take(&mut self.serving) {
            cx.effects.note(Note::Serving(false));
        }
        None
    }
}
