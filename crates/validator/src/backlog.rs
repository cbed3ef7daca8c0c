//! How far behind our own workers are, and how fast they work while they are.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_chain::DEFAULT_BLOCK_LIMIT;

use crate::policy::Timing;
use crate::{Source, Time};

/// Certificates spare us work in lumps, so the speed of workers who are behind is taken over so many slots.
const RESTLESS_LAPS: usize = 3;

/// The fewest and the most signatures in a job. Each costs less in a large one: see `journal/signature-sum.md`.
const CHECKED_AT_ONCE: [usize; 2] = [16, 2048];

/// The time from one look at the workers to the next.
#[derive(Debug, Default)]
struct Lap {
    since: Time,
    done: usize,
    /// The work that notarizations made needless.
    spared: usize,
    /// The longest that a job has waited.
    longest_wait: Duration,
    /// For how long no job was waiting.
    rested: Duration,
    /// A block was notarized before our checks of it were done.
    was_spared: bool,
}

/// How the workers did in a lap.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    /// The work done a second.
    pub(crate) per_s: f64,
    /// The same for each second in which they had any. They can do at least that.
    pub(crate) busy_per_s: f64,
    /// The same over the last few laps in which they had little rest, if a job has waited long. That is all that they can do,
    /// whoever sent the work. Only here does spared work count, for a block may be as large as we get through in either way.
    pub(crate) utmost_per_s: Option<f64>,
}

/// The jobs of one source, or of none, are taken to end in the order in which they began, which is nearly so.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// When each unfinished job was handed out, its source, and how much work it is.
    waiting: VecDeque<(Time, Option<Source>, usize)>,
    /// When a job last ended.
    ended_at: Time,
    lap: Lap,
    /// The work done a second in the last laps with little rest, the latest first.
    restless: VecDeque<f64>,
    was_spared_last_lap: bool,
    /// How many transfers a slot the workers get through, once that has been measured.
    capacity: Option<f64>,
}

impl Backlog {
    pub(crate) fn set_capacity(&mut self, capacity: f64) {
        self.capacity = Some(capacity);
    }

    /// How many of a slice's `signatures` to check in one job. A small slice is cut in four, which costs next to nothing,
    /// in case the workers have just turned slow. A large one is cut only once they are known to be.
    pub(crate) fn checked_at_once(&self, signatures: usize) -> usize {
        let [fewest, most] = CHECKED_AT_ONCE;
        let part = if signatures < most / 4 { signatures.div_ceil(4) } else { most };
        self.capacity.map_or(part, |capacity| part.min(capacity as usize / 16)).max(fewest)
    }

    /// The same for a run of halves. Each part of one has a fixed cost, so it is cut only for workers that are known to be slow.
    pub(crate) fn of_a_run_at_once(&self) -> usize {
        let slow = self.capacity.filter(|&it| it < DEFAULT_BLOCK_LIMIT as f64);
        slow.map_or(usize::MAX, |capacity| (capacity as usize / 16).max(CHECKED_AT_ONCE[0]))
    }

    /// `work` is in checks of one transfer.
    pub(crate) fn on_begun(&mut self, now: Time, source: Option<Source>, work: usize) {
        self.count_rest(now);
        self.waiting.push_back((now, source, work));
    }

    pub(crate) fn on_done(&mut self, now: Time, source: Option<Source>) {
        self.on_end(now);
        let place = self.waiting.iter().position(|&(_, it, _)| it == source);
        self.lap.done += place.and_then(|place| self.waiting.remove(place)).map_or(0, |(.., work)| work);
    }

    pub(crate) fn on_spared(&mut self, source: Source) {
        self.lap.spared +=
            self.waiting.iter().filter(|it| it.1 == Some(source)).map(|it| it.2).sum::<usize>();
        self.lap.was_spared = true;
    }

    pub(crate) fn on_cancelled(&mut self, now: Time, source: Source) {
        self.count_rest(now);
        self.on_end(now);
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

    fn on_end(&mut self, now: Time) {
        self.ended_at = now;
        self.lap.longest_wait = self.lap.longest_wait.max(now.saturating_since(self.oldest().unwrap_or(now)));
    }

    fn count_rest(&mut self, now: Time) {
        if self.waiting.is_empty() {
            self.lap.rested += now.saturating_since(self.ended_at.max(self.lap.since));
        }
    }

    /// How the workers have done since the last call.
    pub(crate) fn end_lap(&mut self, now: Time, timing: &Timing) -> Pace {
        self.count_rest(now);
        let lap = std::mem::replace(&mut self.lap, Lap { since: now, ..Lap::default() });
        self.was_spared_last_lap = lap.was_spared;
        // Where the chain waits for our checks, a slot's lateness is all that the timeouts allow, and too late to report.
        let behind = if lap.was_spared { timing.slot } else { timing.behind };
        // A skip or a notarization cancels the backlog, so neither an empty queue nor a short rest shows that there was none.
        let is_behind = lap.longest_wait >= behind.max(timing.patience)
            || (lap.rested.is_zero() && self.oldest().is_some_and(|begun| now >= begun + behind));
        let took = now - lap.since;
        let (busy, has_rested) = (took.saturating_sub(lap.rested), lap.rested > took / 4);
        let rate = |work: usize, time: Duration| work as f64 / time.as_secs_f64().max(f64::EPSILON);
        let (per_s, busy_per_s) = (rate(lap.done, took), rate(lap.done, busy));
        self.restless.push_front(rate(lap.done + lap.spared, busy));
        self.restless.truncate(if has_rested { 0 } else { RESTLESS_LAPS });
        let mean = self.restless.iter().sum::<f64>() / self.restless.len() as f64;
        Pace { per_s, busy_per_s, utmost_per_s: (is_behind && !has_rested).then_some(mean) }
    }
}
