//! Whether the chain goes on without us. One that *trails* is routed around, as if it were down: see `docs/design/flow.md`.
//!
//! The evidence is that blocks are notarized while we are still far from done with them. So whoever a certificate waits
//! for never trails. A leader can keep its own blocks from us, so lateness counts only if our own machine or line explains
//! it, or if it comes with the blocks of more leaders than liars could be.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::{BlockId, Committee, Delivery, Slot, ValidatorId, ValidatorSet, quorum};
use tidewater_votor::Votor;

use crate::context::{Context, Lateness};
use crate::policy::starvation::TRAILING_PERCENT;
use crate::policy::trailing::{
    LATE_LEADERS, LOSSY_ONE_IN, LOSSY_STAKE_PERCENT, MOST_STRIKES, SPARED_SLOTS, STRIKES,
};
use crate::view::View;
use crate::{Counter, Note, Time};

#[derive(Debug, Default)]
pub(crate) struct Trailing {
    /// One more for each late block, and one less for each other.
    strikes: u8,
    judged_at: Time,
    /// Until when we count as [`Lateness::Late`].
    spared_until: Time,
    far_behind_since: Option<Time>,
    /// The highest notarized block, and when we learnt of it.
    head: Option<(BlockId, Time)>,
    /// The leaders of the late blocks since the last that was on time.
    late_leaders: ValidatorSet,
    /// How many datagrams have arrived and been lost on each link since `judged_at`.
    links: BTreeMap<ValidatorId, (u32, u32)>,
}

impl Trailing {
    pub(crate) fn on_links(&mut self, deliveries: &[Delivery]) {
        for it in deliveries {
            let (arrived, lost) = self.links.entry(it.peer).or_default();
            (*arrived, *lost) = (arrived.saturating_add(it.arrived), lost.saturating_add(it.lost));
        }
    }

    /// To be called while we vote, before the executor learns of the certificate and drops its checks.
    pub(crate) fn on_notarized(&mut self, cx: &mut Context, view: View, block: BlockId) {
        if self.head.is_some_and(|(head, _)| block.slot <= head.slot) {
            return;
        }
        let previous = self.head.replace((block, cx.now));
        // Certificates come in a heap after a pause or a rush, and then say the same thing.
        if cx.now < self.judged_at + cx.timing.heap {
            return;
        }
        // A block of our own cannot be late. It shows that we are back, and there may be no other leader's to show that.
        if cx.chain.leader(block.slot) == cx.me {
            if cx.is_trailing() {
                self.judge(cx, self.strikes.saturating_sub(1));
            }
            return;
        }
        let tip = cx.tip_slot;
        let lacks = |block: BlockId| block.slot > tip && !view.blocks.held().is_executed(block);
        let overdue = previous.filter(|&(it, at)| lacks(it) && cx.now >= at + cx.timing.patience);
        // Smaller blocks end a congestion, and we must be heard asking for them: the line may be everybody's.
        let is_calm = !cx.is_line_congested;
        let is_lossy = is_calm && self.is_line_lossy(view.committee());
        let strikes = if lacks(block) && (has_waited(cx, cx.timing.patience) || is_lossy) {
            // A machine that lacks so much of its time will miss the next ones too.
            (self.strikes + 1).max(if cx.starvation.percent >= TRAILING_PERCENT { STRIKES } else { 0 })
        } else if let Some((late, _)) = overdue.filter(|_| is_calm) {
            self.strikes + u8::from(self.is_late_with_many(cx, view.committee(), late.slot))
        } else if lacks(block) && has_waited(cx, cx.timing.behind) {
            self.strikes
        } else {
            self.late_leaders = ValidatorSet::default();
            self.strikes.saturating_sub(1)
        };
        self.judge(cx, strikes);
    }

    /// The chain has gone on while we do not vote. One that has fallen so far behind must not pass for recovered.
    pub(crate) fn on_sat_out(&mut self, now: Time, block: BlockId) {
        self.head = self.head.filter(|(head, _)| head.slot >= block.slot).or(Some((block, now)));
    }

    /// Takes whether we vote though we have executed none of the latest final blocks. To be called on every tick.
    pub(crate) fn tick(&mut self, cx: &mut Context, votor: &Votor, lacks_recent: bool) {
        // A boundary block may be far ahead of every ledger, and only this epoch's blocks can change that.
        let is_far_behind = lacks_recent && votor.finalized().slot >= votor.first_slot();
        self.far_behind_since = self.far_behind_since.or(Some(cx.now)).filter(|_| is_far_behind);
        // A run of skipped windows, or one withheld block, looks like that too, but not for this long.
        if self.far_behind_since.is_some_and(|since| cx.now >= since + cx.timing.standstill) {
            self.judge(cx, self.strikes.max(STRIKES));
            return;
        }
        // The chain may be waiting for us after all.
        let waited = cx.now - self.judged_at.max(self.head.map_or(Time::ZERO, |(_, at)| at));
        let is_needed = waited >= cx.timing.overdue
            && cx.lateness == Lateness::Late
            && has_waited(cx, cx.timing.patience);
        if is_needed || waited >= cx.timing.stall {
            self.spared_until = Time::ZERO;
            self.judge(cx, if is_needed { self.strikes } else { 0 });
        }
    }

    fn judge(&mut self, cx: &mut Context, strikes: u8) {
        if strikes > self.strikes {
            cx.effects.count(Counter::LateBlocks, 1);
            self.spared_until = cx.now + cx.timing.slot * SPARED_SLOTS;
        }
        (self.strikes, self.judged_at) = (strikes.min(MOST_STRIKES), cx.now);
        self.links.clear();
        let trailed = cx.is_trailing();
        cx.lateness = match strikes {
            1.. if trailed || strikes >= STRIKES => Lateness::Trailing,
            _ if cx.now < self.spared_until => Lateness::Late,
            _ => Lateness::OnTime,
        };
        if cx.is_trailing() != trailed {
            cx.effects.count(Counter::Trailed, usize::from(!trailed));
            cx.effects.note(Note::Trailing(!trailed));
        }
    }

    fn is_line_lossy(&self, committee: &Committee) -> bool {
        let lossy = self.links.iter().filter(|&(_, &(arrived, lost))| lost > arrived / (LOSSY_ONE_IN - 1));
        committee.exceeds(lossy.map(|(&peer, _)| committee.stake(peer)).sum(), LOSSY_STAKE_PERCENT)
    }

    fn is_late_with_many(&mut self, cx: &Context, committee: &Committee, slot: Slot) -> bool {
        self.late_leaders.insert(cx.chain.leader(slot));
        let stake = self.late_leaders.iter().map(|leader| committee.stake(leader)).sum();
        self.late_leaders.iter().count() >= LATE_LEADERS || committee.reaches(stake, quorum::SOME_HONEST)
    }
}

/// Whether our workers' oldest job, or our inbox, has waited `so_long`.
fn has_waited(cx: &mut Context, so_long: Duration) -> bool {
    cx.unread >= so_long || cx.effects.backlog().oldest().is_some_and(|since| cx.now >= since + so_long)
}

#[cfg(test)]
mod tests;
