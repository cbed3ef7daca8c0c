//! Delay, jitter, loss and partitions, put in on the sender's side of a validator's socket.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::ValidatorId;
use tidewater_net::{Arrival, Wire};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;
use tidewater_scenario::seed;

/// Departures are rounded to the nearest multiple of a grain, so that one wake-up serves many. Hundreds of validators
/// on one machine need a coarser one.
const GRAIN_US_PER_VALIDATOR: u64 = 8;
const GRAINS_US: (u64, u64) = (400, 4000);

/// What the wires of the world will hold for one sender. Beyond it they drop, as a router would.
const MAX_IN_FLIGHT_BYTES: usize = 256 << 20;

/// One validator's outgoing links.
pub(super) struct Shaper {
    me: ValidatorId,
    started: Instant,
    jitter_ms: f64,
    grain_us: u64,
    state: Mutex<State>,
    earlier_departure: Condvar,
}

struct State {
    links: Vec<Link>,
    in_flight: BinaryHeap<Reverse<Parcel>>,
    in_flight_bytes: usize,
    parcels: u64,
    rng: ChaCha8Rng,
}

#[derive(Clone, Copy, Default)]
struct Link {
    geography: Impairment,
    degradation: Impairment,
    cut: bool,
}

#[derive(Clone, Copy, Default)]
struct Impairment {
    delay_ms: f64,
    loss_percent: f64,
}

/// A run of datagrams, kept whole so that it still leaves in one system call.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Parcel {
    due_us: u64,
    number: u64,
    peer: ValidatorId,
    address: SocketAddr,
    segment_bytes: usize,
    run: Vec<u8>,
}

impl Shaper {
    /// The links of validator `me`. Between real machines they begin as they are.
    pub(super) fn new(plan: &Plan, me: ValidatorId) -> Arc<Self> {
        let (profile, home) = (&plan.scenario.profile, plan.role(me).region);
        let geography = |region| Impairment {
            delay_ms: profile.one_way_ms(home, region),
            loss_percent: if region == home { 0.0 } else { profile.loss_percent },
        };
        let links = plan.roles.iter().map(|role| Link {
            geography: if plan.is_shaped() { geography(role.region) } else { Impairment::default() },
            ..Link::default()
        });
        let rng = seed::rng(plan.scenario.seed, "links", me.into());
        let state =
            State { links: links.collect(), in_flight: [].into(), in_flight_bytes: 0, parcels: 0, rng };
        Arc::new(Self {
            me,
            started: Instant::now(),
            jitter_ms: if plan.is_shaped() { profile.jitter_ms } else { 0.0 },
            grain_us: (GRAIN_US_PER_VALIDATOR * plan.roles.len() as u64).clamp(GRAINS_US.0, GRAINS_US.1),
            state: Mutex::new(state),
            earlier_departure: Condvar::new(),
        })
    }

    /// Changes the links, if `fault` is about links.
    pub(super) fn apply(&self, fault: &Fault) {
        let side = |sides: &[Vec<ValidatorId>], id| sides.iter().position(|side| side.contains(&id));
        for (peer, link) in (0..).zip(&mut self.state.lock().links) {
            match *fault {
                Fault::Partition { ref sides, one_way } => {
                    let ends = side(sides, self.me).zip(side(sides, peer));
                    link.cut = ends.is_some_and(|(from, to)| if one_way { from < to } else { from != to });
                }
                Fault::Degrade { ref validators, delay_ms, loss_percent } => {
                    let struck = validators.contains(&self.me) || validators.contains(&peer);
                    link.degradation =
                        if struck { Impairment { delay_ms, loss_percent } } else { Impairment::default() };
                }
                Fault::Heal => *link = Link { geography: link.geography, ..Link::default() },
                _ => {}
            }
        }
    }

    /// Puts these links in front of `socket`, for as long as the process lives.
    pub(super) fn wrap(self: Arc<Self>, socket: Arc<dyn Wire>) -> Arc<dyn Wire> {
        let wire = Arc::new(Shaped { shaper: self, socket });
        let courier = wire.clone();
        let thread = thread::Builder::new().name("lab-links".to_owned());
        thread.spawn(move || courier.deliver()).expect("a validator that is starting can have a thread");
        wire
    }

    fn elapsed_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

impl State {
    /// What is left of `run` after the losses. Only a run's last datagram can be short, so it is still a run.
    fn survivors(&mut self, link: Link, run: &[u8], segment_bytes: usize) -> Vec<u8> {
        let passes = |impairment: Impairment| 1.0 - impairment.loss_percent / 100.0;
        let chance = if link.cut { 0.0 } else { passes(link.geography) * passes(link.degradation) };
        let mut kept = Vec::with_capacity(run.len());
        for datagram in run.chunks(segment_bytes).filter(|_| self.rng.random_bool(chance)) {
            kept.extend_from_slice(datagram);
        }
        kept
    }
}

struct Shaped {
    shaper: Arc<Shaper>,
    socket: Arc<dyn Wire>,
}

impl Shaped {
    fn deliver(&self) {
        let shaper = &self.shaper;
        let mut state = shaper.state.lock();
        loop {
            match state.in_flight.peek().map(|Reverse(parcel)| parcel.due_us) {
                None => shaper.earlier_departure.wait(&mut state),
                Some(due_us) if due_us > shaper.elapsed_us() => {
                    shaper
                        .earlier_departure
                        .wait_until(&mut state, shaper.started + Duration::from_micros(due_us));
                }
                Some(_) => {
                    let Some(Reverse(parcel)) = state.in_flight.pop() else { continue };
                    state.in_flight_bytes -= parcel.run.len();
                    // A datagram that the socket refuses is one more loss.
                    let _ = MutexGuard::unlocked(&mut state, || {
                        self.socket.send(parcel.peer, parcel.address, &parcel.run, parcel.segment_bytes)
                    });
                }
            }
        }
    }
}

impl Wire for Shaped {
    fn send(&self, peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()> {
        let shaper = &self.shaper;
        let mut state = shaper.state.lock();
        let link = state.links[usize::from(peer)];
        let run = state.survivors(link, run, segment_bytes);
        if run.is_empty() || state.in_flight_bytes > MAX_IN_FLIGHT_BYTES {
            return Ok(());
        }
        let jitter_ms = state.rng.random::<f64>() * shaper.jitter_ms;
        let delay_us = ((link.geography.delay_ms + link.degradation.delay_ms + jitter_ms) * 1000.0) as u64;
        if delay_us == 0 {
            drop(state);
            return self.socket.send(peer, address, &run, segment_bytes);
        }
        let due_us =
            (shaper.elapsed_us() + delay_us + shaper.grain_us / 2) / shaper.grain_us * shaper.grain_us;
        if state.in_flight.peek().is_none_or(|Reverse(next)| due_us < next.due_us) {
            shaper.earlier_departure.notify_one();
        }
        state.parcels += 1;
        state.in_flight_bytes += run.len();
        let parcel = Parcel { due_us, number: state.parcels, peer, address, segment_bytes, run };
        state.in_flight.push(Reverse(parcel));
        Ok(())
    }

    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()> {
        self.socket.receive(each)
    }

    fn has_room(&self) -> bool {
        self.socket.has_room()
    }

    fn is_crowded(&self) -> bool {
        self.socket.is_crowded()
    }

    fn would_clog(&self, peer: u16, validators: usize, address: SocketAddr) -> bool {
        self.socket.would_clog(peer, validators, address)
    }

    fn prefer(&self, addresses: Vec<SocketAddr>) {
        self.socket.prefer(addresses);
    }

    fn close(&self) {
        self.socket.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_scenario::Scenario;
    use tidewater_scenario::plan::Host;

    /// How many of 10,000 datagrams that validator 1 of four sends reach each validator.
    fn reached(faults: &[Fault]) -> Vec<usize> {
        let scenario = Scenario { validators: 4, ..Scenario::default() };
        let plan = Plan::new(scenario, vec![Host::local()], vec![0; 4], "".into()).unwrap();
        let shaper = Shaper::new(&plan, 1);
        faults.iter().for_each(|fault| shaper.apply(fault));
        let mut state = shaper.state.lock();
        state.links.clone().into_iter().map(|link| state.survivors(link, &[0; 30_000], 3).len() / 3).collect()
    }

    #[test]
    fn a_partition_cuts_between_sides_only() {
        let partition = |one_way| Fault::Partition { sides: vec![vec![0], vec![1], vec![2]], one_way };
        assert_eq!(reached(&[partition(false)]), [0, 10_000, 0, 10_000]);
        assert_eq!(reached(&[partition(true)]), [10_000, 10_000, 0, 10_000]);
        assert_eq!(reached(&[partition(false), Fault::Heal]), [10_000; 4]);
    }

    #[test]
    fn loss_strikes_single_datagrams_of_a_run() {
        let reached = reached(&[Fault::Degrade { validators: vec![2], delay_ms: 0.0, loss_percent: 30.0 }]);
        assert!((6800..7200).contains(&reached[2]) && reached[3] == 10_000, "{reached:?}");
    }
}
