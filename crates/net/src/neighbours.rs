//! The addresses on this machine's own networks.
//!
//! A datagram for one of those waits until the kernel has found who is there, and for 3 s if nobody is. All that time it takes
//! room in the socket's send buffer, and its address takes one of about 1,024 entries in the kernel's table of neighbours. Any
//! other datagram leaves at once, by a router.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::InterfaceFlags;
use nix::sys::socket::SockaddrStorage;
use parking_lot::Mutex;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A large table takes seconds to read, so the reader then rests so many times as long.
const REST_FACTOR: u32 = 10;

/// An address of IPv6 is often given out alone, on a network of this size all the same.
const LONGEST_IPV6_MASK: u128 = u128::MAX << 64;

/// The kernel asks for a neighbour for 3 s, and can evict its entry 5 s later.
const ENTRY_LIFE: Duration = Duration::from_secs(8);

/// Peers have equal shares of so many entries for addresses that do not answer, and none has fewer than the second.
const SILENT_ENTRIES: usize = 512;
const LEAST_SHARE: usize = 2;

/// The first and last address of each network, in order and with no overlap.
type Ranges = Vec<(u128, u128)>;

/// Our own networks. The kernel's tables can be of any size, so they are read by a thread that nothing waits for.
pub(crate) struct Networks {
    ranges: Arc<Mutex<Ranges>>,
    /// Asks for another reading. The thread ends once this is dropped.
    wanted: SyncSender<()>,
}

impl Networks {
    /// Until the first reading is done, every address counts as a neighbour's.
    pub(crate) fn watch() -> io::Result<Self> {
        let (ranges, (wanted, wishes)) = (Arc::new(Mutex::new(vec![(0, u128::MAX)])), sync_channel(1));
        let latest = ranges.clone();
        thread::Builder::new().name("routes".into()).spawn(move || {
            for () in std::iter::once(()).chain(wishes) {
                let (began, fresh) = (Instant::now(), read_ranges());
                // The old ones are freed after the lock is.
                let _old = std::mem::replace(&mut *latest.lock(), fresh);
                thread::sleep(REFRESH_INTERVAL.max(began.elapsed() * REST_FACTOR));
            }
        })?;
        Ok(Self { ranges, wanted })
    }

    pub(crate) fn include(&self, address: IpAddr) -> bool {
        let _ = self.wanted.try_send(());
        let (ranges, address) = (self.ranges.lock(), bits(address));
        ranges
            .get(ranges.partition_point(|&(_, last)| last < address))
            .is_some_and(|&(first, _)| first <= address)
    }
}

fn read_ranges() -> Ranges {
    let interfaces = Vec::from_iter(getifaddrs().into_iter().flatten());
    ranges_of(routed_networks(&interfaces).into_iter().chain(interfaces.into_iter().filter_map(network_of)))
}

/// Each of the `networks` is an address and a mask, so two are apart, or one is inside the other.
fn ranges_of(networks: impl IntoIterator<Item = (u128, u128)>) -> Ranges {
    let mut ranges = Vec::from_iter(networks.into_iter().map(|(own, mask)| (own & mask, own | !mask)));
    ranges.sort_unstable_by_key(|&(first, last)| (first, !last));
    ranges.dedup_by(|inner, outer| inner.1 <= outer.1);
    ranges
}

#[derive(Default)]
pub(crate) struct Neighbours {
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
    fn networks_inside_others_are_merged_into_them() {
        let networks = [(0x35, !0xf), (0x11, !0x3), (0x1c, !0xf), (0x1d, !0), (0x30, !0xf)];
        assert_eq!(ranges_of(networks), [(0x10, 0x1f), (0x30, 0x3f)]);
    }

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
