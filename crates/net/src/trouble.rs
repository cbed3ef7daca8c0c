//! Why a peer cannot be reached. Nothing here is trusted with more than words for an operator.

use std::{fmt, net::SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Config, Versions,
    packet::{Kind, PREFIX_BYTES, encode},
};

/// A peer whose address has not answered for some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trouble {
    /// The peer.
    pub peer: u16,
    /// Where we last knew it to be.
    pub address: Option<SocketAddr>,
    /// What is wrong, as far as we can tell.
    pub cause: Cause,
}

/// Why a peer cannot be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// We know no address for it.
    NoAddress,
    /// The operating system will not send there.
    NoRoute,
    /// Nothing comes back.
    NoAnswer,
    /// A validator of another chain answers. These are the first bytes of that chain's id.
    WrongGenesis([u8; 8]),
    /// Another validator of this chain answers.
    WrongKey,
    /// It speaks these versions, and we speak none of them.
    WrongVersion(Versions),
    /// It says that it keeps its link with another copy of us.
    Rival,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoAddress => f.write_str("its name does not resolve"),
            Self::NoRoute => {
                f.write_str("this machine has no route to its address, or no address of that family")
            }
            Self::NoAnswer => f.write_str("it does not answer"),
            Self::WrongGenesis(id) => {
                write!(f, "it has another genesis, whose chain id begins {:016x}", u64::from_be_bytes(*id))
            }
            Self::WrongKey => f.write_str("a validator with another key answers at its address"),
            Self::WrongVersion(theirs) => {
                write!(f, "it speaks link protocol {theirs}, and this validator does not")
            }
            Self::Rival => f.write_str("it keeps its link with another copy of this validator"),
        }
    }
}

/// "That datagram means nothing to me, and this is who I am." Its sender may share no secret with us, so it has no stamp.
/// It is as short as the shortest datagram, so that it amplifies nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Refusal {
    /// What followed the prefix in the refused datagram. One who cannot see our traffic cannot guess it.
    pub(crate) echo: [u8; 8],
    chain: [u8; 8],
    key: [u8; 8],
    versions: Versions,
}

impl Refusal {
    /// The datagram that refuses `refused`, whose sender took us for validator `taken_for`.
    pub(crate) fn datagram(config: &Config, taken_for: u16, refused: &[u8]) -> Vec<u8> {
        let refusal = Self {
            echo: start(&refused[PREFIX_BYTES..]),
            chain: start(&config.prologue),
            key: start(&config.peers[usize::from(config.me)].key),
            versions: config.versions,
        };
        [&Kind::Refusal.prefix(taken_for)[..], &encode(&refusal)].concat()
    }

    /// How its sender differs from the peer that we meant to reach, who has `key`.
    pub(crate) fn cause(&self, config: &Config, key: &[u8; 32]) -> Option<Cause> {
        if !config.prologue.starts_with(&self.chain) {
            Some(Cause::WrongGenesis(self.chain))
        } else if !key.starts_with(&self.key) {
            Some(Cause::WrongKey)
        } else {
            config.versions.agree(self.versions).is_none().then_some(Cause::WrongVersion(self.versions))
        }
    }
}

fn start(bytes: &[u8]) -> [u8; 8] {
    bytes.first_chunk().copied().unwrap_or_default()
}
