//! What lies between the hosts' links and the wires: the way out of a machine that several share, and a partition.

use std::ops::Range;

use tidewater_chain::ValidatorId;
use tidewater_scenario::Machines;
use tidewater_scenario::fault::{Fault, Timed};

use super::link::{Departure, Mail, wire_bytes};
use super::{MS, Nanos, SECOND};

/// What a rented machine's queue held. A fan-out to 1,200 peers is longer.
const QUEUE_DATAGRAMS: u64 = 2_000;

/// One machine's way out. It takes so many datagrams a second, and drops what finds its queue full.
pub(super) struct Uplink {
    /// Zero if it is no limit.
    datagram_time: Nanos,
    drained_at: Nanos,
    line: Option<Line>,
    /// What the machine's hosts have sent in this step.
    pub(super) departures: Vec<Departure>,
    pub(super) dropped: u64,
}

impl Uplink {
    pub(super) fn new(machines: &Machines) -> Self {
        let datagram_time = machines.machine_datagrams_per_s.map_or(0, |rate| SECOND / rate.max(1));
        let line = machines.machine_mbit.map(|mbit| Line {
            mbit: mbit.max(1),
            queue: machines.machine_queue_ms.map(|ms| ms * MS),
            paid_at: 0,
        });
        Self { datagram_time, drained_at: 0, line, departures: Vec::new(), dropped: 0 }
    }

    pub(super) fn pass_on(&mut self, sides: &Sides, mail: &mut Mail) {
        if self.datagram_time > 0 || self.line.is_some() {
            self.departures.sort_by_key(|departure| departure.at);
        }
        for Departure { at, mut arrival } in self.departures.drain(..) {
            let datagrams = arrival.run.messages().len() as u64;
            let Some(delay) = self.line.as_mut().map_or(Some(0), |it| it.delay(at, wire_bytes(&arrival.run)))
            else {
                self.dropped += datagrams;
                continue;
            };
            arrival.at += delay;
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
