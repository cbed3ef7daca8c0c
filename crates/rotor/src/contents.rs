//! What a slice says, once it is decoded.

use borsh::BorshDeserialize;
use tidewater_chain::BlockId;

use crate::{MAX_PIECE_BYTES, Packed, Packer};

/// The parent and `start`.
const PREFIX_BYTES: usize = 40 + 1;

/// A slice's payload.
///
/// Every slice names its parent and the slice with which that parent was chosen. A leader that switches parent
/// (Algorithm 3, line 9) just names a later start, and nobody needs the slices before it, or cares what is in them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contents {
    /// The block that the slice's block builds on.
    pub parent: BlockId,
    /// The index of the block's first slice: 0, unless the leader has switched parent.
    pub start: u8,
    /// The transfers.
    pub packed: Packed,
}

impl Contents {
    /// Whether any transfer that is added to `packer` still fits a slice of `needed` pieces.
    pub fn has_room(packer: &Packer, needed: u8) -> bool {
        PREFIX_BYTES + packer.bytes() + Packer::MAX_TRANSFER_BYTES <= usize::from(needed) * MAX_PIECE_BYTES
    }

    /// The bytes to be coded.
    pub fn payload(parent: BlockId, start: u8, transfers: Packer) -> Vec<u8> {
        let prefix = borsh::to_vec(&(parent, start)).expect("writing to memory cannot fail");
        [prefix, transfers.finish()].concat()
    }

    /// Parses a decoded payload.
    pub fn parse(mut payload: &[u8]) -> Option<Self> {
        let (parent, start) = BorshDeserialize::deserialize(&mut payload).ok()?;
        Some(Self { parent, start, packed: Packed::parse(payload)? })
    }
}
