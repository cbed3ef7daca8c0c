//! What lies between the hosts' links and the wires: the way out of a machine that several share, and a partition.

use std::ops::Range;

use tidewater_chain::ValidatorId;
use tidewater_scenario::Machines;
use tidewater_scenario::fault::{Fault, Timed};

use super::link::{Departure, Mail, wire_bytes};
use super::{Nanos, SECOND};

/// What a rented machine's queue held. A fan-out to 1,200 peers is longer.
const QUEUE_DATAGRAMS: u64 = 2_000;

/// One machine's way out. It takes so many datagrams a second, and drops what finds its queue full.
pub(super) struct Uplink {
    /// Zero if it is no limit.
    datagram_time: Nanos,
    drained_at: Nanos,
    policer: Option<Policer>,
    /// What the machine's hosts have sent in this step.
    pub(super) departures: Vec<Departure>,
    pub(super) dropped: u64,
}

impl Uplink {
    pub(super) fn new(machines: &Machines) -> Self {
        let datagram_time = machines.machine_datagrams_per_s.map_or(0, |rate| SECOND / rate.max(1));
        let policer = machines.machine_mbit.map(|mbit| Policer { mbit: mbit.max(1), paid_at: 0 });
        Self { datagram_time, drained_at: 0, policer, departures: Vec::new(), dropped: 0 }
    }

    pub(super) fn pass_on(&mut self, sides: &Sides, mail: &mut Mail) {
        if self.datagram_time > 0 || self.policer.is_some() {
            self.departures.sort_by_key(|departure| departure.at);
        }
        for Departure { at, mut arrival } in self.departures.drain(..) {
            let datagrams = arrival.run.messages().len() as u64;
            if self.policer.as_mut().is_some_and(|policer| !policer.passes(at, wire_bytes(&arrival.run))) {
                self.dropped += datagrams;
                continue;
            }
            if self.datagram_time > 0 {
                if self.drained_at > at + QUEUE_DATAGRAMS * self.datagram_time {
                    self.dropped += datagrams;
                    continue;
                }
                self.drained_at = self.drained_at.max(at) + datagrams * self.datagram_time;
                arrival.at += self.drained_at - at;
            }
            if sides.connect(arrival.from, arrival.run.to) {
                mail[usize::from(arrival.run.to)].push(arrival);
            }
        }
    }
}

/// Drops what is too much, and delays nothing, so no ping can see it.
struct Policer {
    mbit: u64,
    /// When its rate will have paid for all that it has passed.
    paid_at: Nanos,
}

impl Policer {
    fn passes(&mut self, now: Nanos, bytes: u64) -> bool {
        let paid_at = self.paid_at.max(now) + bytes * 8_000 / self.mbit;
        let passes = paid_at <= now + SECOND;
        if passes {
            self.paid_at = paid_at;
        }
        passes
    }
}

/// Each validator's side of a partition. One that is on none reaches all.
#[derive(Default)]
pub(super) struct Sides(Vec<Option<usize>>);

impl Sides {
    pub(super) fn new(validators: usize, sides: &[Vec<ValidatorId>]) -> Self {
        let mut side_of = vec![None; validators];
        for (side, members) in sides.iter().enumerate() {
            members.iter().for_each(|&id| side_of[usize::from(id)] = Some(side));
        }
        Self(side_of)
    }

    fn connect(&self, from: ValidatorId, to: ValidatorId) -> bool {
        let side = |id: ValidatorId| self.0.get(usize::from(id)).copied().flatten();
        side(from).zip(side(to)).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// When the network was split, in a run whose load began at `start`.
pub(super) fn splits(faults: &[Timed], start: Nanos) -> Vec<Range<Nanos>> {
    let at = |timed: &Timed| start + super::nanos(timed.at_s);
    let partitions = faults.iter().filter(|timed| matches!(timed.fault, Fault::Partition { .. }));
    let heals = || faults.iter().filter(|timed| timed.fault == Fault::Heal).map(at);
    partitions.map(at).map(|from| from..heals().find(|&heal| heal >= from).unwrap_or(Nanos::MAX)).collect()
}
