//! All of one validator's links, free of sockets and clocks: datagrams and the time go in, datagrams
//! come out. Tests and fuzzers drive this directly.

use std::{io, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{
    Config, DropReason, MAX_MESSAGE_BYTES,
    link::{Link, Step},
    packet::parse_prefix,
};

/// How often retry timers are looked at, while any link has one.
const TICK: Duration = Duration::from_millis(25);
/// New hellos are made a few at a time, so that votes for peers already linked get out in between.
const HELLOS_PER_POLL: usize = 16;
const HELLO_PAUSE: Duration = Duration::from_millis(1);

/// Handshake datagrams to send, each with the index of the peer that it is for.
pub type Outbox = Vec<(u16, Vec<u8>)>;

/// One validator's end of every link. Each link has its own lock, so sending and receiving run in parallel.
/// `now` is the time since the endpoint was made.
pub struct Endpoint {
    config: Config,
    links: Vec<Mutex<Link>>,
}

impl Endpoint {
    /// Fails if the configuration contradicts itself.
    pub fn new(config: Config) -> io::Result<Self> {
        config.check()?;
        let links =
            (0..config.peers.len() as u16).map(|peer| Mutex::new(Link::new(config.me, peer))).collect();
        Ok(Self { config, links })
    }

    /// Takes any bytes at all. Returns the sender and the message, if the datagram carried one.
    /// Whenever this adds to `outbox`, call [`Self::poll`] soon: a timer may have started.
    pub fn receive(
        &self,
        now: Duration,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Option<(u16, Bytes)>, DropReason> {
        let (kind, from) = parse_prefix(datagram).ok_or(DropReason::Malformed)?;
        let mut step = Step { config: &self.config, now, send: &mut |answer| outbox.push((from, answer)) };
        let message = self.link(from)?.receive(&mut step, kind, datagram)?;
        Ok(message.map(|message| (from, message)))
    }

    /// Appends to `out` the datagram that carries `message` to a peer.
    pub fn seal(&self, to: u16, message: &[u8], out: &mut Vec<u8>) -> Result<(), DropReason> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(DropReason::TooLong);
        }
        self.link(to)?.seal(message, out)
    }

    /// Opens links and retries. Returns how long to wait before the next call: `None` once all are settled.
    pub fn poll(&self, now: Duration, outbox: &mut Outbox) -> Option<Duration> {
        let (mut hellos, mut settled) = (0, true);
        // Each validator begins with its successor, so that a common start does not converge on validator 0.
        let me = self.config.me;
        for peer in (me + 1..self.links.len() as u16).chain(0..me) {
            let mut link = self.links[usize::from(peer)].lock();
            let mut step = Step { config: &self.config, now, send: &mut |due| outbox.push((peer, due)) };
            hellos += usize::from(link.poll(&mut step));
            settled &= link.is_settled();
            if hellos == HELLOS_PER_POLL {
                return Some(HELLO_PAUSE);
            }
        }
        (!settled).then_some(TICK)
    }

    /// How many peers we hold a session with. It does not say that they are alive.
    pub fn peers_linked(&self) -> usize {
        self.links.iter().filter(|link| link.lock().is_linked()).count()
    }

    /// How many handshakes have been completed, in either role.
    pub fn handshakes(&self) -> u64 {
        self.links.iter().map(|link| link.lock().handshakes()).sum()
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    fn link(&self, peer: u16) -> Result<MutexGuard<'_, Link>, DropReason> {
        let link = self.links.get(usize::from(peer)).filter(|_| peer != self.config.me);
        link.map(Mutex::lock).ok_or(DropReason::UnknownPeer)
    }
}
