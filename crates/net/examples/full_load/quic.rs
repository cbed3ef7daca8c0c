//! QUIC datagrams (quinn) in both roles, set up in QUIC's favour: the MTU is known, nothing idles out,
//! the same socket buffers, and only one side shows a certificate.

use std::{
    env, io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, OnceLock, atomic::Ordering},
};

use bytes::Bytes;
use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig,
    congestion::CubicConfig,
    rustls::{
        RootCertStore,
        pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    },
};
use tidewater_net::{Priority, Recipients};

use crate::{Hub, RECEIVED, RUNTIME, Spoke, VALIDATORS, record_latency};

struct QuicHub(Arc<Mutex<Vec<Connection>>>);

impl Hub for QuicHub {
    fn send(&self, to: Recipients, _: Priority, messages: Vec<Bytes>) {
        let peers = match to {
            Recipients::One(peer) => [peer].into(),
            Recipients::Many(peers) => peers,
        };
        let connections = self.0.clone();
        RUNTIME.spawn(async move {
            let connections = connections.lock();
            peers.iter().for_each(|&peer| send(&connections[usize::from(peer) - 1], &messages));
        });
    }

    fn peers_linked(&self) -> usize {
        self.0.lock().len()
    }

    fn datagrams_sent(&self) -> u64 {
        self.0.lock().iter().map(|connection| connection.stats().udp_tx.datagrams).sum()
    }
}

pub(crate) fn hub(addresses: &[SocketAddr]) -> io::Result<Box<dyn Hub>> {
    let _context = RUNTIME.enter();
    let mut roots = RootCertStore::empty();
    roots.add(identity().0).unwrap();
    let mut client = ClientConfig::with_root_certificates(roots.into()).unwrap();
    client.transport_config(transport());
    let (endpoint, connections) = (bind(addresses[0], None)?, Arc::new(Mutex::new(Vec::new())));
    for &address in &addresses[1..] {
        let connecting = endpoint.connect_with(client.clone(), address, "peer").unwrap();
        let connections = connections.clone();
        RUNTIME.spawn(async move {
            let connection = connecting.await.unwrap();
            connections.lock().push(connection.clone());
            while connection.read_datagram().await.is_ok() {
                RECEIVED.fetch_add(1, Ordering::Relaxed);
            }
        });
    }
    Ok(Box::new(QuicHub(connections)))
}

pub(crate) fn spokes(hub: SocketAddr) -> io::Result<Vec<Spoke>> {
    let _context = RUNTIME.enter();
    let (certificate, key) = identity();
    let mut server = ServerConfig::with_single_cert(vec![certificate], key.into()).unwrap();
    server.transport_config(transport());
    let spoke = |_| {
        let endpoint = bind((hub.ip(), 0).into(), Some(server.clone()))?;
        let (address, slot) = (endpoint.local_addr()?, Arc::new(OnceLock::new()));
        let accepted = slot.clone();
        RUNTIME.spawn(async move {
            let connection = endpoint.accept().await.unwrap().await.unwrap();
            accepted.set(connection.clone()).unwrap();
            while let Ok(message) = connection.read_datagram().await {
                record_latency(&message);
            }
        });
        Ok(Spoke { address, send: Box::new(move |messages| send(slot.wait(), &messages)) })
    };
    (1..VALIDATORS).map(spoke).collect()
}

fn send(connection: &Connection, messages: &[Bytes]) {
    messages.iter().for_each(|message| _ = connection.send_datagram(message.clone()));
}

fn bind(address: SocketAddr, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    let _ = setsockopt(&socket, sockopt::RcvBufForce, &(16 << 20));
    let _ = setsockopt(&socket, sockopt::SndBufForce, &(2 << 20));
    Endpoint::new(EndpointConfig::default(), server, socket, Arc::new(TokioRuntime))
}

/// With `TUNED` set, the congestion window starts at 16 MB and acknowledgements are made rarer.
fn transport() -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport.initial_mtu(1452).min_mtu(1452).mtu_discovery_config(None).max_idle_timeout(None);
    transport.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(0u8.into());
    if env::var_os("TUNED").is_some() {
        let (mut cubic, mut acks) = (CubicConfig::default(), quinn::AckFrequencyConfig::default());
        cubic.initial_window(16 << 20);
        acks.ack_eliciting_threshold(64u8.into());
        transport.congestion_controller_factory(Arc::new(cubic)).ack_frequency_config(Some(acks));
    }
    transport.into()
}

/// The same Ed25519 certificate in both processes.
fn identity() -> (CertificateDer<'static>, PrivatePkcs8KeyDer<'static>) {
    let pkcs8_prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let key = PrivatePkcs8KeyDer::from([&pkcs8_prefix[..], &[7; 32]].concat());
    let pair = rcgen::KeyPair::try_from(&key).unwrap();
    let certificate = rcgen::CertificateParams::new(["peer".into()]).unwrap().self_signed(&pair).unwrap();
    (certificate.into(), key)
}
