//! Who we are, and who everyone else is.

use std::{io, net::SocketAddr, sync::Arc};

use curve25519_dalek::MontgomeryPoint;
use tidewater_chain::{MAX_VALIDATORS, Stake};

use crate::Versions;

/// The X25519 public key that goes into genesis for this secret.
pub fn link_public_key(secret: &[u8; 32]) -> [u8; 32] {
    MontgomeryPoint::mul_base_clamped(*secret).to_bytes()
}

/// The validator that holds an index, or held it last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Its X25519 link key.
    pub key: [u8; 32],
    /// What its word on our own address weighs. One that has left the committee has none, and is called only when there is a
    /// message for it.
    pub stake: Stake,
    /// Where to look for it, best first. A name may resolve to several addresses, or to none.
    pub addresses: Vec<SocketAddr>,
    /// Whether our operator gave those. A peer's are then left only if they do not answer, and our own is what we tell peers.
    pub is_pinned: bool,
}

pub(crate) fn stakes(peers: &[Peer]) -> Arc<[Stake]> {
    peers.iter().map(|peer| peer.stake).collect()
}

/// What one validator needs to reach the others. Not `Debug`, so that the secret stays out of logs.
#[derive(Clone)]
pub struct Config {
    /// Our index in `peers`.
    pub me: u16,
    /// Our X25519 secret.
    pub secret: [u8; 32],
    /// The chain's id. Validators that disagree on it never link.
    pub prologue: [u8; 32],
    /// The protocol versions to speak.
    pub versions: Versions,
    /// Every validator at the start, by index, ourselves included.
    pub peers: Vec<Peer>,
}

impl Config {
    pub(crate) fn check(&self) -> io::Result<()> {
        let (me, count) = (self.me, self.peers.len());
        let problem = match self.peers.get(usize::from(me)) {
            _ if count > MAX_VALIDATORS => {
                format!("genesis lists {count} validators; the limit is {MAX_VALIDATORS}")
            }
            _ if !self.versions.are_built() => {
                format!("this build speaks link protocol {}, and not {}", Versions::BUILT, self.versions)
            }
            None => format!("there is no validator {me}: genesis lists only {count}"),
            Some(peer) if peer.key != link_public_key(&self.secret) => {
                format!("this link secret is not validator {me}'s: check the key file against genesis")
            }
            Some(_) => return Ok(()),
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
    }
}
