//! What a validator says when its long datagrams vanish on the way.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tidewater_api::Status;
use tidewater_net::{Arrival, Wire};
use tidewater_node::Hooks;

use crate::harness::Cluster;

/// Loses the datagrams that are longer than `longest`.
struct Hop {
    socket: Arc<dyn Wire>,
    longest: Arc<AtomicUsize>,
}

impl Wire for Hop {
    fn send(&self, peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()> {
        let mut fitting = run.chunks(segment_bytes).filter(|it| it.len() <= self.longest.load(SeqCst));
        fitting.try_for_each(|datagram| self.socket.send(peer, address, datagram, datagram.len()))
    }

    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()> {
        self.socket.receive(each)
    }

    fn prefer(&self, addresses: Vec<SocketAddr>) {
        self.socket.prefer(addresses);
    }

    fn would_clog(&self, _: u16, _: usize, _: SocketAddr) -> bool {
        false
    }

    fn close(&self) {
        self.socket.close();
    }
}

#[tokio::test]
async fn a_small_mtu_is_named_and_is_unhealthy_only_if_halves_vanish_too() {
    let (mut cluster, longest) = (Cluster::new(4), Arc::new(AtomicUsize::new(576 - 28)));
    let limit = longest.clone();
    let wrap = move |socket| Arc::new(Hop { socket, longest }) as Arc<dyn Wire>;
    cluster.start_with(0, Hooks { wire: Some(Box::new(wrap)), ..Hooks::default() });
    (1..4).for_each(|id| cluster.start(id));
    let named =
        |status: &Status| status.links.as_ref().map(|it| [it.small_mtu.len(), it.too_small_mtu.len()]);
    assert!(!cluster.wait_for(0, |status| named(status) == Some([0, 3])).await.healthy);
    for (path, words) in [("/health", "MTU is too small"), ("/metrics", "net_peers_too_small_mtu 3")] {
        assert!(String::from_utf8_lossy(cluster.get(0, path).await.0.body()).contains(words), "{path}");
    }
    limit.store(1280 - 48, SeqCst);
    cluster.wait_for(0, |status| status.healthy && named(status) == Some([3, 0])).await;
}
