//! Keys and configurations for tests.

use std::net::SocketAddr;

use tidewater_net::{Config, Peer, Versions, link_public_key};

pub(crate) fn secret(validator: usize) -> [u8; 32] {
    *blake3::hash(&validator.to_le_bytes()).as_bytes()
}

pub(crate) fn config(me: usize, addresses: &[SocketAddr]) -> Config {
    let peer = |(index, &address)| Peer {
        key: link_public_key(&secret(index)),
        stake: 1,
        addresses: vec![address],
        is_pinned: false,
    };
    let peers = addresses.iter().enumerate().map(peer).collect();
    Config { me: me as u16, secret: secret(me), prologue: [7; 32], versions: Versions::BUILT, peers }
}
