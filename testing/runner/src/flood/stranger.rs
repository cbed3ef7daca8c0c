//! Datagrams that begin as a validator's would (`docs/design/links.md`), from someone who has no key.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use rand::Rng;
use tidewater_net::MAX_DATAGRAM_BYTES;
use tidewater_scenario::clock::{Micros, now_us};

/// Each source port is used for this many, in case something is kept for each address.
const DATAGRAMS_PER_PORT: usize = 64;

/// Handshakes are shorter than this, and only one of the right length costs its receiver any cryptography.
const SHORT_BYTES: usize = 128;

/// Returns how many bytes were sent.
pub(super) fn flood(victim: SocketAddr, validators: u16, end_us: Micros) -> io::Result<usize> {
    let (mut rng, mut datagram, mut sent) = (rand::rng(), [0; MAX_DATAGRAM_BYTES + 8], 0);
    while now_us() < end_us {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        for _ in 0..DATAGRAMS_PER_PORT {
            rng.fill(&mut datagram[..SHORT_BYTES]);
            datagram[0] = rng.random_range(0..8);
            datagram[1..3].copy_from_slice(&rng.random_range(0..=validators).to_le_bytes());
            let longest = if rng.random() { SHORT_BYTES } else { datagram.len() };
            sent += socket.send_to(&datagram[..rng.random_range(0..=longest)], victim).unwrap_or(0);
        }
    }
    Ok(sent)
}
