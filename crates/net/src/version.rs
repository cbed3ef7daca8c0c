//! Which versions of the protocol a validator speaks on its links.
//!
//! 3. The messages of `tidewater_validator::Message`, on links that follow a peer to another address.
//! 4. Introductions, by which two validators find each other through a third.
//! 5. Gauges of the path's MTU, and long messages in halves.
//! 6. The proofs and snapshots of protocol 3, and piles.
//!
//! Versions 1 and 2 had other messages. A change to any message needs a new version, or two builds would link up and then
//! drop each other's in silence.
//!
//! The hello, the welcome and the refusal are the same in every version, so any two builds can at least tell that they differ.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The first version with introductions.
pub(crate) const INTRODUCTIONS: u16 = 4;
/// The first with gauges and halves.
pub(crate) const HALVES: u16 = 5;

/// A range of versions. A link uses the newest that both its ends speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Versions {
    /// The first.
    pub oldest: u16,
    /// The last.
    pub newest: u16,
}

impl Versions {
    /// The first version whose builds know epochs.
    pub const WITH_EPOCHS: u16 = 5;

    /// The first whose builds mark piles by the numbers of their forwards.
    pub const WITH_PILES: u16 = 6;

    /// All that this build can speak.
    pub const BUILT: Self = Self { oldest: 3, newest: 6 };

    /// The first version whose builds know the chain's `protocol`. Each protocol brings one, so that a link shows who is ready.
    pub fn first_with(protocol: u16) -> u16 {
        match protocol {
            ..=1 => Self::BUILT.oldest,
            2 => Self::WITH_EPOCHS,
            _ => 6,
        }
    }

    /// Whether this is some of [`Self::BUILT`], and nothing else.
    pub fn are_built(self) -> bool {
        [Self::BUILT.oldest, self.oldest, self.newest, Self::BUILT.newest].is_sorted()
    }

    pub(crate) fn agree(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|&newest| newest >= self.oldest.max(other.oldest))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "version {oldest}"),
            Self { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}
