//! How far behind our own workers are, and how fast they work while they are.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::policy::Timing;
use crate::policy::flow::RESTLESS_LAPS;
use crate::{Source, Time};

/// The time from one look at the workers to the next.
#[derive(Debug, Default)]
struct Lap {
    since: Time,
    done: usize,
    has_rested: bool,
    /// A block was notarized before our checks of it were done.
    was_spared: bool,
}

/// How the workers did in a lap.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    /// The work done a second.
    pub(crate) per_s: f64,
    /// The same over the last few laps in which they had no rest, if a job has waited long. That is all that they can do,
    /// whoever sent the work and however it was timed. Workers that merely stumbled have rested.
    pub(crate) utmost_per_s: Option<f64>,
}

/// The jobs of one source, or of none, are taken to end in the order in which they began, which is nearly so.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// When each unfinished job was handed out, its source, and how much work it is.
    waiting: VecDeque<(Time, Option<Source>, usize)>,
    lap: Lap,
    /// The work done a second in the last laps without rest, the latest first.
    restless: VecDeque<f64>,
    was_spared_last_lap: bool,
}

impl Backlog {
    /// `work` is in checks of one transfer.
    pub(crate) fn on_begun(&mut self, now: Time, source: Option<Source>, work: usize) {
        self.lap.has_rested |= self.waiting.is_empty() && now > self.lap.since;
        self.waiting.push_back((now, source, work));
    }

    pub(crate) fn on_done(&mut self, source: Option<Source>) {
        let place = self.waiting.iter().position(|&(_, it, _)| it == source);
        self.lap.done += place.and_then(|place| self.waiting.remove(place)).map_or(0, |(.., work)| work);
    }

    /// What others have done for us counts as done, for a block may be as large as we can get through in either way.
    pub(crate) fn on_spared(&mut self, source: Source) {
        self.lap.done += self.waiting.iter().filter(|it| it.1 == Some(source)).map(|it| it.2).sum::<usize>();
        self.lap.was_spared = true;
    }

    pub(crate) fn on_cancelled(&mut self, source: Source) {
        self.waiting.retain(|it| it.1 != Some(source));
    }

    /// The source whose jobs have waited longest, if that is `so_long`, and the chain has not lately gone on without our checks.
    pub(crate) fn overdue(&self, now: Time, so_long: Duration) -> Option<Source> {
        let is_being_spared = self.lap.was_spared || self.was_spared_last_lap;
        let (begun, source) = self.waiting.iter().find_map(|&(begun, source, _)| Some((begun, source?)))?;
        (!is_being_spared && now >= begun + so_long).then_some(source)
    }

    /// Those that have jobs waiting.
    pub(crate) fn sources(&self) -> BTreeSet<Source> {
        self.waiting.iter().filter_map(|&(_, source, _)| source).collect()
    }

    /// When the oldest unfinished job was handed out.
    pub(crate) fn oldest(&self) -> Option<Time> {
        self.waiting.front().map(|&(begun, ..)| begun)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// How the workers have done since the last call.
    pub(crate) fn end_lap(&mut self, now: Time, timing: &Timing) -> Pace {
        let lap = std::mem::replace(&mut self.lap, Lap { since: now, ..Lap::default() });
        self.was_spared_last_lap = lap.was_spared;
        // Where the chain waits for our checks, a slot's lateness is all that the timeouts allow, and too late to report.
        let behind = if lap.was_spared { timing.slot } else { timing.behind };
        let is_behind = self.oldest().is_some_and(|begun| now >= begun + behind);
        let per_s = lap.done as f64 / (now - lap.since).as_secs_f64().max(f64::EPSILON);
        self.restless.push_front(per_s);
        self.restless.truncate(if lap.has_rested { 0 } else { RESTLESS_LAPS });
        let mean = self.restless.iter().sum::<f64>() / self.restless.len() as f64;
        Pace { per_s, utmost_per_s: (is_behind && !lap.has_rested).then_some(mean) }
    }
}
