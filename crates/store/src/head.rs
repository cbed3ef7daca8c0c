//! The head of a frame, which says what the frame is and has the checksum of its body.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::retention::MAX_RECORD_BYTES;
use crate::seal::{checksum, seal, unseal};
use crate::segments::Position;

pub(crate) const HEAD_BYTES: usize = 32;

/// Lets a search for the next frame pass over most bytes without hashing them.
const MAGIC: [u8; 3] = *b"\xf7TW";

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    /// Transfers, one after another.
    Part,
    /// An entry that says what we have signed, or may have. Only we know that.
    Pledge,
    /// Any other entry.
    Fact,
    /// Empty. The log goes on here, after a tail that a start could not judge.
    Resumption,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    magic: [u8; 3],
    pub(crate) kind: Kind,
    pub(crate) body_bytes: u32,
    /// The log was durable up to here when this frame was written.
    pub(crate) synced: Position,
    pub(crate) body_checksum: u64,
}

impl Head {
    pub(crate) fn decode(salt: u64, at: Position, bytes: &[u8]) -> Option<Self> {
        let head: Self = bytes.starts_with(&MAGIC).then(|| unseal(salt ^ at, bytes))??;
        (head.body_bytes as usize <= MAX_RECORD_BYTES && head.synced <= at).then_some(head)
    }

    /// A whole frame, to be written at `at`.
    pub(crate) fn frame(salt: u64, at: Position, kind: Kind, synced: Position, body: &[u8]) -> Vec<u8> {
        let (body_bytes, body_checksum) = (body.len() as u32, checksum(salt ^ at, body));
        let head = Self { magic: MAGIC, kind, body_bytes, synced, body_checksum };
        [&seal(salt ^ at, &head, HEAD_BYTES), body].concat()
    }

    /// The size of the whole frame.
    pub(crate) fn frame_bytes(&self) -> u64 {
        HEAD_BYTES as u64 + u64::from(self.body_bytes)
    }
}
