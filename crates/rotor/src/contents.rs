//! What a slice says, once it is decoded.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_chain::{Batch, BlockId, Hash, TRANSFER_BYTES, Transfer};

use crate::MAX_PIECE_BYTES;

/// The parent, `start`, and the count of transfers.
const PREFIX_BYTES: usize = 40 + 1 + 4;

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
    pub batch: Arc<Batch>,
}

impl Contents {
    /// How many transfers fit a slice of `needed` full pieces.
    pub fn capacity(needed: u8) -> usize {
        (usize::from(needed) * MAX_PIECE_BYTES - PREFIX_BYTES) / TRANSFER_BYTES
    }

    /// The bytes to be coded.
    pub fn to_payload(&self) -> Vec<u8> {
        borsh::to_vec(&(self.parent, self.start, self.batch.transfers()))
            .expect("writing to memory cannot fail")
    }

    /// Parses a decoded payload, and hashes its transfers.
    pub fn from_payload(chain_id: &Hash, mut payload: &[u8]) -> Option<Self> {
        let (parent, start, count) = <(BlockId, u8, u32)>::deserialize(&mut payload).ok()?;
        let (transfers, _) = payload.as_chunks::<TRANSFER_BYTES>();
        let transfers = transfers.get(..count as usize)?.iter().map(Transfer::from_bytes).collect();
        Some(Self { parent, start, batch: Arc::new(Batch::new(chain_id, transfers)) })
    }
}
