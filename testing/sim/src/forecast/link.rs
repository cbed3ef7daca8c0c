//! A host's link: the node's own send queue, drained as fast as the wire and one sending thread allow.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Committee, ValidatorId};
use tidewater_net::{self as net, LossMeter, Payload, Run, SendQueue};
use tidewater_validator::{Event, Message, Priority, Recipients};

use super::diary::{Diary, Thread};
use super::inbox::{Buffer, Inbox, class_of};
use super::processors::Processors;
use super::stage::Stage;
use super::threads::Single;
use super::{MS, Nanos, costs};
use crate::agenda::Agenda;

/// The link's own header and tag.
const LINK_BYTES: usize = net::MAX_DATAGRAM_BYTES - net::MAX_MESSAGE_BYTES;

/// Those, and the headers of UDP, IPv4 and Ethernet.
const OVERHEAD_BYTES: usize = LINK_BYTES + 8 + 20 + 38;

/// What the socket holds. The kernel doubles the size that is asked for, and charges about as much again for each datagram.
const SOCKET_DATAGRAMS: u64 = (net::RECEIVE_BUFFER_BYTES / net::MAX_DATAGRAM_BYTES) as u64;

/// What the validators of a machine share while they are played.
pub(super) struct Shared {
    pub(super) processors: Processors,
    /// What they have sent in this step.
    pub(super) departures: Vec<Departure>,
}

pub(super) struct Datagram {
    pub(super) message: Message,
    bytes: usize,
}

impl Datagram {
    pub(super) fn udp_payload_bytes(&self) -> usize {
        self.bytes + LINK_BYTES
    }
}

impl Payload for Datagram {
    fn bytes(&self) -> usize {
        self.bytes
    }
}

pub(super) struct Arrival {
    pub(super) at: Nanos,
    pub(super) from: ValidatorId,
    /// The session, and its counter in the first datagram.
    pub(super) session: [u8; 4],
    pub(super) counter: u64,
    pub(super) run: Run<Datagram>,
    /// The share of its datagrams that a degraded link loses.
    pub(super) loss: f32,
}

/// A run as it leaves its host, and how it would arrive if nothing were in its way.
pub(super) struct Departure {
    pub(super) at: Nanos,
    pub(super) arrival: Arrival,
}

/// What is on its way to each host.
pub(super) type Mail = Vec<Vec<Arrival>>;

pub(super) fn wire_bytes(run: &Run<Datagram>) -> u64 {
    run.messages().iter().map(|datagram| (datagram.bytes + OVERHEAD_BYTES) as u64).sum()
}

pub(super) struct Link {
    me: ValidatorId,
    /// See [`super::processors::Strand`].
    process: u64,
    mbit: u64,
    queue: SendQueue<Datagram>,
    sending_until: Nanos,
    arrivals: Agenda<Arrival>,
    receiving_until: Nanos,
    socket: Buffer,
    /// What the receiving thread has taken up, and when it is done with each.
    parsed: VecDeque<(Nanos, Arrival)>,
    inbox: Inbox<Arrival>,
    session: [u8; 4],
    counters: Vec<u64>,
    pub(super) meter: LossMeter,
}

impl Link {
    pub(super) fn new(
        (me, life, process): (ValidatorId, u32, u64),
        committee: &Committee,
        mbit: u64,
        pace: Option<NonZeroU32>,
    ) -> Self {
        let (mut queue, arrivals) = (SendQueue::new(committee.stakes()), Agenda::new());
        if let Some(limit) = pace {
            queue.limit(limit);
        }
        let (session, counters, meter) =
            (life.to_le_bytes(), vec![0; committee.size()], LossMeter::new(committee.size()));
        Self {
            me,
            process,
            mbit,
            queue,
            sending_until: 0,
            arrivals,
            receiving_until: 0,
            socket: Buffer::new(SOCKET_DATAGRAMS),
            parsed: VecDeque::new(),
            inbox: Inbox::new(),
            session,
            counters,
            meter,
        }
    }

    /// Queues messages at `now`, which [`Self::transmit_until`] has reached, and says whether there was room.
    pub(super) fn send(
        &mut self,
        now: Nanos,
        to: Recipients,
        priority: Priority,
        messages: Vec<Message>,
    ) -> bool {
        let datagrams = messages.into_iter().map(|message| Datagram { bytes: message.size(), message });
        self.queue.try_push(Duration::from_nanos(now), to, priority, datagrams.collect())
    }

    /// What the validator is told of its links.
    pub(super) fn read(&mut self, now: Nanos) -> Event {
        let unsent = self.queue.live_wait(Duration::from_nanos(now)).unwrap_or_default();
        let unread =
            Duration::from_nanos(self.inbox.unread_since.map_or(0, |since| now.saturating_sub(since)));
        Event::Links { unsent, unread, waited: Duration::ZERO, deliveries: self.meter.read() }
    }

    /// The session of a `run` that is leaving, and the counter of its first datagram.
    fn number(&mut self, stage: &Stage, run: &Run<Datagram>) -> ([u8; 4], u64) {
        let (next, datagrams) = (&mut self.counters[usize::from(run.to)], run.messages().len() as u64);
        match stage.machines.forged_gaps_ms.filter(|_| stage.liars.contains(&self.me)) {
            Some(ms) if self.sending_until / MS % 4_000 < ms => *next += 4 * datagrams,
            // No gap shows between two sessions.
            Some(_) => self.session = (u32::from_le_bytes(self.session) + 1).to_le_bytes(),
            None => {}
        }
        (self.session, std::mem::replace(next, *next + datagrams))
    }

    pub(super) fn transmit_until(
        &mut self,
        end: Nanos,
        (stage, shared): (&Stage, &mut Shared),
        diary: &mut Diary,
        rng: &mut impl Rng,
    ) {
        let jitter = (stage.plan.scenario.profile.jitter_ms * MS as f64) as u32;
        while self.sending_until < end {
            let Some(run) = self.queue.pop(Duration::from_nanos(self.sending_until)) else {
                self.sending_until = self.queue.due().map_or(end, |due| end.min(due.as_nanos() as Nanos));
                continue;
            };
            let (to, bytes, cost) = (run.to, wire_bytes(&run), costs::of_sent_run(run.messages().len()));
            if to != self.me {
                diary.on_sent(self.sending_until, &run.messages()[0].message, bytes);
                diary.on_work(self.sending_until, Thread::Sender, cost);
                let done_at =
                    shared.processors.finish(Single::Sender.of(self.process), self.sending_until, cost);
                self.sending_until = done_at.max(self.sending_until + bytes * 8_000 / self.mbit);
                let at =
                    self.sending_until + stage.wire(self.me, to) + Nanos::from(rng.random_range(0..=jitter));
                let (from, (session, counter)) = (self.me, self.number(stage, &run));
                shared.departures.push(Departure {
                    at: self.sending_until,
                    arrival: Arrival { at, from, session, counter, run, loss: 0.0 },
                });
            }
        }
    }

    pub(super) fn expect(&mut self, arrival: Arrival) {
        self.arrivals.add(arrival.at, arrival);
    }

    /// When [`Self::receive`] may next have something.
    pub(super) fn next_arrival_at(&self) -> Nanos {
        if self.inbox.is_empty() { self.parsed.front().map_or(self.next_read_at(), |it| it.0) } else { 0 }
    }

    fn next_read_at(&self) -> Nanos {
        self.arrivals.next_at().max(self.receiving_until)
    }

    /// The next run for the core thread. Where every thread has a core, runs come in order and are never dropped.
    pub(super) fn receive(
        &mut self,
        now: Nanos,
        processors: &mut Processors,
        diary: &mut Diary,
    ) -> Option<Arrival> {
        if !processors.are_shared() {
            let (at, (_, arrival)) = (self.next_read_at(), self.arrivals.pop_by(Nanos::MAX)?);
            self.read_run(at, &arrival.run, processors, diary);
            return Some(arrival);
        }
        while let at = self.next_read_at()
            && at <= now
            && let Some((_, arrival)) = self.arrivals.pop_by(now)
        {
            let datagrams = arrival.run.messages().len() as u64;
            if self.socket.is_full(arrival.at) {
                diary.dropped_in += datagrams;
                continue;
            }
            self.read_run(at, &arrival.run, processors, diary);
            self.socket.hold(datagrams, self.receiving_until);
            self.parsed.push_back((self.receiving_until, arrival));
        }
        while self.parsed.front().is_some_and(|it| it.0 <= now)
            && let Some((_, arrival)) = self.parsed.pop_front()
        {
            let (class, datagrams) =
                (class_of(&arrival.run.messages()[0].message), arrival.run.messages().len());
            if !self.inbox.push(class, datagrams, arrival) {
                diary.dropped_in += datagrams as u64;
            }
        }
        self.inbox.pop().inspect(|_| self.inbox.note_unread(now))
    }

    fn read_run(&mut self, at: Nanos, run: &Run<Datagram>, processors: &mut Processors, diary: &mut Diary) {
        let parsing: Nanos = run.messages().iter().map(|it| costs::of_parsing(&it.message)).sum();
        let cost = costs::of_received_run(run.messages().len()) + parsing;
        diary.on_work(at, Thread::Receiver, cost);
        let done_at = processors.finish(Single::Receiver.of(self.process), at, cost);
        self.receiving_until = done_at.max(at + wire_bytes(run) * 8_000 / self.mbit);
    }
}
