//! Which versions of the protocol a validator speaks on its links.
//!
//! 5. The messages of `tidewater_validator::Message`, introductions, gauges and halves.
//! 6. The proofs and snapshots of protocol 3, and piles.
//!
//! A release speaks the newest version of the one before. A change to any message needs a new version, or two builds would link
//! up and then drop each other's in silence.
//!
//! The hello, the welcome and the refusal are the same in every version, so any two builds can at least tell that they differ.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A range of versions. A link uses the newest that both its ends speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Versions {
    /// The first.
    pub oldest: u16,
    /// The last.
    pub newest: u16,
}

impl Versions {
    /// The first version whose builds mark piles by the numbers of their forwards.
    pub const WITH_PILES: u16 = 6;

    /// All that this build can speak.
    pub const BUILT: Self = Self { oldest: 5, newest: 6 };

    /// The first of those whose builds know the chain's `protocol`. Each protocol brings one, so that a link shows who is ready.
    pub fn first_with(protocol: u16) -> u16 {
        if protocol <= 2 { Self::BUILT.oldest } else { 6 }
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
