//! What validators tell the coming leaders of how they are coping, and what a leader makes of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_chain::{Committee, Stake, ValidatorId, ValidatorSet};

use crate::context::{Context, Lateness};
use crate::policy::flow::FOLLOWED_PERCENT;
use crate::view::View;
use crate::{Message, Recipients, Report, Time};

/// The present leader and the next ones are told, so that each has heard a few reports before it begins.
const LEADERS_TOLD: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Reports {
    /// The latest from each validator, ourselves included, and when it came.
    latest: BTreeMap<ValidatorId, (Report, Time)>,
    followed: Option<Report>,
}

impl Reports {
    pub(super) fn note(&mut self, now: Time, from: ValidatorId, report: Report) {
        self.latest.insert(from, (report, now));
    }

    /// Whether our `capacity` has moved too far to wait for the next slot's report.
    pub(super) fn is_news(&self, cx: &Context, capacity: u32) -> bool {
        self.latest.get(&cx.me).filter(|_| cx.lateness == Lateness::OnTime).is_some_and(|&(last, at)| {
            capacity.abs_diff(last.capacity) > capacity.min(last.capacity) / 4
                && cx.now >= at + cx.timing.behind
        })
    }

    /// Tells the coming leaders, unless all is well and was so the last time.
    pub(super) fn send(&mut self, cx: &mut Context, view: View, report: Report) {
        // Blocks that do not wait for us need not fit us.
        let report = if cx.lateness == Lateness::OnTime { report } else { Report::WELL };
        let is_well = |it: &Report| it.capacity as usize >= cx.block_limit() && it.lost_percent == 0;
        let is_news = !(is_well(&report) && self.latest.get(&cx.me).is_none_or(|(last, _)| is_well(last)));
        self.note(cx.now, cx.me, report);
        let next = |&window: &_| Some(view.next_live_window(cx, window));
        let coming = std::iter::successors(Some(view.votor().ready_window()), next).take(LEADERS_TOLD);
        let leaders: ValidatorSet =
            coming.map(|window| cx.leader(window)).filter(|&id| id != cx.me).collect();
        if is_news && leaders != ValidatorSet::default() {
            cx.effects.send_all(Recipients::Many(leaders.iter().collect()), vec![Message::Report(report)]);
        }
    }

    pub(super) fn tally(&mut self, cx: &Context, committee: &Committee) {
        self.latest.retain(|_, (_, at)| cx.now < *at + cx.timing.report_life);
        let capacity = self.percentile(committee, |report| report.capacity);
        let loss = self.percentile(committee, |report| Reverse(report.lost_percent));
        self.followed =
            capacity.zip(loss).map(|(capacity, Reverse(lost_percent))| Report { capacity, lost_percent });
    }

    /// The worst that a quarter of the stake reported at the last tally.
    pub(super) fn followed(&self) -> Report {
        self.followed.unwrap_or(Report::WELL)
    }

    /// The least `measure` that the followed share of the stake reports or undercuts, if so much has reported.
    fn percentile<T: Ord + Copy>(&self, committee: &Committee, measure: impl Fn(&Report) -> T) -> Option<T> {
        let mut reports: Vec<_> =
            self.latest.iter().map(|(&id, (it, _))| (measure(it), committee.stake(id))).collect();
        reports.sort_unstable();
        let mut sum: Stake = 0;
        let is_enough = |&(_, stake): &(T, Stake)| {
            sum += stake;
            committee.reaches(sum, FOLLOWED_PERCENT)
        };
        reports.into_iter().find(is_enough).map(|(value, _)| value)
    }
}
