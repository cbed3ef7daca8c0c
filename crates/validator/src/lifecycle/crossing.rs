//! What a fence and a log vouch for, once their epoch has ended.
//!
//! A fence at or below the boundary block's slot shows that our earlier self stopped before the end, and so signed nothing in
//! any later epoch. One above it shows nothing of the kind, for suffix slots go on while the next epoch votes. But the
//! answers that set it may, and it is then a *lasting* fence.

use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{Committee, Header, Reached, Record, Recovered, SLOTS_PER_WINDOW, Slot, epoch_of};

use super::{Joined, Life, Lifecycle, Rejoin};
use crate::context::Context;
use crate::view::View;
use crate::{Counter, Note, Phase};

/// Whether a log that is complete from `fence` on holds all that we have signed in the epoch that begins with `first_slot`, from
/// there or from the fence on.
pub(super) fn covers(
    cx: &Context,
    reached: &Reached,
    lasting: Option<Slot>,
    fence: Slot,
    first_slot: Slot,
) -> bool {
    epoch_of(fence) >= epoch_of(first_slot) || reached.lasts_until(&cx.chain, fence) || lasting == Some(fence)
}

/// Whether to wait, since a `fence` beyond the boundary block would cost a log, which our operator may yet confirm, its word for
/// the next epoch.
pub(super) fn may_cost_log(
    cx: &Context,
    view: View,
    reached: &Reached,
    rejoin: &Rejoin,
    fence: Slot,
) -> bool {
    if !rejoin.has_log_to_lose() || reached.lasts_until(&cx.chain, fence) {
        return false;
    }
    // With no change known, nothing has been final for a whole activation delay, and that may not end without us. So then we go by
    // the blocks that are only certified, once we have executed them.
    let parents = view.votor().ready_parents(view.votor().ready_window());
    let has_seen_all =
        view.boundary_slot().is_some() || parents.into_iter().any(|it| view.ledger().contains(it));
    let is_open = cx.chain.epoch_after(fence).is_some() || !has_seen_all;
    view.boundary_slot().is_some_and(|it| it < fence) || (is_open && !rejoin.has_confirmed_log())
}

impl Lifecycle {
    /// To be called with the ledger's tip, at the start and whenever that has moved.
    pub(crate) fn on_tip(&mut self, tip: &Header) {
        self.reached.note(tip);
    }

    /// Unless we have a confirmed log: the last slot that was final for our earlier self, if voters have shown that to be a
    /// window before the boundary block. It then had no proof of the end, and signed nothing later, whatever its disk is.
    pub(super) fn stopped_before_the_end(&self, cx: &Context) -> Option<Slot> {
        let rejoin = self.rejoin().filter(|it| !it.has_confirmed_log())?;
        let is_sure = !self.doubts_its_peers(cx, epoch_of(rejoin.fence()?));
        rejoin
            .last_receipt()
            .filter(|&slot| is_sure && self.reached.lasts_until(&cx.chain, slot + SLOTS_PER_WINDOW))
    }

    /// The epoch of `committee` begins with `first_slot`, and `log` is what our log had of it at our start. Either we vote on, or
    /// our hellos begin again.
    pub(crate) fn cross(
        &mut self,
        cx: &mut Context,
        (committee, first_slot): (&Arc<Committee>, Slot),
        log: &Recovered,
    ) -> Option<Joined> {
        self.is_member = committee.contains(cx.me);
        if let Some(last_receipt) = self.stopped_before_the_end(cx) {
            self.life = Life::Joined { first_slot, last_receipt: Some(last_receipt) };
            (self.complete_from, self.is_yet_to_begin) = (first_slot, true);
            self.end_hearsay(cx);
        }
        let (fence, is_anchored) = match &self.life {
            Life::Rejoining(rejoin) => (rejoin.log_fence(), rejoin.has_confirmed_log()),
            Life::Joined { .. } => (Some(self.complete_from), true),
            Life::Halted => return None,
        };
        let fence = fence.filter(|&fence| covers(cx, &self.reached, self.lasting_fence, fence, first_slot));
        if let (Life::Joined { first_slot: voting_from, .. }, Some(fence)) = (&mut self.life, fence) {
            *voting_from = fence.max(first_slot);
            self.complete_from = *voting_from;
            cx.effects.write(Record::Fence(self.complete_from));
            return match self.is_yet_to_begin {
                true => self.begin_if_caught_up(cx),
                false => Some(Joined::FromLog(self.complete_from)),
            };
        }
        let (nonce, log) = (cx.rng.random(), Recovered { fence, is_anchored, ..log.clone() });
        self.life = Life::Rejoining(Box::new(Rejoin::new(cx, committee, first_slot, nonce, &log)));
        self.report(cx, Phase::CatchingUp, false);
        None
    }

    /// The end of an epoch proves itself, so it may come long before the blocks.
    pub(super) fn begin_if_caught_up(&mut self, cx: &mut Context) -> Option<Joined> {
        let may_begin = matches!(self.life, Life::Joined { .. }) && self.phase != Phase::CatchingUp;
        (may_begin && std::mem::take(&mut self.is_yet_to_begin)).then(|| {
            cx.effects.count(Counter::Fenced, 1);
            cx.effects.note(Note::Fenced(self.complete_from));
            Joined::FromLog(self.complete_from)
        })
    }
}
