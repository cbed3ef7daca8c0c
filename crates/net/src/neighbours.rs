//! The addresses on this machine's own networks.
//!
//! A datagram for one of those waits until the kernel has found who is there, and for 3 s if nobody is. All that time it takes
//! room in the socket's send buffer, and its address takes one of about 1,024 entries in the kernel's table of neighbours. Any
//! other datagram leaves at once, by a router.

use std::collections::HashMap;
use std::fs;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::SockaddrStorage;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// An address of IPv6 is often given out alone, on a network of this size all the same.
const LONGEST_IPV6_MASK: u128 = u128::MAX << 64;

/// The kernel asks for a neighbour for 3 s, and can evict its entry 5 s later.
const ENTRY_LIFE: Duration = Duration::from_secs(8);

/// Peers have equal shares of so many entries for addresses that do not answer, and none has fewer than the second.
const SILENT_ENTRIES: usize = 512;
const LEAST_SHARE: usize = 2;

#[derive(Default)]
pub(crate) struct Neighbours {
    /// An address of each network, and its mask.
    networks: Vec<(u128, u128)>,
    read_at: Option<Instant>,
    /// For each peer, the neighbours at which it has lately been called in vain, and when.
    called: HashMap<u16, HashMap<IpAddr, Instant>>,
}

impl Neighbours {
    /// Notes a call to `peer`, who is one of so many `validators`, at a neighbour that does not answer. Says whether its share allows that.
    pub(crate) fn try_call(&mut self, now: Instant, peer: u16, validators: usize, address: IpAddr) -> bool {
        let (called, share) = (self.called.entry(peer).or_default(), SILENT_ENTRIES / validators.max(1));
        called.retain(|_, at| now < *at + ENTRY_LIFE);
        let fits = called.len() < share.max(LEAST_SHARE) || called.contains_key(&address);
        called.extend(fits.then_some((address, now)));
        fits
    }

    pub(crate) fn include(&mut self, address: IpAddr) -> bool {
        if self.read_at.is_none_or(|at| at.elapsed() >= REFRESH_INTERVAL) {
            let interfaces = Vec::from_iter(getifaddrs().into_iter().flatten());
            self.networks = routed_networks(&interfaces);
            self.networks.extend(interfaces.into_iter().filter_map(network_of));
            self.read_at = Some(Instant::now());
        }
        self.networks.iter().any(|(own, mask)| (own ^ bits(address)) & mask == 0)
    }
}

/// The networks that a route reaches without a router, though we may have no address there. A tunnel has no neighbours.
fn routed_networks(interfaces: &[InterfaceAddress]) -> Vec<(u128, u128)> {
    let asks_nobody = InterfaceFlags::IFF_NOARP | InterfaceFlags::IFF_LOOPBACK;
    let has_neighbours =
        |name| interfaces.iter().any(|it| it.interface_name == name && !it.flags.intersects(asks_nobody));
    let [ipv4, ipv6] =
        ["/proc/net/route", "/proc/net/ipv6_route"].map(|path| fs::read_to_string(path).unwrap_or_default());
    let routes = ipv4.lines().filter_map(direct_ipv4_route).chain(ipv6.lines().filter_map(direct_ipv6_route));
    routes.filter(|&(interface, _)| has_neighbours(interface)).map(|(_, network)| network).collect()
}

fn direct_ipv4_route(line: &str) -> Option<(&str, (u128, u128))> {
    let [interface, network, "00000000", _, _, _, _, mask, ..] = Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let parse = |hex| Some(bits(u32::from_str_radix(hex, 16).ok()?.to_ne_bytes().into()));
    Some((interface, (parse(network)?, u128::MAX << 32 | parse(mask)?)))
}

fn direct_ipv6_route(line: &str) -> Option<(&str, (u128, u128))> {
    let [network, length, _, _, router, .., interface] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let parse = |hex| u128::from_str_radix(hex, 16).ok();
    (parse(router)? == 0)
        .then_some((interface, (parse(network)?, !u128::MAX.unbounded_shr(parse(length)? as u32))))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_uses_up_only_its_own_share_and_only_while_the_kernel_keeps_the_entries() {
        let (mut neighbours, start) = (Neighbours::default(), Instant::now());
        let mut call =
            |(after, peer, host)| neighbours.try_call(start + after, peer, 1_200, [10, 9, 0, host].into());
        let at_once =
            [(1, 1), (1, 2), (1, 3), (1, 1), (2, 3)].map(|(peer, host)| (Duration::ZERO, peer, host));
        assert_eq!(at_once.map(&mut call), [true, true, false, true, true]);
        assert!(call((ENTRY_LIFE, 1, 3)));
    }
}
