//! When a thread is done with some work, on a machine whose cores are shared, and whose host takes them away in bursts.
//!
//! The threads that ran in one step say how large a share of a core each gets in the next. That is processor sharing, with a
//! lag that lets a machine's validators be played one after another.

use std::ops::Range;

use tidewater_scenario::machines::is_stolen;

use super::{Nanos, SECOND};

/// Work is booked so many steps ahead.
const HORIZON: usize = 512;

/// What a thread that gives way gets of a core that another wants, as in the node.
const NICE_WEIGHT: f64 = 0.1;

/// A job that gives way keeps the share that it began with, and outlasts the others' bursts. So that goes by their mean over so many steps.
const STEPS_OF_A_JOB: f64 = 16.0;

/// What a machine has, from when the load begins.
#[derive(Clone)]
pub(super) struct Supply {
    pub(super) cores: f64,
    pub(super) cost_factor: f64,
    /// The share of its time that a thread loses in each second, round and round.
    pub(super) stolen: Vec<f64>,
    pub(super) burst: Nanos,
    /// Whether all threads of a validator stop together.
    pub(super) stops_whole: bool,
}

/// One thread, to the scheduler.
#[derive(Clone, Copy)]
pub(super) struct Strand {
    /// Random, and the same for all threads of a process.
    pub(super) process: u64,
    pub(super) number: u64,
    pub(super) gives_way: bool,
}

pub(super) struct Processors {
    supply: Option<Supply>,
    load_began: Option<Nanos>,
    step: Nanos,
    now: Nanos,
    /// In this step.
    stolen: f64,
    /// How many times as long work takes in this step: ordinary work, and that which gives way.
    stretch: [f64; 2],
    /// How many ordinary threads have lately wanted a core.
    usual_lately: f64,
    /// For how long threads of each kind want a core in each coming step, round and round.
    booked: Vec<[Nanos; 2]>,
}

impl Processors {
    pub(super) fn new(supply: Option<Supply>, step: Nanos) -> Self {
        let booked = vec![[0; 2]; if supply.is_some() { HORIZON } else { 0 }];
        Self {
            supply,
            load_began: None,
            step,
            now: 0,
            stolen: 0.0,
            stretch: [1.0; 2],
            usual_lately: 0.0,
            booked,
        }
    }

    /// Whether threads can hold each other up.
    pub(super) fn are_shared(&self) -> bool {
        self.supply.is_some()
    }

    pub(super) fn begin_load(&mut self, now: Nanos) {
        self.load_began = Some(now);
    }

    pub(super) fn begin_step(&mut self, now: Nanos) {
        let ended = (std::mem::replace(&mut self.now, now) / self.step) as usize % HORIZON;
        let Some(supply) = &self.supply else { return };
        let [usual, nice] = std::mem::take(&mut self.booked[ended]).map(|it| it as f64 / self.step as f64);
        let Some(began) = self.load_began else { return };
        let second = (((now - began) / SECOND) as usize).checked_rem(supply.stolen.len());
        self.stolen = second.map_or(0.0, |second| supply.stolen[second]);
        let left = if supply.stops_whole { 1.0 } else { 1.0 - self.stolen };
        let cores = supply.cores * left;
        // No thread can use more than one core, so those that give way get what the others leave.
        let weighed = (usual + NICE_WEIGHT * nice) / cores;
        self.usual_lately += (usual - self.usual_lately) / STEPS_OF_A_JOB;
        let lately = (self.usual_lately + NICE_WEIGHT * nice) / cores;
        let nice_stretch =
            if lately < 1.0 { nice / (cores - self.usual_lately) } else { lately / NICE_WEIGHT };
        self.stretch = [weighed, nice_stretch].map(|it| it.max(1.0) * supply.cost_factor);
    }

    /// How long work of this `cost` takes here on a core of its own.
    pub(super) fn alone(&self, cost: Nanos) -> Nanos {
        self.supply.as_ref().map_or(cost, |supply| (cost as f64 * supply.cost_factor) as Nanos)
    }

    /// When `strand` can run, if it wants to `at` some time.
    pub(super) fn resume(&self, strand: Strand, at: Nanos) -> Nanos {
        self.next_run(strand, at).start
    }

    /// When `strand` is done with work that it begins `at` some time, and that would `cost` so much on a core of its own.
    pub(super) fn finish(&mut self, strand: Strand, mut at: Nanos, cost: Nanos) -> Nanos {
        if !self.are_shared() {
            return at + cost;
        }
        let kind = usize::from(strand.gives_way);
        let mut left = (cost as f64 * self.stretch[kind]) as Nanos;
        while left > 0 {
            let run = self.next_run(strand, at);
            let part = left.min(run.end - run.start);
            self.book(kind, run.start, part);
            (at, left) = (run.start + part, left - part);
        }
        at
    }

    /// A stretch of time, as soon after `at` as there is one, that is not stolen from `strand`.
    fn next_run(&self, strand: Strand, at: Nanos) -> Range<Nanos> {
        let Some(&Supply { burst, stops_whole, .. }) = self.supply.as_ref().filter(|_| self.stolen > 0.0)
        else {
            return at..Nanos::MAX;
        };
        let key = strand.process.wrapping_add(if stops_whole { 0 } else { strand.number });
        // Or all bursts everywhere would end together.
        let phase = strand.process >> 32;
        let mut number = (at + phase) / burst;
        while is_stolen(key, number, self.stolen) {
            number += 1;
        }
        at.max((number * burst).saturating_sub(phase))..(number + 1) * burst - phase
    }

    fn book(&mut self, kind: usize, from: Nanos, mut length: Nanos) {
        if from + length <= self.now + self.step {
            return self.booked[(self.now / self.step) as usize % HORIZON][kind] += length;
        }
        let mut from = from.max(self.now);
        while length > 0 && from < self.now + self.step * HORIZON as Nanos {
            let part = length.min(self.step - from % self.step);
            self.booked[(from / self.step) as usize % HORIZON][kind] += part;
            (from, length) = (from + part, length - part);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::MS;
    use super::*;

    /// The cores' worth of work that each of some threads gets done, if it always has more. Each says whether it gives way.
    fn shares(cores: f64, stolen: f64, threads: &[bool]) -> Vec<f64> {
        let (step, cost, end) = (5 * MS, MS / 10, 100 * SECOND);
        let supply =
            Supply { cores, cost_factor: 1.0, stolen: vec![stolen], burst: 20 * MS, stops_whole: false };
        let (mut processors, mut states) = (Processors::new(Some(supply), step), vec![(0, 0); threads.len()]);
        processors.begin_load(0);
        for now in (0..end).step_by(step as usize) {
            processors.begin_step(now);
            for ((number, &gives_way), (free_at, done)) in (0..).zip(threads).zip(&mut states) {
                while *free_at < now + step {
                    *free_at = processors.finish(Strand { process: 7, number, gives_way }, *free_at, cost);
                    *done += cost;
                }
            }
        }
        states.iter().map(|&(_, done)| (done as f64 / end as f64 * 20.0).round() / 20.0).collect()
    }

    #[test]
    fn threads_share_the_cores_equally_and_none_gets_more_than_one() {
        assert_eq!(shares(2.0, 0.0, &[false; 4]), [0.5; 4]);
        assert_eq!(shares(8.0, 0.0, &[false; 2]), [1.0; 2]);
    }

    #[test]
    fn a_thread_that_gives_way_gets_a_tenth_of_a_wanted_core_or_what_is_left() {
        assert_eq!(shares(1.0, 0.0, &[false, true]), [0.9, 0.1]);
        assert_eq!(shares(2.0, 0.0, &[false, true, true]), [1.0, 0.5, 0.5]);
    }

    #[test]
    fn stolen_time_is_lost_once_whether_cores_are_idle_or_all_in_use() {
        assert_eq!(shares(8.0, 0.4, &[false]), [0.6]);
        assert_eq!(shares(4.0, 0.5, &[false; 20]), [0.1; 20]);
    }
}
