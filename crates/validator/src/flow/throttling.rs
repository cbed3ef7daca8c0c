//! Tells the throttle how each block fared, and asks it how large ours may be.

use tidewater_chain::{Claim, Slot, TRANSFER_BYTES, Window};

use crate::parts::throttle::Size;
use crate::{Time, Validator};

/// The last slot that was judged.
#[derive(Debug, Default)]
pub(crate) struct Gauged {
    slot: Slot,
    /// When the last block that was certified should have closed.
    due: Time,
}

impl Validator {
    /// The most transfers that blocks hold at present.
    pub(crate) fn block_limit(&self) -> usize {
        let found =
            if self.has_backlog() { self.throttle.limit_for_backlog() } else { self.throttle.limit() };
        found.min(self.tuning.block_transfers)
    }

    /// The most transfers in a block that we begin now.
    pub(crate) fn limit_for_new_block(&self) -> usize {
        let most = if self.is_ending_a_stall() { self.throttle.limit_to_end_a_stall() } else { usize::MAX };
        self.block_limit().min(most)
    }

    /// The wait for a chain's first block is no stall.
    fn is_ending_a_stall(&self) -> bool {
        self.recovery.stalled_at > self.pacemaker.finalized_at() && self.ledger.tip().height > 0
    }

    fn has_backlog(&self) -> bool {
        self.is_ending_a_stall() || self.now >= self.pacemaker.finalized_at() + self.timing.standstill * 2
    }

    /// To be called as a block becomes final. The wait for a chain's first block leaves no backlog.
    pub(crate) fn gauge_stall(&mut self) {
        if self.has_backlog() && self.ledger.tip().height > 0 {
            self.throttle.on_backlog();
        }
    }

    /// Judges a slot by its first certificate.
    pub(crate) fn gauge_slot(&mut self, claim: Claim) {
        match claim {
            _ if claim.slot() <= self.gauged.slot => {}
            Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) => {
                self.gauge_block(block.slot)
            }
            Claim::Skip(slot) => self.gauge_skip(slot),
            Claim::Final(_) => {}
        }
    }

    fn gauge_block(&mut self, slot: Slot) {
        let Some(((heard_at, _), due)) = self.assembler.latest_slice(slot).zip(self.due_to_close(slot))
        else {
            return;
        };
        self.gauged = Gauged { slot, due };
        // A window's first block may have been streaming for seconds while it waited for its parent.
        let slot_began = heard_at.saturating_sub(self.timing.slot * 5 / 4);
        let size = Size {
            all: self.transfers_announced(slot, Time::ZERO),
            in_its_slot: self.transfers_announced(slot, slot_began),
        };
        self.throttle.on_certified(size, self.now.saturating_sub(due));
        if self.is_ending_a_stall() {
            self.throttle.on_stall_ending();
        }
    }

    /// The block's size is not blamed if its leader went quiet or broke the rules.
    fn gauge_skip(&mut self, slot: Slot) {
        if self.presence.is_heard_within(self.now, self.chain.leader(slot), self.timing.quiet) {
            self.throttle.on_live_leader_skipped();
        }
        let Some((heard_at, closed)) = self.assembler.latest_slice(slot) else { return };
        self.gauged.slot = Window::of(slot).last();
        let invalid = self.incoming.get(&slot).is_some_and(|it| it.is_hopeless(slot));
        if !invalid && (closed || self.now < heard_at + self.timing.quiet) {
            self.throttle.on_skipped(self.transfers_announced(slot, Time::ZERO));
        }
    }

    /// A queue on the leader's own link makes a block seem to close late and be certified soon. So it counts as closed
    /// no later than the cadence and ParentReady allowed.
    fn due_to_close(&self, slot: Slot) -> Option<Time> {
        let (closed_at, cadence) = (self.closed_at(slot), self.gauged.due + self.timing.slot);
        let latest = if Window::starts_at(slot) {
            let ready_at = self.pacemaker.waiting_since(Window::of(slot));
            ready_at.map(|at| cadence.max(at + self.timing.slot / 4))
        } else {
            (self.gauged.slot + 1 == slot).then_some(cadence)
        };
        closed_at.into_iter().chain(latest).min()
    }

    /// About how many transfers have come in the slices of `slot` from `since` on, whether or not we have rebuilt them.
    fn transfers_announced(&self, slot: Slot, since: Time) -> usize {
        let headers = self.assembler.slices_since(slot, since);
        headers.map(|it| usize::from(it.needed) * usize::from(it.piece_bytes) / TRANSFER_BYTES).sum()
    }
}
