//! Turns the validators' `host:port`s into addresses: all at a start, and again for those that cannot be reached.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use tidewater_net::{Network, canonical};

const RESOLVE_INTERVAL: Duration = Duration::from_secs(15);

pub(crate) struct Names {
    /// Each validator's `host:port`.
    pub(crate) hosts: Vec<String>,
    /// Which family to try first.
    pub(crate) prefers_ipv6: bool,
}

impl Names {
    /// One address of each family, at most. Another validator's broken name must not keep ours from starting.
    pub(crate) fn resolve(&self, validator: usize) -> Vec<SocketAddr> {
        let found = self.hosts[validator].to_socket_addrs().into_iter().flatten().map(canonical);
        let mut addresses: Vec<_> = found.filter(is_usable).collect();
        addresses.sort_by_key(|address| address.is_ipv6() != self.prefers_ipv6);
        addresses.dedup_by_key(|address| address.is_ipv6());
        addresses
    }

    /// Runs until the sender of `stop` is dropped.
    pub(crate) fn serve(&self, network: &Network, stop: &Receiver<()>) {
        while stop.recv_timeout(RESOLVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let peers = network.survey().troubles.into_iter().map(|trouble| trouble.peer);
            for peer in peers.take_while(|_| stop.try_recv() == Err(TryRecvError::Empty)) {
                // While the name servers are down, what they last said is the best that we have.
                if let addresses @ [_, ..] = &self.resolve(peer.into())[..] {
                    network.publish(peer, addresses.to_vec());
                }
            }
        }
    }
}

/// A name is its owner's to choose, and the kernel takes these for mistakes or for groups.
fn is_usable(address: &SocketAddr) -> bool {
    let is_link_local = matches!(address, SocketAddr::V6(it) if it.ip().is_unicast_link_local());
    address.port() != 0 && !address.ip().is_multicast() && !is_link_local
}
