//! What validators tell the coming leaders of how they are coping, and what a leader makes of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_chain::{Committee, Stake, ValidatorId, ValidatorSet, quorum};

use crate::context::{Context, Lateness};
use crate::peers::Presence;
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
        self.latest.get(&cx.me).is_some_and(|&(last, at)| {
            capacity.abs_diff(last.capacity) > capacity.min(last.capacity) / 4
                && cx.now >= at + cx.timing.behind
        })
    }

    /// Tells the coming leaders, unless all is well and was so the last time.
    pub(super) fn send(&mut self, cx: &mut Context, view: View, report: Report) {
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

    pub(super) fn tally(&mut self, cx: &Context, committee: &Committee, presence: &Presence) {
        self.latest.retain(|_, (_, at)| cx.now < *at + cx.timing.report_life);
        let capacity = self.percentile(cx, committee, presence, |report| report.capacity);
        let loss = self.percentile(cx, committee, presence, |report| Reverse(report.lost_percent));
        self.followed =
            capacity.zip(loss).map(|(capacity, Reverse(lost_percent))| Report { capacity, lost_percent });
    }

    /// The worst that a quarter of the stake reported at the last tally.
    pub(super) fn followed(&self) -> Report {
        self.followed.unwrap_or(Report::WELL)
    }

    /// The least `measure` that the followed share of the stake reports or undercuts, if so much has reported.
    ///
    /// Blocks need not fit those who are late, unless too few would be left for a certificate. Where most are short of
    /// something, each block is late at others, so soon all of them count as late.
    fn percentile<T: Ord + Copy>(
        &self,
        cx: &Context,
        committee: &Committee,
        presence: &Presence,
        measure: impl Fn(&Report) -> T,
    ) -> Option<T> {
        let is_late =
            |id| if id == cx.me { cx.lateness != Lateness::OnTime } else { presence.trails(cx.now, id) };
        let mut reports: Vec<_> = self.latest.iter().map(|(&id, (it, _))| (measure(it), id)).collect();
        reports.sort_unstable();
        let (mut all, mut on_time): (Stake, Stake) = (0, 0);
        let is_enough = |&(_, id): &(T, ValidatorId)| {
            all += committee.stake(id);
            on_time += if is_late(id) { 0 } else { committee.stake(id) };
            let others_certify =
                committee.reaches(presence.heard_stake().saturating_sub(all), quorum::CERTIFICATE);
            committee.reaches(if others_certify { on_time } else { all }, FOLLOWED_PERCENT)
        };
        reports.into_iter().find(is_enough).map(|(value, _)| value)
    }
}
