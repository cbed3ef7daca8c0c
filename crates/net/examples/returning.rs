//! Counts what links cost when validators come back, with the real endpoints in simulated time.
//!
//!     cargo run --release -p tidewater-net --example returning -- VALIDATORS [HOW MANY COME BACK]
//!
//! All start within a second of each other, as after a restart of all. Later some die, and return after 12 s.
//! Datagrams take 10 to 150 ms, and one in 200 is lost. Each validator has one thread to receive with. Its speed is what rented
//! machines had, and one in 16 is eight times slower. 400 validators take about five minutes of processor, and 1,200 an hour.

#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidewater_net::{Config, Endpoint, Outbox, Outgoing};

const STEP_MS: usize = 10;
const STEP: Duration = Duration::from_millis(STEP_MS as u64);
const POLL: Duration = Duration::from_millis(30);
/// How often each validator has a message for each other.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(500);

/// What the receiving thread takes for a datagram, and for its part of a handshake.
const DATAGRAM_COST: Duration = Duration::from_micros(15);
const HANDSHAKE_COST: Duration = Duration::from_micros(350);

const HELLO: u8 = 1;
const WELCOME: u8 = 2;
const KINDS: [&str; 13] = [
    "hello",
    "welcome",
    "challenge",
    "probe",
    "ack",
    "data",
    "refusal",
    "errand",
    "introduction",
    "taken",
    "gauge",
    "gauged",
    "half",
];

type Counts = BTreeMap<String, u64>;

struct Packet {
    from: usize,
    to: usize,
    datagram: Vec<u8>,
}

struct Host {
    config: Config,
    /// With when it starts.
    process: Option<(Endpoint, Duration)>,
    slowness: f64,
    busy_until: Duration,
    inbox: VecDeque<Packet>,
    sent: Vec<Packet>,
    /// Whose messages have come since either end started.
    heard: Vec<bool>,
    /// How each hello that it has answered began.
    hellos: HashSet<Vec<u8>>,
    counts: Counts,
}

fn address(id: usize) -> SocketAddr {
    ([10, 0, 0, 1], id as u16 + 1).into()
}

impl Host {
    fn step(&mut self, clock: Duration) {
        let Some((endpoint, now)) =
            self.process.as_ref().and_then(|(it, at)| Some((it, clock.checked_sub(*at)?)))
        else {
            return self.inbox.clear();
        };
        let (me, mut outbox) = (usize::from(self.config.me), Outbox::new());
        self.busy_until = self.busy_until.max(clock);
        while self.busy_until < clock + STEP
            && let Some(Packet { from, datagram, .. }) = self.inbox.pop_front()
        {
            let outcome = endpoint.receive(now, address(from), &datagram, &mut outbox);
            // A hello that is repeated takes no curve arithmetic.
            let is_handshake = match (datagram[0], &outcome) {
                (HELLO, Ok(_)) => self.hellos.insert(datagram[3..19].to_vec()),
                (WELCOME, Ok(_)) => true,
                _ => false,
            };
            self.busy_until +=
                if is_handshake { HANDSHAKE_COST } else { DATAGRAM_COST }.mul_f64(self.slowness);
            match outcome {
                Ok(message) => self.heard[from] |= message.is_some(),
                Err(reason) => *self.counts.entry(format!("dropped as {reason:?}")).or_default() += 1,
            }
        }
        let steps = now.as_millis() as usize / STEP_MS;
        let is_due = |interval: Duration, offset: usize| {
            (steps + offset).is_multiple_of(interval.subsec_millis() as usize / STEP_MS)
        };
        // A poll that asks to be called again at once is making hellos, each of which takes its time.
        if is_due(POLL, 0) {
            let polls = (6.0 / self.slowness).ceil() as usize;
            (0..polls).any(|_| endpoint.poll(now, &mut outbox) >= STEP);
        }
        for Outgoing { to, datagram, .. } in outbox {
            *self.counts.entry(format!("sent {}", KINDS[usize::from(datagram[0]) - 1])).or_default() += 1;
            self.sent.push(Packet { from: me, to: usize::from(to.port()) - 1, datagram });
        }
        for to in (0..self.heard.len()).filter(|&to| is_due(MESSAGE_INTERVAL, to)) {
            let mut datagram = Vec::new();
            if endpoint.seal(to as u16, b"vote", &mut datagram).is_ok() {
                self.sent.push(Packet { from: me, to, datagram });
            }
        }
    }
}

struct World {
    now: Duration,
    hosts: Vec<Host>,
    /// By how many steps are left.
    in_flight: VecDeque<Vec<Packet>>,
}

impl World {
    fn start(&mut self, count: usize) {
        for (id, host) in self.hosts.iter_mut().enumerate() {
            let forgotten = if id < count { host.heard.len() } else { count };
            host.heard[..forgotten].fill(false);
            host.heard[id] = true;
            if id < count {
                let endpoint = Endpoint::new(host.config.clone()).expect("the config is sound");
                host.process = Some((endpoint, self.now + STEP * rand::random_range(0..100)));
            }
        }
    }

    fn step(&mut self) {
        let now = self.now;
        self.in_flight.pop_front().into_iter().flatten().for_each(|it| self.hosts[it.to].inbox.push_back(it));
        self.in_flight.resize_with(16, Vec::new);
        let share = self.hosts.len().div_ceil(std::thread::available_parallelism().map_or(1, usize::from));
        std::thread::scope(|scope| {
            for hosts in self.hosts.chunks_mut(share) {
                scope.spawn(move || hosts.iter_mut().for_each(|host| host.step(now)));
            }
        });
        for packet in self.hosts.iter_mut().flat_map(|host| host.sent.drain(..)) {
            if !rand::random_ratio(1, 200) {
                self.in_flight[(packet.from % 5).abs_diff(packet.to % 5) * 7 / 2].push(packet);
            }
        }
        self.now += STEP;
    }

    /// Prints what the next `seconds` cost, for each of so many `links`.
    fn report(&mut self, title: &str, seconds: u64, links: usize) {
        let (start, mut linked_after) = (self.now, vec![None; self.hosts.len()]);
        while self.now < start + Duration::from_secs(seconds) {
            self.step();
            for (host, after) in self.hosts.iter().zip(&mut linked_after).filter(|(_, it)| it.is_none()) {
                let heard = host.heard.iter().filter(|&&it| it).count();
                *after = (heard * 100 >= host.heard.len() * 99).then(|| self.now - start);
            }
        }
        let mut counts = Counts::new();
        for (name, count) in self.hosts.iter_mut().flat_map(|host| std::mem::take(&mut host.counts)) {
            *counts.entry(name).or_default() += count;
        }
        let sent: u64 = counts.iter().filter(|(name, _)| name.starts_with("sent")).map(|(_, it)| it).sum();
        let each = |count: u64| count as f64 / links as f64;
        let counts = Vec::from_iter(counts.iter().map(|(name, &count)| format!("{name} {:.3}", each(count))));
        println!("{title}: {:.1} datagrams for each of {links} links in {seconds} s", each(sent));
        println!("  {}", counts.join(", "));
        linked_after.sort_by_key(|after| after.unwrap_or(Duration::MAX));
        let [median, last] = [linked_after[linked_after.len() / 2], linked_after[linked_after.len() - 1]];
        println!(
            "  99% of the peers were heard after {median:?} by the median validator, and {last:?} by the last"
        );
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|it| it.parse().expect("arguments are numbers"));
    let size: usize = arguments.next().unwrap_or(400);
    let returning = arguments.next().unwrap_or(size / 5);
    let config = common::config(0, &Vec::from_iter((0..size).map(address)));
    let host = |id: usize| Host {
        config: Config { me: id as u16, secret: common::secret(id), ..config.clone() },
        process: None,
        slowness: if id % 16 == 7 { 8.0 } else { 1.0 },
        busy_until: Duration::ZERO,
        inbox: VecDeque::new(),
        sent: Vec::new(),
        heard: vec![false; size],
        hellos: HashSet::new(),
        counts: Counts::new(),
    };
    let mut world =
        World { now: Duration::ZERO, hosts: (0..size).map(host).collect(), in_flight: VecDeque::new() };
    let pairs = |count: usize| count * count.saturating_sub(1) / 2;
    world.start(size);
    world.report("All start", 10, pairs(size));
    let links = pairs(size) - pairs(size - returning);
    world.hosts[..returning].iter_mut().for_each(|host| host.process = None);
    world.report("Some are away", 12, links);
    world.start(returning);
    world.report("They return", 10, links);
}
