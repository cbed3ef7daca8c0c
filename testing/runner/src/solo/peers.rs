//! The links of all the other validators. Each answers pings and hellos, and otherwise says only its lines.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tidewater_chain::{Chain, Slot, ValidatorId, Vote};
use tidewater_net::{Config, Endpoint, Outbox, Versions};
use tidewater_scenario::plan::Plan;
use tidewater_validator::{Message, Welcome};

use super::script::Line;

const START_PATIENCE: Duration = Duration::from_secs(120);

/// What the subject has done so far.
pub(super) struct Tally {
    pub(super) received: u64,
    pub(super) sent: u64,
    pub(super) slots_voted_in: u64,
}

#[derive(Default)]
struct Shared {
    /// When the subject first said that it votes. The script's time counts from then.
    began: OnceLock<Instant>,
    /// The datagrams that it has received and sent.
    datagrams: Mutex<[u64; 2]>,
    voted: Mutex<BTreeSet<Slot>>,
}

pub(super) struct Peers {
    /// By id, with none for the subject.
    peers: Vec<Option<Arc<Peer>>>,
    shared: Arc<Shared>,
    /// Listens for all, on one thread.
    _runtime: tokio::runtime::Runtime,
}

/// Its endpoint is never polled, so it answers the subject and does not look for the others.
struct Peer {
    endpoint: Endpoint,
    socket: UdpSocket,
    subject: (ValidatorId, SocketAddr),
    round_trip: Duration,
    shared: Arc<Shared>,
}

impl Peers {
    pub(super) fn start(plan: &Plan, chain: &Chain, subject: ValidatorId) -> Result<Self> {
        let address: SocketAddr = plan.address(subject).parse()?;
        let members = Vec::from_iter(chain.genesis().validators.iter().map(|member| tidewater_net::Peer {
            key: member.entry.link_key.0,
            stake: member.stake,
            addresses: vec![address],
            is_pinned: false,
        }));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let shared = Arc::<Shared>::default();
        let start = |me: ValidatorId| {
            let (secret, peers) = (plan.keys(me).link_secret(), members[..=me.max(subject).into()].to_vec());
            let config = Config { me, secret, prologue: chain.id().0, versions: Versions::BUILT, peers };
            let one_way_ms = plan.scenario.profile.one_way_ms(plan.region(me), plan.region(subject));
            let peer = Arc::new(Peer {
                endpoint: Endpoint::new(config)?,
                socket: UdpSocket::bind(plan.address(me))?,
                subject: (subject, address),
                round_trip: Duration::from_secs_f64(one_way_ms / 500.0),
                shared: shared.clone(),
            });
            peer.socket.set_nonblocking(true)?;
            runtime.spawn(peer.clone().listen());
            Ok(peer)
        };
        let peers = plan.ids().into_par_iter().map(|id| (id != subject).then(|| start(id)).transpose());
        Ok(Self { peers: peers.collect::<Result<_>>()?, shared, _runtime: runtime })
    }

    pub(super) fn await_subject(&self) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE;
        while self.shared.began.get().is_none() {
            ensure!(Instant::now() < deadline, "it never said that it votes");
            thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Sends each line at its time.
    pub(super) fn play<'a>(&self, lines: impl Iterator<Item = &'a Line>) {
        for Line { at, from, message } in lines {
            thread::sleep((*self.shared.began.wait() + *at).saturating_duration_since(Instant::now()));
            self.peers[usize::from(*from)].iter().for_each(|peer| peer.send(message));
        }
    }

    pub(super) fn tally(&self) -> Tally {
        let [received, sent] = *self.shared.datagrams.lock();
        Tally { received, sent, slots_voted_in: self.shared.voted.lock().len() as u64 }
    }
}

impl Peer {
    fn send(&self, message: &[u8]) {
        let mut datagram = Vec::new();
        if self.endpoint.seal(self.subject.0, message, &mut datagram).is_ok() {
            self.transmit(&datagram);
        }
    }

    fn transmit(&self, datagram: &[u8]) {
        let is_sent = self.socket.send_to(datagram, self.subject.1).is_ok();
        self.shared.datagrams.lock()[0] += u64::from(is_sent);
    }

    async fn listen(self: Arc<Self>) -> std::io::Result<()> {
        let socket = tokio::net::UdpSocket::from_std(self.socket.try_clone()?)?;
        let (mut buffer, mut outbox) = ([0; 1500], Outbox::new());
        loop {
            let bytes = socket.recv(&mut buffer).await?;
            self.shared.datagrams.lock()[1] += 1;
            let opened = self.endpoint.receive(Duration::ZERO, self.subject.1, &buffer[..bytes], &mut outbox);
            outbox.drain(..).for_each(|answer| self.transmit(&answer.datagram));
            if let Some(answer) = opened.ok().flatten().and_then(|(_, it)| self.hear(Message::decode(it)?)) {
                let peer = self.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(peer.round_trip).await;
                    peer.send(&answer.encode());
                });
            }
        }
    }

    /// The answer, if the message asks for one.
    fn hear(&self, message: Message) -> Option<Message> {
        let voting = self.shared.began.get().is_some();
        match message {
            Message::Ping(stamp) => return Some(Message::Pong { stamp, banned: false, voting }),
            // As at a chain's launch, when nobody votes yet.
            Message::Hello(hello) => {
                let nonce = hello.nonce;
                let welcome =
                    Welcome { nonce, finalized: 0, certified: 0, voted: 0, voting: false, forgotten: None };
                return Some(Message::Welcome(Box::new(welcome)));
            }
            Message::Ready => _ = self.shared.began.get_or_init(Instant::now),
            Message::Votes(votes) => {
                let notar = votes.iter().filter(|it| matches!(it.vote, Vote::Notar(_)));
                self.shared.voted.lock().extend(notar.map(|it| it.vote.slot()));
            }
            _ => {}
        }
        None
    }
}
