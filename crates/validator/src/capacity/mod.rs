//! How large a block may be, and how many spare pieces it needs. `docs/flow.md` explains it.
//!
//! Each validator finds out from its own queues how much it can keep up with, and tells the coming leaders if that is
//! less than a full block. A leader follows what a quarter of the stake reports, which liars cannot move. Slow wires make
//! no queue, so they do not look like overload.

mod losses;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use tidewater_chain::{MAX_BLOCK_TRANSFERS, Signers, Stake, ValidatorId};
use tidewater_rotor::Redundancy;

use self::losses::Losses;
use crate::context::Context;
use crate::policy::capacity::{
    FOLLOWED_PERCENT, GROWTH, LEADERS_TOLD, LEAST_ROOM, NEGLIGIBLE_LOSS_PERCENT, OVERLOAD_LOSS_PERCENT,
    RETREAT, STEEPEST_RETREAT,
};
use crate::view::View;
use crate::{Message, Recipients, Report, Time};

#[derive(Debug)]
pub(crate) struct Capacity {
    /// How many transfers a slot we can keep up with.
    room: f64,
    losses: Losses,
    next_report: Time,
    /// The latest reports, ours included, and when each came.
    reports: BTreeMap<ValidatorId, (Report, Time)>,
    followed: Report,
}

impl Capacity {
    pub(crate) fn new() -> Self {
        let (losses, next_report, reports) = Default::default();
        Self { room: MAX_BLOCK_TRANSFERS as f64, losses, next_report, reports, followed: Report::WELL }
    }

    /// The most transfers in a block, as far as we have been told. Only the coming leaders are.
    pub(crate) fn block_limit(&self, cx: &Context) -> usize {
        usize::from(self.followed.room).min(cx.tuning.block_transfers)
    }

    /// Enough pieces that as large a share of them may be late as when none is lost.
    pub(crate) fn redundancy(&self) -> Redundancy {
        Redundancy::LEAST.despite_loss(self.followed.lost_percent)
    }

    pub(crate) fn on_report(&mut self, now: Time, from: ValidatorId, report: Report) {
        self.reports.insert(from, (report, now));
    }

    /// To be called on every tick.
    pub(crate) fn tick(&mut self, cx: &mut Context, view: View) {
        if cx.now >= self.next_report {
            self.next_report = cx.now + cx.timing.slot;
            self.losses.count(cx, view.blocks.live().assembler(), view.consensus.first_uncertified());
            let report = self.take_stock(cx);
            self.tell_leaders(cx, view, report);
            self.on_report(cx.now, cx.me, report);
        }
        self.reports.retain(|_, (_, at)| cx.now < *at + cx.timing.report_life);
        self.followed = Report {
            room: self.percentile(cx, |report| report.room).unwrap_or(Report::WELL.room).max(LEAST_ROOM),
            lost_percent: self.percentile(cx, |it| std::cmp::Reverse(it.lost_percent)).map_or(0, |it| it.0),
        };
    }

    /// The one rule: retreat below what we are seen to manage while we are behind, and grow while we are not.
    fn take_stock(&mut self, cx: &mut Context) -> Report {
        let lost_percent = self.losses.percent();
        let is_swamped =
            lost_percent >= OVERLOAD_LOSS_PERCENT || cx.effects.is_disk_behind(cx.now, cx.timing.slot);
        let checked = cx
            .effects
            .backlog()
            .end_lap(cx.now, cx.timing.behind)
            .map(|it| it * cx.timing.slot.as_secs_f64());
        let managed = checked.into_iter().chain(is_swamped.then_some(self.room)).reduce(f64::min);
        let next = managed.map_or(f64::MAX, |managed| managed * RETREAT);
        self.room = next
            .clamp(self.room * STEEPEST_RETREAT, self.room * GROWTH)
            .clamp(LEAST_ROOM.into(), MAX_BLOCK_TRANSFERS as f64);
        let lost_percent = if lost_percent <= NEGLIGIBLE_LOSS_PERCENT { 0 } else { lost_percent };
        Report { room: self.room as u16, lost_percent }
    }

    fn tell_leaders(&self, cx: &mut Context, view: View, report: Report) {
        let next = |&window: &_| Some(view.next_live_window(cx, window));
        let coming = std::iter::successors(Some(view.votor().ready_window()), next).take(LEADERS_TOLD);
        let leaders: Signers = coming.map(|window| cx.leader(window)).filter(|&id| id != cx.me).collect();
        if report != Report::WELL && leaders != Signers::default() {
            cx.effects.send_all(Recipients::Many(leaders.iter().collect()), vec![Message::Report(report)]);
        }
    }

    /// The least `measure` that the followed share of the stake reports or undercuts, if so much has reported.
    fn percentile<T: Ord + Copy>(&self, cx: &Context, measure: impl Fn(&Report) -> T) -> Option<T> {
        let committee = cx.committee();
        let mut reports: Vec<_> =
            self.reports.iter().map(|(&id, (it, _))| (measure(it), committee.stake(id))).collect();
        reports.sort_unstable();
        let mut sum: Stake = 0;
        let is_enough = |&(_, stake): &(T, Stake)| {
            sum += stake;
            committee.reaches(sum, FOLLOWED_PERCENT)
        };
        reports.into_iter().find(is_enough).map(|(value, _)| value)
    }
}
