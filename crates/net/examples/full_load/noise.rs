//! Tidewater's links in both roles.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tidewater_net::{Config, Endpoint, Network, Outbox, Priority, Recipients, UdpWire};
use tokio::{io::Interest, net::UdpSocket};

use crate::{Hub, RECEIVED, RUNTIME, Spoke, VALIDATORS, common, record_latency};

impl Hub for Network {
    fn send(&self, to: Recipients, priority: Priority, messages: Vec<Bytes>) {
        Network::send(self, to, priority, messages);
    }

    fn peers_linked(&self) -> usize {
        self.stats().peers_linked
    }

    fn datagrams_sent(&self) -> u64 {
        let stats = self.stats();
        Priority::ALL.iter().map(|&priority| stats.sent(priority).datagrams).sum::<u64>()
            + stats.sent_handshake.datagrams
    }
}

pub(crate) fn hub(addresses: &[SocketAddr]) -> io::Result<Box<dyn Hub>> {
    let count = |batch: Vec<_>| _ = RECEIVED.fetch_add(batch.len() as u64, Ordering::Relaxed);
    Ok(Box::new(Network::start(common::config(0, addresses), Arc::new(UdpWire::bind(addresses[0])?), count)?))
}

/// A bare endpoint that is never polled, so that it answers the hub and does not look for the others.
/// All share a few threads: waking a thread for each would be charged to the hub's sends.
struct Peer {
    endpoint: Endpoint,
    socket: UdpSocket,
    state: UdpSocketState,
    hub: SocketAddr,
}

pub(crate) fn spokes(hub: SocketAddr) -> io::Result<Vec<Spoke>> {
    let genesis = common::config(0, &[hub; VALIDATORS as usize]);
    let spoke = |me: u16| {
        let (secret, peers) = (common::secret(me.into()), genesis.peers[..=me.into()].to_vec());
        let endpoint = Endpoint::new(Config { me, secret, peers, ..genesis })?;
        let socket = RUNTIME.block_on(UdpSocket::bind((hub.ip(), 0)))?;
        let (address, state) = (socket.local_addr()?, UdpSocketState::new((&socket).into())?);
        let peer = Arc::new(Peer { endpoint, socket, state, hub });
        RUNTIME.spawn(peer.clone().listen());
        Ok(Spoke { address, send: Box::new(move |messages| peer.send(&messages)) })
    };
    (1..VALIDATORS).map(spoke).collect()
}

impl Peer {
    fn send(&self, messages: &[Bytes]) {
        let mut run = Vec::new();
        if messages.iter().all(|message| self.endpoint.seal(0, message, &mut run).is_ok()) {
            let segment_size = Some(run.len() / messages.len());
            let transmit =
                Transmit { destination: self.hub, ecn: None, contents: &run, segment_size, src_ip: None };
            let _ = self.state.try_send((&self.socket).into(), &transmit);
        }
    }

    async fn listen(self: Arc<Self>) -> io::Result<()> {
        let (mut buffer, mut meta, mut outbox) = (vec![0; 64 << 10], [RecvMeta::default()], Outbox::new());
        loop {
            let receive =
                || self.state.recv((&self.socket).into(), &mut [IoSliceMut::new(&mut buffer)], &mut meta);
            self.socket.async_io(Interest::READABLE, receive).await?;
            for datagram in buffer[..meta[0].len].chunks(meta[0].stride) {
                if let Ok(Some((_, message))) = self.endpoint.receive(Duration::ZERO, datagram, &mut outbox) {
                    record_latency(&message);
                }
            }
            for (_, answer) in outbox.drain(..) {
                self.socket.send_to(&answer, self.hub).await?;
            }
        }
    }
}
