//! How far behind our own workers are, and how fast they work while they are.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Source, Time};

/// The time from one look at the workers to the next.
#[derive(Debug, Default)]
struct Lap {
    since: Time,
    done: usize,
    has_rested: bool,
}

/// How the workers did in a lap.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    /// The work done a second.
    pub(crate) per_s: f64,
    /// They had no rest, and a job has waited long. So that is all that they can do, whoever sent the work and however it
    /// was timed. Workers that merely stumbled have rested.
    pub(crate) is_behind: bool,
}

/// The jobs of one source, or of none, are taken to end in the order in which they began, which is nearly so.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// When each unfinished job was handed out, its source, and how much work it is.
    waiting: VecDeque<(Time, Option<Source>, usize)>,
    lap: Lap,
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

    pub(crate) fn on_cancelled(&mut self, source: Source) {
        self.waiting.retain(|&(_, it, _)| it != Some(source));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// How the workers have done since the last call. A job that has waited `behind` has waited long.
    pub(crate) fn end_lap(&mut self, now: Time, behind: Duration) -> Pace {
        let lap = std::mem::replace(&mut self.lap, Lap { since: now, ..Lap::default() });
        let is_behind = self.waiting.front().is_some_and(|&(begun, ..)| now >= begun + behind);
        let per_s = lap.done as f64 / (now - lap.since).as_secs_f64().max(f64::EPSILON);
        Pace { per_s, is_behind: is_behind && !lap.has_rested }
    }
}
