//! All of one validator's links, free of sockets and clocks: datagrams and the time go in, datagrams
//! come out. Tests and fuzzers drive this directly.

use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::{collections::BTreeMap, io, net::SocketAddr, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use rand::distr::{Distribution, weighted::WeightedIndex};
use tidewater_chain::Stake;
use tidewater_chain::prefetch;

use crate::{
    Cause, Config, DropReason, MAX_MESSAGE_BYTES, Peer, Trouble, Versions,
    config::stakes,
    halves::MAX_HALF_BYTES,
    handshake::Hello,
    link::{Link, Received, Step},
    mirror::Mirror,
    packet::{Kind, OVERHEAD_BYTES, parse_prefix},
    session::Way,
    timers::Budget,
    trouble::Refusal,
};

/// How often retry timers are looked at, while any link has one, and how often links are looked at for silence.
const TICK: Duration = Duration::from_millis(25);
const SETTLED_TICK: Duration = Duration::from_secs(1);
/// New hellos are made a few at a time, so that votes for peers already linked get out in between.
const HELLOS_PER_POLL: usize = 16;
const HELLO_PAUSE: Duration = Duration::from_millis(1);
/// How many validators are drawn, at most, to find one that can pass on an introduction.
const GO_BETWEEN_DRAWS: usize = 16;

/// A datagram that opens, checks or refuses a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// Whom it is for. For a stranger, that is our own index.
    pub peer: u16,
    /// Where it goes.
    pub to: SocketAddr,
    /// Its bytes.
    pub datagram: Vec<u8>,
}

/// Datagrams to send.
pub type Outbox = Vec<Outgoing>;

/// How the links stand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Survey {
    /// The protocol versions that we speak.
    pub spoken: Versions,
    /// Where our peers reach us, if enough of them agree.
    pub own_addresses: Vec<SocketAddr>,
    /// For each protocol version, the peers whose links use it and are not in trouble.
    pub versions: BTreeMap<u16, Vec<u16>>,
    /// Where each peer is that is answering.
    pub answering: BTreeMap<u16, SocketAddr>,
    /// The peers that cannot be reached.
    pub troubles: Vec<Trouble>,
    /// Of the others, those to whom the longest datagrams vanish, so that long messages go in halves.
    pub small_mtu: Vec<u16>,
    /// And those whom long messages do not reach at all.
    pub too_small_mtu: Vec<u16>,
    /// The peers by whose word another process has answered them with our key since we started.
    pub met_copy: Vec<u16>,
}

/// One validator's end of every link. Each link has its own lock, so sending and receiving run in parallel, and nobody holds two.
/// `now` is the time since the endpoint was made.
pub struct Endpoint {
    config: Config,
    links: Vec<Mutex<Link>>,
    /// Those of the indexes that have come into use since the start. To find one reads its memory, so it cannot be prefetched.
    later_links: boxcar::Vec<Mutex<Link>>,
    /// How many have stake.
    validators: AtomicUsize,
    mirror: Mutex<Mirror>,
    by_stake: RwLock<WeightedIndex<Stake>>,
    refusals: Mutex<Budget>,
    searches: Mutex<Budget>,
    /// Links are polled from the one after this on, so that the lost take turns at the searches. It is at first our own index,
    /// so that a common start does not converge on validator 0.
    last_sought: AtomicU16,
}

impl Endpoint {
    /// Fails if the configuration contradicts itself.
    pub fn new(config: Config) -> io::Result<Self> {
        config.check()?;
        let validators = with_stake(&config.peers);
        Ok(Self {
            links: (0..)
                .zip(&config.peers)
                .map(|it| Mutex::new(Link::new(config.me, it, validators)))
                .collect(),
            later_links: boxcar::Vec::new(),
            validators: validators.into(),
            mirror: Mutex::new(Mirror::new(&config)),
            by_stake: RwLock::new(by_stake(&config.peers)?),
            refusals: Mutex::new(Budget::of_refusals()),
            searches: Mutex::new(Budget::of_searches()),
            last_sought: config.me.into(),
            config,
        })
    }

    /// Takes the validators as they are after a change of committee, from one thread at a time. The list never gets shorter.
    /// A link whose key is the same keeps its sessions and addresses.
    pub fn set_peers(&self, peers: &[Peer]) -> io::Result<()> {
        *self.by_stake.write() = by_stake(peers)?;
        let validators = with_stake(peers);
        self.validators.store(validators, Relaxed);
        self.mirror.lock().reweigh(stakes(peers));
        for (index, peer) in (0..).zip(peers) {
            let new = || Link::new(self.config.me, (index, peer), validators);
            match self.place(index).map(Mutex::lock) {
                Some(mut link) if link.has_key(&peer.key) => link.is_retired = peer.stake == 0,
                Some(mut link) => *link = new(),
                None => _ = self.later_links.push(Mutex::new(new())),
            }
        }
        Ok(())
    }

    /// Takes any bytes at all. Returns the sender and the message, if the datagram carried one.
    /// Whenever this adds to `outbox`, call [`Self::poll`] soon: a timer may have started.
    pub fn receive(
        &self,
        now: Duration,
        source: SocketAddr,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Option<(u16, Bytes)>, DropReason> {
        let (kind, from) = parse_prefix(datagram).ok_or(DropReason::Malformed)?;
        let mut step = self.step(now, outbox);
        let received = self.link(from).and_then(|mut link| link.receive(&mut step, source, kind, datagram));
        match received
            .inspect_err(|&reason| self.refuse(&mut step, source, (kind, from), datagram, reason))?
        {
            Received::Nothing => {}
            Received::Message(message) => return Ok(Some((from, message))),
            Received::Reply(introduction) => self.introduce(&mut step, from, &introduction),
            Received::Errand(peer, datagram) => {
                let to = self.link(peer)?.settled_address().ok_or(DropReason::NoSession)?;
                outbox.push(Outgoing { peer, to, datagram });
            }
        }
        Ok(None)
    }

    /// Appends to `out` the datagram that carries `message` to a peer, and says where to send it.
    pub fn seal(&self, to: u16, message: &[u8], out: &mut Vec<u8>) -> Result<SocketAddr, DropReason> {
        self.link(to)?.seal(within_limit(message)?, out)
    }

    /// Whether messages of this length, which are about to leave, may be too long for the path to that peer.
    pub fn needs_halves(&self, to: u16, message_bytes: usize) -> bool {
        message_bytes > MAX_HALF_BYTES && self.link(to).is_ok_and(|mut link| link.mtu.needs_halves())
    }

    /// Whether several datagrams that are about to leave for `to` may be offloaded as one run.
    pub(crate) fn takes_run(&self, to: u16, datagrams: usize, bytes: usize) -> bool {
        self.link(to).is_ok_and(|mut link| link.mtu.takes_run(datagrams, bytes))
    }

    /// As [`Self::seal`], but appends two datagrams of equal length.
    pub fn seal_halves(&self, to: u16, message: &[u8], out: &mut Vec<u8>) -> Result<SocketAddr, DropReason> {
        self.link(to)?.seal_halves(within_limit(message)?, out)
    }

    /// Prepares for the datagrams that follow the present one, whose peers are `upcoming`. Only its link says where a session
    /// is, so a link is fetched one datagram before its session.
    pub(crate) fn prefetch(&self, way: Way, upcoming: [Option<u16>; 2]) {
        let [next, after_next] = upcoming.map(|peer| self.place(peer?));
        next.and_then(Mutex::try_lock).inspect(|link| link.prefetch_session(way));
        after_next.into_iter().for_each(prefetch);
    }

    /// Opens links, retries, and searches for lost peers. Returns how long to wait before the next call.
    pub fn poll(&self, now: Duration, outbox: &mut Outbox) -> Duration {
        let (mut hellos, mut settled, mut step) = (0, true, self.step(now, outbox));
        for (peer, mut link) in self.each_link_after(self.last_sought.load(Relaxed)) {
            if link.is_dormant(now) {
                continue;
            }
            hellos += usize::from(link.poll(&mut step));
            settled &= link.is_settled();
            if link.is_search_due(now) && self.searches.lock().try_spend(now) {
                self.last_sought.store(peer, Relaxed);
                let introduction = link.search(&mut step);
                drop(link);
                self.introduce(&mut step, peer, &introduction);
            }
            if hellos == HELLOS_PER_POLL {
                return HELLO_PAUSE;
            }
        }
        if settled { SETTLED_TICK } else { TICK }
    }

    /// Probes every peer, to learn which are [late](Self::is_late).
    pub(crate) fn sound(&self, now: Duration, outbox: &mut Outbox) {
        let mut step = self.step(now, outbox);
        self.each_link().for_each(|(_, mut link)| link.sound(&mut step));
    }

    /// Whether most of the peers that have a session are late. It is then our own line that is slow.
    pub(crate) fn are_most_late(&self, now: Duration) -> bool {
        let linked = self.each_link().filter(|(_, link)| link.version().is_some());
        linked.map(|(_, link)| if link.route.is_late(now) { 1 } else { -1 }).sum::<i32>() > 0
    }

    /// Whether `peer` answers probes late, or not at all.
    pub(crate) fn is_late(&self, now: Duration, peer: u16) -> bool {
        self.link(peer).is_ok_and(|link| link.route.is_late(now))
    }

    /// Replaces what a peer's name resolves to. These addresses are tried once its present one is lost.
    pub fn publish(&self, peer: u16, addresses: Vec<SocketAddr>) {
        if let Ok(mut link) = self.link(peer) {
            link.route.publish(addresses);
        }
    }

    /// Notes that the operating system would not send to `address`.
    pub fn on_no_route(&self, now: Duration, peer: u16, address: SocketAddr) {
        if let Some(mut link) = self.link(peer).ok().filter(|link| link.route.is_at(address)) {
            link.route.blame(now, Cause::NoRoute);
        }
    }

    /// Notes that the operating system found a datagram too long for the way to `address`.
    pub fn on_too_long(&self, peer: u16, address: SocketAddr) {
        if let Some(mut link) = self.link(peer).ok().filter(|link| link.route.is_at(address)) {
            link.mtu.on_refusal();
        }
    }

    /// Whether `peer` has shown that there is a machine at `address`.
    pub(crate) fn is_alive(&self, now: Duration, peer: u16, address: SocketAddr) -> bool {
        self.link(peer).is_ok_and(|link| link.route.is_alive(now, address))
    }

    /// How many have stake now.
    pub(crate) fn validators(&self) -> usize {
        self.validators.load(Relaxed)
    }

    /// Where the peers are.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.each_link().filter_map(|(_, link)| link.route.address()).collect()
    }

    /// How the links stand.
    pub fn survey(&self, now: Duration) -> Survey {
        let own_addresses = self.mirror.lock().claims().into_iter().flatten().collect();
        let mut survey = Survey {
            spoken: self.config.versions,
            own_addresses,
            versions: BTreeMap::new(),
            answering: BTreeMap::new(),
            troubles: Vec::new(),
            small_mtu: Vec::new(),
            too_small_mtu: Vec::new(),
            met_copy: Vec::new(),
        };
        for (peer, link) in self.each_link() {
            survey.answering.extend(link.settled_address().map(|address| (peer, address)));
            survey.met_copy.extend(link.has_met_copy().then_some(peer));
            if let Some(cause) = link.route.trouble(now) {
                survey.troubles.push(Trouble { peer, address: link.route.address(), cause });
            } else if let Some(version) = link.version() {
                survey.versions.entry(version).or_default().push(peer);
                if link.mtu.loses_halves() {
                    survey.too_small_mtu.push(peer);
                } else if link.mtu.is_small() {
                    survey.small_mtu.push(peer);
                }
            }
        }
        survey
    }

    /// The version of our session with `peer`, if we hold one.
    pub fn version(&self, peer: u16) -> Option<u16> {
        self.link(peer).ok()?.version()
    }

    /// How many peers we hold a session with. It does not say that they are alive.
    pub fn peers_linked(&self) -> usize {
        self.each_link().filter(|(_, link)| link.version().is_some()).count()
    }

    /// How many handshakes have been completed, in either role.
    pub fn handshakes(&self) -> u64 {
        self.each_link_after(self.config.me).map(|(_, link)| link.handshakes()).sum()
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    /// Tells the sender of a hello that we cannot take who we are. So too for a session that we do not hold, unless our
    /// own hellos go there.
    fn refuse(
        &self,
        step: &mut Step,
        to: SocketAddr,
        prefix: (Kind, u16),
        refused: &[u8],
        reason: DropReason,
    ) {
        use DropReason::{Forged, UnknownPeer, UnknownSession, WrongVersion};
        let ((kind, from), me) = (prefix, self.config.me);
        let taken_for = match (kind, reason) {
            (Kind::Hello, Forged | UnknownPeer | WrongVersion) => Hello::recipient(refused),
            (_, UnknownSession) if refused.len() >= OVERHEAD_BYTES => {
                self.link(from).is_ok_and(|link| !link.route.is_at(to)).then_some(me)
            }
            _ => None,
        };
        if let Some(taken_for) = taken_for.filter(|_| self.refusals.lock().try_spend(step.now)) {
            let datagram = Refusal::datagram(&self.config, taken_for, refused);
            step.outbox.push(Outgoing { peer: if reason == UnknownPeer { me } else { from }, to, datagram });
        }
    }

    /// The go-between is drawn by stake, so it is most likely honest. One that is not can only lose the introduction.
    fn introduce(&self, step: &mut Step, to: u16, introduction: &[u8]) {
        let drawn = (0..GO_BETWEEN_DRAWS).map(|_| self.by_stake.read().sample(&mut rand::rng()) as u16);
        let mut links = drawn.filter(|&peer| peer != to).filter_map(|peer| self.link(peer).ok());
        links.any(|mut link| link.entrust(step, to, introduction));
    }

    fn step<'a>(&'a self, now: Duration, outbox: &'a mut Outbox) -> Step<'a> {
        Step { config: &self.config, validators: self.validators(), mirror: &self.mirror, now, outbox }
    }

    /// Those of retired peers are left out.
    fn each_link(&self) -> impl Iterator<Item = (u16, MutexGuard<'_, Link>)> {
        self.each_link_after(self.config.me).filter(|(_, link)| !link.is_retired)
    }

    fn each_link_after(&self, last: u16) -> impl Iterator<Item = (u16, MutexGuard<'_, Link>)> {
        let peers = (last + 1..(self.links.len() + self.later_links.count()) as u16).chain(0..=last);
        peers.filter_map(|peer| Some((peer, self.link(peer).ok()?)))
    }

    fn link(&self, peer: u16) -> Result<MutexGuard<'_, Link>, DropReason> {
        let link = self.place(peer).filter(|_| peer != self.config.me);
        link.map(Mutex::lock).ok_or(DropReason::UnknownPeer)
    }

    fn place(&self, peer: u16) -> Option<&Mutex<Link>> {
        let index = usize::from(peer);
        self.links.get(index).or_else(|| self.later_links.get(index - self.links.len()))
    }
}

fn with_stake(peers: &[Peer]) -> usize {
    peers.iter().filter(|peer| peer.stake > 0).count()
}

fn by_stake(peers: &[Peer]) -> io::Result<WeightedIndex<Stake>> {
    WeightedIndex::new(peers.iter().map(|peer| peer.stake)).map_err(io::Error::other)
}

fn within_limit(message: &[u8]) -> Result<&[u8], DropReason> {
    (message.len() <= MAX_MESSAGE_BYTES).then_some(message).ok_or(DropReason::TooLong)
}
