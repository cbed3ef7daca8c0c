//! What a leader signs for each slice of a block (white paper Definition 2).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Signature, Slot};

/// Fixes a slice's place, the shape of its code, and every byte of its pieces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SliceHeader {
    /// The slot of the slice's block.
    pub slot: Slot,
    /// The slice's place in the slot, from 0.
    pub index: u8,
    /// Whether the block ends with this slice.
    pub last: bool,
    /// How many pieces rebuild the slice: γ.
    pub needed: u8,
    /// How many more there are. The leader chooses.
    pub spare: u8,
    /// The size of each piece.
    pub piece_bytes: u16,
    /// The Merkle root of the pieces.
    pub root: Hash,
}

impl SliceHeader {
    /// How many pieces the slice has: Γ.
    pub fn pieces(&self) -> usize {
        usize::from(self.needed) + usize::from(self.spare)
    }
}

/// A slice header and its leader's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SignedSlice {
    /// What was signed.
    pub header: SliceHeader,
    /// The signature of the slot's leader over the header and the chain's id.
    pub signature: Signature,
}
