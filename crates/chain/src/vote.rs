//! The five kinds of vote (white paper Table 5).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Slot, VoteSignature};

/// What a validator says about a slot.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Vote {
    /// First round: this block is valid, and I hold it.
    Notar(BlockId),
    /// I voted otherwise, but no other block of the slot can be fast-finalized.
    NotarFallback(BlockId),
    /// First round: no good block came in time.
    Skip(Slot),
    /// I voted for a block, but none of the slot can be fast-finalized.
    SkipFallback(Slot),
    /// Second round: the block that I voted for is notarized, and I will say no more about the slot.
    Final(Slot),
}

impl Vote {
    /// The slot voted on.
    pub fn slot(&self) -> Slot {
        match *self {
            Self::Notar(block) | Self::NotarFallback(block) => block.slot,
            Self::Skip(slot) | Self::SkipFallback(slot) | Self::Final(slot) => slot,
        }
    }

    /// Whether no correct validator casts both votes (Lemmas 20 and 22).
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let one_way = |first: &Self, second: &Self| match (first, second) {
            (Self::Notar(a), Self::Notar(b)) => a != b,
            (Self::Notar(_), Self::Skip(_)) => true,
            (Self::Final(_), Self::Skip(_) | Self::SkipFallback(_) | Self::NotarFallback(_)) => true,
            _ => false,
        };
        self.slot() == other.slot() && (one_way(self, other) || one_way(other, self))
    }
}

/// A vote and a signature. The voter is known from the link that it came on.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SignedVote {
    /// What was signed.
    pub vote: Vote,
    /// The voter's signature over the vote and its committee's id.
    pub signature: VoteSignature,
}
