//! What repair asks and answers (white paper Definition 19).

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Block, BlockId, Hash, Header, Slot, TRANSFER_BYTES, Transfer};

use crate::segment::{CHUNK_TRANSFERS, SEGMENT_LEVELS, SEGMENT_TRANSFERS, read_index, write_index};

/// A set of piece indexes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceSet([u64; 4]);

impl PieceSet {
    pub(crate) fn contains(&self, index: u8) -> bool {
        self.0[usize::from(index / 64)] & (1 << (index % 64)) != 0
    }

    pub(crate) fn insert(&mut self, index: u8) {
        self.0[usize::from(index / 64)] |= 1 << (index % 64);
    }

    pub(crate) fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

/// Asks for enough further pieces to rebuild a live slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceRequest {
    /// The slice's slot.
    pub slot: Slot,
    /// Its index.
    pub slice: u8,
    /// The pieces that the asker has.
    pub held: PieceSet,
}

/// Asks for part of a block that is known by its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockRequest {
    /// The header. Only a peer that holds the whole block answers, so this also finds sources.
    Header(BlockId),
    /// A segment's path, and some of its chunks.
    Segment {
        /// The block.
        block: BlockId,
        /// Which run of 256 transfers.
        #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
        segment: u16,
        /// Bit `k` asks for the segment's `k`-th run of 8 transfers.
        chunks: u32,
    },
}

/// Part of a block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockReply {
    /// A header, which its hash vouches for.
    Header(Header),
    /// The Merkle path from a segment's subtree to the header's root.
    Path {
        /// The block.
        block: BlockId,
        /// The segment.
        #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
        segment: u16,
        /// The path.
        path: Vec<Hash>,
    },
    /// One datagram of a segment's transfers.
    Chunk {
        /// The block.
        block: BlockId,
        /// The segment.
        #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
        segment: u16,
        /// The chunk's place in the segment.
        chunk: u8,
        /// The transfers.
        transfers: Vec<Transfer>,
    },
    /// The request for this segment was over the budget. Silence would be waited out, and then taken for a stall.
    Busy {
        /// The block.
        block: BlockId,
        /// The segment.
        #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
        segment: u16,
    },
    /// Follows a header whose parent is not final: the parent's header, and so on down. Each vouches for the next.
    Ancestors(Vec<Header>),
}

impl BlockRequest {
    /// The block asked about.
    pub fn block(&self) -> BlockId {
        let (Self::Header(block) | Self::Segment { block, .. }) = *self;
        block
    }

    /// The most bytes of transfers that it can bring.
    pub fn most_transfer_bytes(&self) -> usize {
        let Self::Segment { chunks, .. } = self else { return 0 };
        chunks.count_ones() as usize * CHUNK_TRANSFERS * TRANSFER_BYTES
    }

    /// The answer, from the block asked about.
    pub fn answer(&self, held: &Block) -> Vec<BlockReply> {
        let Self::Segment { block, segment, chunks } = *self else {
            return vec![BlockReply::Header(*held.header())];
        };
        let Some(transfers) = held.body().transfers().chunks(SEGMENT_TRANSFERS).nth(segment.into()) else {
            return Vec::new();
        };
        let path = held.body().tree().path(usize::from(segment) * SEGMENT_TRANSFERS);
        let path = BlockReply::Path { block, segment, path: path.into_iter().skip(SEGMENT_LEVELS).collect() };
        let chunks = (0..)
            .zip(transfers.chunks(CHUNK_TRANSFERS))
            .filter(|(chunk, _)| chunks & (1 << chunk) != 0)
            .map(|(chunk, transfers)| BlockReply::Chunk {
                block,
                segment,
                chunk,
                transfers: transfers.to_vec(),
            });
        std::iter::once(path).chain(chunks).collect()
    }
}
