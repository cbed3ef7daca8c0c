//! How large a block may be: tells the throttle how each block fared, and asks it.

mod throttle;

use tidewater_chain::{Claim, Slot, TRANSFER_BYTES, Window};

use self::throttle::{Size, Throttle};
use crate::Time;
use crate::context::Context;
use crate::view::View;

#[derive(Debug)]
pub(crate) struct Capacity {
    throttle: Throttle,
    /// The last slot that was judged.
    gauged: Slot,
    /// When the last block that was certified should have closed.
    due: Time,
}

impl Capacity {
    /// After a restart, all that is known is the `last_block`'s size.
    pub(crate) fn new(cx: &Context, last_block: usize) -> Self {
        Self {
            throttle: Throttle::new(cx.timing, cx.has_long_fan_outs(), last_block),
            gauged: 0,
            due: Time::ZERO,
        }
    }

    /// What the machines have been found to carry in a block.
    pub(crate) fn carried(&self) -> usize {
        self.throttle.limit()
    }

    /// The most transfers that blocks hold at present.
    pub(crate) fn block_limit(&self, cx: &Context, view: View) -> usize {
        let found =
            if has_backlog(cx, view) { self.throttle.limit_for_backlog() } else { self.throttle.limit() };
        found.min(cx.tuning.block_transfers)
    }

    /// The most transfers in a block that we begin now.
    pub(crate) fn limit_for_new_block(&self, cx: &Context, view: View) -> usize {
        let most = if is_ending_a_stall(view) { self.throttle.limit_to_end_a_stall() } else { usize::MAX };
        self.block_limit(cx, view).min(most)
    }

    /// To be called as a block becomes final. The wait for a chain's first block leaves no backlog.
    pub(crate) fn on_finalized(&mut self, cx: &Context, view: View) {
        if has_backlog(cx, view) && view.ledger().tip().height > 0 {
            self.throttle.on_backlog();
        }
    }

    /// Judges a slot by its first certificate.
    pub(crate) fn on_certified(&mut self, cx: &Context, view: View, claim: Claim) {
        match claim {
            _ if claim.slot() <= self.gauged => {}
            Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) => {
                self.gauge_block(cx, view, block.slot)
            }
            Claim::Skip(slot) => self.gauge_skip(cx, view, slot),
            Claim::Final(_) => {}
        }
    }

    fn gauge_block(&mut self, cx: &Context, view: View, slot: Slot) {
        let latest_slice = view.blocks.arriving(cx, slot).latest_slice;
        let Some(((heard_at, _), due)) = latest_slice.zip(self.due_to_close(cx, view, slot)) else { return };
        (self.gauged, self.due) = (slot, due);
        // A window's first block may have been streaming for seconds while it waited for its parent.
        let slot_began = heard_at.saturating_sub(cx.timing.slot + cx.timing.grace);
        let size =
            Size { all: announced(view, slot, Time::ZERO), in_its_slot: announced(view, slot, slot_began) };
        self.throttle.on_certified(size, cx.now.saturating_sub(due));
        if is_ending_a_stall(view) {
            self.throttle.on_stall_ending();
        }
    }

    /// The block's size is not blamed if its leader went quiet or broke the rules.
    fn gauge_skip(&mut self, cx: &Context, view: View, slot: Slot) {
        if view.peers.presence().is_heard_within(cx.now, cx.chain.leader(slot), cx.timing.quiet) {
            self.throttle.on_live_leader_skipped();
        }
        let block = view.blocks.arriving(cx, slot);
        let Some((heard_at, closed)) = block.latest_slice else { return };
        self.gauged = Window::of(slot).last();
        if !block.is_hopeless && (closed || cx.now < heard_at + cx.timing.quiet) {
            self.throttle.on_skipped(announced(view, slot, Time::ZERO));
        }
    }

    /// A queue on the leader's own link makes a block seem to close late and be certified soon. So it counts as closed
    /// no later than the cadence and ParentReady allowed.
    fn due_to_close(&self, cx: &Context, view: View, slot: Slot) -> Option<Time> {
        let cadence = self.due + cx.timing.slot;
        let latest = if Window::starts_at(slot) {
            view.consensus.waiting_since(Window::of(slot)).map(|at| cadence.max(at + cx.timing.grace))
        } else {
            (self.gauged + 1 == slot).then_some(cadence)
        };
        view.blocks.closed_at(cx, view.peers, slot).into_iter().chain(latest).min()
    }
}

/// The wait for a chain's first block is no stall.
fn is_ending_a_stall(view: View) -> bool {
    view.consensus.progress().is_after_a_stall() && view.ledger().tip().height > 0
}

fn has_backlog(cx: &Context, view: View) -> bool {
    is_ending_a_stall(view) || view.consensus.progress().since_final(cx.now) >= cx.timing.stall
}

/// About how many transfers have come in the slices of `slot` from `since` on, whether or not we have rebuilt them.
fn announced(view: View, slot: Slot, since: Time) -> usize {
    let headers = view.blocks.live().assembler().slices_since(slot, since);
    headers.map(|it| usize::from(it.needed) * usize::from(it.piece_bytes) / TRANSFER_BYTES).sum()
}
