//! The peers of the validator that is measured.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tidewater_net::{Config, Endpoint, Outbox};
use tokio::{io::Interest, net::UdpSocket};

use crate::{VALIDATORS, common, record_latency};

/// A bare endpoint that is never polled, so that it answers the hub and does not look for the others.
/// All share a few threads: waking a thread for each would be charged to the hub's sends.
pub(crate) struct Spoke {
    endpoint: Endpoint,
    socket: UdpSocket,
    state: UdpSocketState,
    hub: SocketAddr,
}

pub(crate) async fn start(hub: SocketAddr) -> io::Result<Vec<Arc<Spoke>>> {
    let (genesis, mut spokes) = (common::config(0, &[hub; VALIDATORS as usize]), Vec::new());
    for me in 1..VALIDATORS {
        let (secret, peers) = (common::secret(me.into()), genesis.peers[..=me.into()].to_vec());
        let endpoint = Endpoint::new(Config { me, secret, peers, ..genesis })?;
        let socket = UdpSocket::bind((hub.ip(), 0)).await?;
        let state = UdpSocketState::new((&socket).into())?;
        let spoke = Arc::new(Spoke { endpoint, socket, state, hub });
        tokio::spawn(spoke.clone().listen());
        spokes.push(spoke);
    }
    Ok(spokes)
}

impl Spoke {
    pub(crate) fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub(crate) fn send(&self, messages: &[Bytes]) {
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
                if let Ok(Some((_, message))) =
                    self.endpoint.receive(Duration::ZERO, self.hub, datagram, &mut outbox)
                {
                    record_latency(&message);
                }
            }
            for answer in outbox.drain(..) {
                self.socket.send_to(&answer.datagram, self.hub).await?;
            }
        }
    }
}
