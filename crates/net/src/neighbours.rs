//! The addresses on this machine's own networks.
//!
//! A datagram for one of those waits until the kernel has found who is there, and for 3 s if nobody is. All that time it takes
//! room in the socket's send buffer. Any other datagram leaves at once, by a router.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::sys::socket::SockaddrStorage;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// An address of IPv6 is often given out alone, on a network of this size all the same.
const LONGEST_IPV6_MASK: u128 = u128::MAX << 64;

#[derive(Default)]
pub(crate) struct Neighbours {
    /// Each interface's address, and the mask of its network.
    networks: Vec<(u128, u128)>,
    read_at: Option<Instant>,
}

impl Neighbours {
    pub(crate) fn include(&mut self, address: IpAddr) -> bool {
        if self.read_at.is_none_or(|at| at.elapsed() >= REFRESH_INTERVAL) {
            self.networks = getifaddrs().into_iter().flatten().filter_map(network_of).collect();
            self.read_at = Some(Instant::now());
        }
        self.networks.iter().any(|(own, mask)| (own ^ bits(address)) & mask == 0)
    }
}

fn network_of(interface: InterfaceAddress) -> Option<(u128, u128)> {
    let own = ip(interface.address?).filter(|own| !own.is_loopback())?;
    let mask = match ip(interface.netmask?)? {
        IpAddr::V4(mask) => u128::MAX << 32 | u128::from(mask.to_bits()),
        IpAddr::V6(mask) => mask.to_bits() & LONGEST_IPV6_MASK,
    };
    Some((bits(own), mask))
}

fn ip(address: SockaddrStorage) -> Option<IpAddr> {
    let ipv6 = || address.as_sockaddr_in6().map(|it| it.ip().into());
    address.as_sockaddr_in().map(|it| it.ip().into()).or_else(ipv6)
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
