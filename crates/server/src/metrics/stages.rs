//! Splits the way to finality into stages, as far as one validator's clock can.
//!
//! Forwarding and distribution begin on one machine and end on another, so no validator can time them alone. They
//! are inside `submit_to_final_seconds`, and distribution is inside the leader's `closed_to_final`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_chain::{Slot, Vote};
use tidewater_validator::Note;

use super::Metrics;

const MAX_SLOTS: usize = 256;
const MAX_SAMPLES: usize = 1024;

#[derive(Default)]
struct Times {
    closed: Option<Instant>,
    rebuilt: Option<Instant>,
    executed: Option<Instant>,
    voted: Option<Instant>,
}

/// When each recent block passed each stage.
pub struct Stages {
    metrics: Arc<Metrics>,
    slots: BTreeMap<Slot, Times>,
    /// When sampled transfers reached our queue, since we last closed a block.
    queued: Vec<Instant>,
}

impl Stages {
    /// One that records in `metrics`.
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { metrics, slots: BTreeMap::new(), queued: Vec::new() }
    }

    /// Takes the time of a step that the validator reports.
    pub fn note(&mut self, note: &Note) {
        let now = Instant::now();
        match note {
            Note::Queued(ids) => {
                self.queued.resize((self.queued.len() + ids.len()).min(MAX_SAMPLES), now);
            }
            Note::Closed(block) => {
                self.times(block.slot).closed = Some(now);
                self.queued
                    .drain(..)
                    .for_each(|queued| self.metrics.time_stage("waiting_for_close", now - queued));
            }
            Note::Rebuilt(slot) => _ = self.times(*slot).rebuilt.get_or_insert(now),
            Note::Executed(block) => _ = self.times(block.slot).executed.get_or_insert(now),
            Note::Voted(Vote::Notar(block)) => self.times(block.slot).voted = Some(now),
            _ => {}
        }
    }

    /// Records the stages of the final block in `slot`, and returns how long ago we had all of it.
    pub fn finalized(&mut self, slot: Slot, now: Instant) -> Option<Duration> {
        let times = self.slots.remove(&slot);
        self.slots = self.slots.split_off(&slot);
        // What came too late for our last block was forwarded again, and does not wait for our next.
        self.queued.retain(|&queued| now - queued < Duration::from_secs(2));
        let Times { closed, rebuilt, executed, voted } = times?;
        let stages = [
            ("checking", rebuilt, executed),
            ("syncing", executed, voted),
            ("voting", voted, Some(now)),
            ("closed_to_final", closed, Some(now)),
        ];
        for (stage, start, end) in stages {
            if let (Some(start), Some(end)) = (start, end) {
                self.metrics.time_stage(stage, end - start);
            }
        }
        rebuilt.or(closed).map(|whole| now - whole)
    }

    fn times(&mut self, slot: Slot) -> &mut Times {
        if self.slots.len() >= MAX_SLOTS {
            self.slots.pop_first();
        }
        self.slots.entry(slot).or_default()
    }
}
