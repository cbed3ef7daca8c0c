//! Congestion control for bulk downloads, at the asker's end. Only the asker sees both its own queue and each source's.
//!
//! There is a window of datagrams for each source, and one for all together. Like LEDBAT (RFC 6817), each grows while answers
//! come within a target of the fastest that their source has given, and shrinks when they come later, or not at all.
//! A queue on our own line delays every answer, so the shared window follows the *least* of the latest delays. A slow or
//! Byzantine source therefore shrinks only its own.
//!
//! A busy machine delays and drops datagrams however few it asks for, and its validator cannot vote until it has caught up.
//! So the shared window gives way to loss only if most is lost, and starts afresh once it has given way entirely.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_chain::ValidatorId;

/// The queueing delay at which a window stops growing. Live traffic alone, which comes in bursts, can make half as much.
const TARGET_DELAY: Duration = Duration::from_millis(120);

/// Our own queue is the least delay of so many answers.
const DELAY_SAMPLES: usize = 16;

/// A source is not blamed for a delay that all others have had in the last so many answers. That one is ours.
const SHARED_SAMPLES: usize = 4;

/// The most datagrams that one request brings.
const REQUEST: f32 = 32.0;

/// The windows at the start, which let a short download take few round trips. Eight sources fill the shared one, for a small
/// committee has no more. 50 MB/s across 400 ms fills the largest.
const ONE_SOURCE: Window = Window::of_requests(8.0, 1.0..=64.0);
const ALL_SOURCES: Window = Window::of_requests(64.0, 2.0..=480.0);

#[derive(Debug, Clone)]
struct Window {
    size: f32,
    bounds: RangeInclusive<f32>,
    under_way: usize,
    /// It has met no queue yet.
    is_starting: bool,
}

impl Window {
    const fn of_requests(size: f32, bounds: RangeInclusive<f32>) -> Self {
        let bounds = *bounds.start() * REQUEST..=*bounds.end() * REQUEST;
        Self { size: size * REQUEST, bounds, under_way: 0, is_starting: true }
    }

    fn room(&self) -> usize {
        (self.size as usize).saturating_sub(self.under_way)
    }

    /// The most that it grows in a round trip, as a share of itself.
    fn growth(&self) -> f32 {
        if self.is_starting { 1.0 } else { 0.25 }
    }

    /// `datagrams` have come after a `round_trip`, with this `delay` in it. In a round trip the window sheds what it has queued
    /// beyond the target. It grows only while it is used.
    fn on_delivered(&mut self, datagrams: usize, round_trip: Duration, delay: Duration) {
        self.is_starting &= delay <= TARGET_DELAY;
        let slack = 1.0 - delay.div_duration_f32(TARGET_DELAY);
        let gain = match delay.checked_sub(TARGET_DELAY) {
            Some(excess) => -excess.div_duration_f32(round_trip),
            None if 2 * self.under_way < self.size as usize => 0.0,
            None => slack * self.growth(),
        };
        self.resize(gain * datagrams as f32);
    }

    fn is_least(&self) -> bool {
        self.size.max(self.under_way as f32) <= *self.bounds.start()
    }

    /// It halves if a whole window is lost.
    fn on_lost(&mut self, datagrams: f32) {
        self.resize(datagrams / -2.0);
    }

    fn resize(&mut self, by: f32) {
        self.size = (self.size + by).clamp(*self.bounds.start(), *self.bounds.end());
    }
}

#[derive(Debug, Clone)]
struct Source {
    window: Window,
    fastest: Duration,
}

impl Default for Source {
    fn default() -> Self {
        Self { window: ONE_SOURCE, fastest: Duration::MAX }
    }
}

/// Says how much more may be asked for, and of whom.
#[derive(Debug, Clone)]
pub struct Pacer {
    all: Window,
    sources: BTreeMap<ValidatorId, Source>,
    /// Of the latest answers, the newest first.
    delays: VecDeque<(ValidatorId, Duration)>,
    /// What every answer is late by, whatever we do, as when all ways have become longer. It is left out of the delays.
    standing_delay: Duration,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            all: ALL_SOURCES,
            sources: BTreeMap::new(),
            delays: VecDeque::new(),
            standing_delay: Duration::ZERO,
        }
    }
}

impl Pacer {
    /// Takes the datagrams that are awaited, by source. They are counted afresh for each round of requests, so a download
    /// may simply be dropped.
    pub fn recount(&mut self, awaited: impl IntoIterator<Item = (ValidatorId, usize)>) {
        self.all.under_way = 0;
        self.sources.values_mut().for_each(|source| source.window.under_way = 0);
        awaited.into_iter().for_each(|(source, datagrams)| self.on_asked(source, datagrams));
    }

    /// Whether our own line has room for any request.
    pub fn has_room(&self) -> bool {
        self.all.room() >= REQUEST as usize
    }

    /// How many more datagrams `source` may be asked for.
    pub fn room_at(&self, source: ValidatorId) -> usize {
        self.sources.get(&source).map_or(&ONE_SOURCE, |it| &it.window).room().min(self.all.room())
    }

    /// How much longer than usual an answer should be waited for, because of our own queue.
    pub fn grace(&self) -> Duration {
        self.queue() * 2
    }

    /// `source` has been asked for so many `datagrams`.
    pub fn on_asked(&mut self, source: ValidatorId, datagrams: usize) {
        self.all.under_way += datagrams;
        self.sources.entry(source).or_default().window.under_way += datagrams;
    }

    /// `source` has answered something else after this `round_trip`. It is best taken from before the download, for a source
    /// that is first timed through our own queue hides that queue.
    pub fn on_round_trip(&mut self, source: ValidatorId, round_trip: Duration) {
        let fastest = &mut self.sources.entry(source).or_default().fastest;
        *fastest = round_trip.min(*fastest);
    }

    /// A `round_trip` to `source` less the `part` of it that shows no queue. It is never made the fastest by that.
    pub(crate) fn without(&self, source: ValidatorId, round_trip: Duration, part: Duration) -> Duration {
        let fastest = self.sources.get(&source).map_or(Duration::MAX, |it| it.fastest);
        round_trip.saturating_sub(part).max(fastest.saturating_add(self.standing_delay).min(round_trip))
    }

    /// `source` has sent the `datagrams` of a request, the first of them after this `round_trip`.
    pub fn on_delivered(&mut self, source: ValidatorId, datagrams: usize, round_trip: Duration) {
        let Source { window, fastest } = self.sources.entry(source).or_default();
        *fastest = round_trip.min(*fastest);
        self.standing_delay = self.standing_delay.min(round_trip - *fastest);
        let delay = round_trip - *fastest - self.standing_delay;
        let of_others = self.delays.iter().take(SHARED_SAMPLES).filter(|&&(from, _)| from != source);
        let ours = of_others.map(|&(_, delay)| delay).min().unwrap_or_default();
        window.on_delivered(datagrams, round_trip, delay.saturating_sub(ours));
        self.delays.truncate(DELAY_SAMPLES - 1);
        self.delays.push_front((source, delay));
        // A delay that stays though we ask for next to nothing is not of our making, and yielding to it would never end.
        if self.all.is_least() {
            self.standing_delay += self.queue();
            self.delays.clear();
            self.all.is_starting = true;
        }
        self.all.on_delivered(datagrams, round_trip, self.queue());
    }

    /// `source` has refused a request for so many `datagrams`. That says nothing of our own line.
    pub fn on_refused(&mut self, source: ValidatorId, datagrams: usize) {
        let window = &mut self.sources.entry(source).or_default().window;
        window.on_lost(datagrams as f32);
        window.is_starting = false;
    }

    /// Of the `asked` datagrams of a request, so many are `missing` and overdue. Says whether that is a sign of a queue,
    /// which a few are not.
    pub fn on_overdue(&mut self, source: ValidatorId, asked: usize, missing: usize) -> bool {
        let is_congested = 4 * missing > asked;
        if is_congested {
            self.on_refused(source, asked);
            // Two losses undo one prompt answer. They do not end the start, or one silent source in five always would.
            self.all.on_lost(asked as f32 * self.all.growth());
        }
        is_congested
    }

    fn queue(&self) -> Duration {
        self.delays.iter().map(|&(_, delay)| delay).min().unwrap_or_default()
    }
}
