//! What lies between the hosts' links and the wires: the way out of a machine that several share, and the faults of links.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_chain::{ValidatorId, ValidatorSet};
use tidewater_scenario::Machines;
use tidewater_scenario::fault::{Fault, Timed};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::stake::TOTAL_STAKE;

use super::inbox::Buffer;
use super::link::{Arrival, Departure, Mail, Shared, wire_bytes};
use super::processors::{Processors, Strand};
use super::{MS, Nanos, SECOND};

/// What a rented machine's queue held. A fan-out to 1,200 peers is longer.
const QUEUE_DATAGRAMS: u64 = 2_000;

/// One machine's way out. It takes so many datagrams a second, and drops what finds its queue full.
pub(super) struct Uplink {
    /// Zero if it is no limit.
    datagram_time: Nanos,
    drained_at: Nanos,
    line: Option<Line>,
    /// Where cores are shared, a thread among the others empties this queue.
    queue: Buffer,
    strand: Strand,
    pub(super) dropped: u64,
}

impl Uplink {
    pub(super) fn new(machines: &Machines, key: u64) -> Self {
        let datagram_time = machines.machine_datagrams_per_s.map_or(0, |rate| SECOND / rate.max(1));
        let line = machines.machine_mbit.map(|mbit| Line {
            mbit: mbit.max(1),
            queue: machines.machine_queue_ms.map(|ms| ms * MS),
            paid_at: 0,
        });
        let strand = Strand { process: key, number: 0, gives_way: false };
        Self { datagram_time, drained_at: 0, line, queue: Buffer::new(QUEUE_DATAGRAMS), strand, dropped: 0 }
    }

    pub(super) fn pass_on(
        &mut self,
        Shared { processors, departures }: &mut Shared,
        wires: &Wires,
        mail: &mut Mail,
    ) {
        if self.datagram_time > 0 || self.line.is_some() {
            departures.sort_by_key(|departure| departure.at);
        }
        for Departure { at, mut arrival } in departures.drain(..) {
            let datagrams = arrival.run.messages().len() as u64;
            let Some(delay) = self.line.as_mut().map_or(Some(0), |it| it.delay(at, wire_bytes(&arrival.run)))
            else {
                self.dropped += datagrams;
                continue;
            };
            arrival.at += delay;
            if self.datagram_time > 0 {
                if !self.enqueue(at, datagrams, processors) {
                    self.dropped += datagrams;
                    continue;
                }
                arrival.at += self.drained_at - at;
            }
            if wires.carry(&mut arrival) {
                mail[usize::from(arrival.run.to)].push(arrival);
            }
        }
    }

    /// Says whether there was room.
    fn enqueue(&mut self, at: Nanos, datagrams: u64, processors: &mut Processors) -> bool {
        let is_full = match processors.are_shared() {
            true => self.queue.is_full(at),
            false => self.drained_at > at + QUEUE_DATAGRAMS * self.datagram_time,
        };
        if !is_full {
            self.drained_at =
                processors.finish(self.strand, self.drained_at.max(at), datagrams * self.datagram_time);
            if processors.are_shared() {
                self.queue.hold(datagrams, self.drained_at);
            }
        }
        !is_full
    }
}

/// Drops what is too much. Without a `queue` it is a policer, which saves up a second's worth and delays nothing.
struct Line {
    mbit: u64,
    queue: Option<Nanos>,
    /// When its rate will have paid for all that it has passed.
    paid_at: Nanos,
}

impl Line {
    /// How long so many `bytes` wait, unless they are dropped.
    fn delay(&mut self, now: Nanos, bytes: u64) -> Option<Nanos> {
        let paid_at = self.paid_at.max(now) + bytes * 8_000 / self.mbit;
        (paid_at <= now + self.queue.unwrap_or(SECOND)).then(|| {
            self.paid_at = paid_at;
            self.queue.map_or(0, |_| paid_at - now)
        })
    }
}

/// What has been done to the links since they last healed.
#[derive(Default)]
pub(super) struct Wires {
    /// Each validator's side of a partition. One that is on none reaches all.
    sides: BTreeMap<ValidatorId, usize>,
    /// The links to and from these have so much more delay and loss.
    degraded: (ValidatorSet, Nanos, f32),
}

impl Wires {
    pub(super) fn apply(&mut self, fault: &Fault) {
        match fault {
            Fault::Partition { sides, .. } => {
                let members =
                    sides.iter().enumerate().flat_map(|(side, ids)| ids.iter().map(move |&id| (id, side)));
                self.sides = members.collect();
            }
            Fault::Degrade { validators, delay_ms, loss_percent } => {
                let loss = (loss_percent / 100.0).clamp(0.0, 1.0) as f32;
                self.degraded = (validators.iter().copied().collect(), super::nanos(delay_ms / 1e3), loss);
            }
            Fault::Heal => *self = Self::default(),
            _ => {}
        }
    }

    /// Says whether it gets there at all.
    fn carry(&self, arrival: &mut Arrival) -> bool {
        let ((struck, delay, loss), ends) = (&self.degraded, [arrival.from, arrival.run.to]);
        if ends.iter().any(|&id| struck.contains(id)) {
            (arrival.at, arrival.loss) = (arrival.at + delay, *loss);
        }
        let [ours, theirs] = ends.map(|id| self.sides.get(&id));
        ours.zip(theirs).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// A partition, until the next heal.
pub(super) struct Split {
    pub(super) during: Range<Nanos>,
    /// Those on a side that has too little stake to certify anything.
    pub(super) cut_off: ValidatorSet,
}

/// The partitions of a run whose load began at `start`.
pub(super) fn splits(plan: &Plan, start: Nanos) -> Vec<Split> {
    let at = |timed: &Timed| start + super::nanos(timed.at_s);
    let heals = || plan.faults.iter().filter(|timed| timed.fault == Fault::Heal).map(at);
    let split = |timed: &Timed| {
        let Fault::Partition { sides, .. } = &timed.fault else { return None };
        let small = sides.iter().filter(|side| plan.stake_of(side.iter().copied()) * 5 < TOTAL_STAKE * 3);
        let until = heals().find(|&heal| heal >= at(timed)).unwrap_or(Nanos::MAX);
        Some(Split { during: at(timed)..until, cut_off: small.flatten().copied().collect() })
    };
    plan.faults.iter().filter_map(split).collect()
}
