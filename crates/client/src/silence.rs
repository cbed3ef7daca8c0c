//! Which URLs a survey has given up. It is kept between runs for as long as that survey's lease holds, so that a dead node does
//! not cost each run nine slots. All the others are heard anew.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::Endpoint;
use crate::memory::{Memory, replace};
use crate::moment::Moment;

/// A record counts only if both clocks give it the same age, within this. After a boot, a suspend or a step they do not.
const MOST_DRIFT: Duration = Duration::from_millis(500);

#[derive(Debug, Clone)]
pub(crate) struct Silence {
    pub(crate) places: Vec<usize>,
    /// Whether the survey that has given them their nine slots was an earlier one.
    pub(crate) is_inherited: bool,
    pub(crate) began: Moment,
    pub(crate) term: Duration,
}

/// One list's line of the file.
#[derive(Serialize, Deserialize, PartialEq)]
struct Record {
    /// A short hash, for a URL may hold a secret.
    list: u64,
    places: Vec<usize>,
    /// When the survey began, by each of the [`clocks`].
    began: [Duration; 2],
    term: Duration,
}

impl Record {
    /// Its age, if it still counts.
    fn age(&self) -> Option<Duration> {
        let ([wall, monotonic], [wall_then, monotonic_then]) = (clocks()?, self.began);
        let (one, other) = (wall.checked_sub(wall_then)?, monotonic.checked_sub(monotonic_then)?);
        Some(one.max(other)).filter(|age| one.abs_diff(other) <= MOST_DRIFT && *age < self.term)
    }
}

impl Silence {
    pub(crate) fn new(places: Vec<usize>, began: Moment, term: Duration) -> Self {
        Self { places, is_inherited: false, began, term }
    }

    pub(crate) fn spent_share(&self) -> f64 {
        self.began.elapsed().div_duration_f64(self.term)
    }

    pub(crate) fn recall<'a>(memory: &Memory, urls: impl Iterator<Item = &'a Endpoint>) -> Option<Self> {
        let list = hash_of(urls);
        let record = read(memory).into_iter().find(|it| it.list == list)?;
        let began = Moment::ago(record.age()?)?;
        Some(Self::new(record.places, began, record.term))
    }

    /// If that fails, the next run waits again.
    pub(crate) fn keep<'a>(
        silence: Option<&Self>,
        memory: &Memory,
        urls: impl Iterator<Item = &'a Endpoint>,
    ) {
        let (list, mut records) = (hash_of(urls), read(memory));
        let kept = records.iter().find(|it| it.list == list).map(|it| &it.places);
        if silence.is_none_or(|it| it.is_inherited) && kept == silence.map(|it| &it.places) {
            return;
        }
        records.retain(|it| it.list != list && it.age().is_some());
        records.extend(silence.zip(clocks()).map(|(Self { places, began, term, .. }, now)| Record {
            list,
            places: places.clone(),
            began: now.map(|it| it.saturating_sub(began.elapsed())),
            term: *term,
        }));
        let _ = replace(&path(memory), &serde_json::to_vec(&records).expect("they are numbers"), |_| false);
    }
}

fn path(memory: &Memory) -> PathBuf {
    memory.0.with_added_extension("silent")
}

fn read(memory: &Memory) -> Vec<Record> {
    serde_json::from_slice(&fs::read(path(memory)).unwrap_or_default()).unwrap_or_default()
}

fn hash_of<'a>(urls: impl Iterator<Item = &'a Endpoint>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(Vec::from_iter(urls.map(|it| &it.location)))
}

/// The wall clock, and a monotonic one that all processes share.
fn clocks() -> Option<[Duration; 2]> {
    Some([UNIX_EPOCH.elapsed().ok()?, monotonic()?])
}

#[cfg(unix)]
fn monotonic() -> Option<Duration> {
    rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into().ok()
}

#[cfg(not(unix))]
fn monotonic() -> Option<Duration> {
    None
}

#[test]
fn a_record_of_silence_counts_only_within_its_term_and_while_the_clocks_agree() {
    let (now, seconds) = (clocks().unwrap(), Duration::from_secs);
    let counts = |wall_age, monotonic_age, term| {
        let began = [now[0] - seconds(wall_age), now[1] - seconds(monotonic_age)];
        Record { list: 0, places: vec![0], began, term: seconds(term) }.age().is_some()
    };
    assert_eq!(
        [counts(5, 5, 600), counts(5, 5, 4), counts(1, 5, 600), counts(5, 1, 600)],
        [true, false, false, false]
    );
}
