//! A segment: 256 transfers of a block, which come from one peer and are checked together.
//!
//! A path for each datagram would take a quarter of it. A path for each segment costs nothing, and as a segment has
//! one source, a bad one still names its liar.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Batch, Hash, Header, MAX_BLOCK_LIMIT, Transfer};

pub(crate) const CHUNK_TRANSFERS: usize = 8;
pub(crate) const SEGMENT_LEVELS: usize = 8;
pub(crate) const SEGMENT_TRANSFERS: usize = 1 << SEGMENT_LEVELS;

/// How many segments the block has.
pub(crate) fn count(header: &Header) -> usize {
    (header.transfers as usize).div_ceil(SEGMENT_TRANSFERS)
}

/// An index below this travels in one byte. From there on, a second byte holds the excess.
const LONG_INDEX: u16 = u8::MAX as u16;
const _: () = assert!(MAX_BLOCK_LIMIT.div_ceil(SEGMENT_TRANSFERS) <= 2 * LONG_INDEX as usize);

pub(crate) fn write_index(index: &u16, out: &mut impl Write) -> Result<()> {
    match index.checked_sub(LONG_INDEX) {
        None => (*index as u8).serialize(out),
        Some(excess) => [u8::MAX, u8::try_from(excess).unwrap_or(u8::MAX)].serialize(out),
    }
}

pub(crate) fn read_index(input: &mut impl Read) -> Result<u16> {
    Ok(match u8::deserialize_reader(input)? {
        u8::MAX => LONG_INDEX + u16::from(u8::deserialize_reader(input)?),
        index => index.into(),
    })
}

/// How many chunks segment `index` has.
pub(crate) fn chunks(header: &Header, index: usize) -> usize {
    (header.transfers as usize - index * SEGMENT_TRANSFERS).min(SEGMENT_TRANSFERS).div_ceil(CHUNK_TRANSFERS)
}

/// What has come of a segment so far.
#[derive(Debug)]
pub(crate) struct Partial {
    index: usize,
    path: Option<Vec<Hash>>,
    chunks: Vec<Option<Vec<Transfer>>>,
}

impl Partial {
    pub(crate) fn new(header: &Header, index: usize) -> Self {
        Self { index, path: None, chunks: vec![None; chunks(header, index)] }
    }

    pub(crate) fn set_path(&mut self, path: Vec<Hash>) {
        self.path = Some(path);
    }

    pub(crate) fn set_chunk(&mut self, chunk: u8, transfers: Vec<Transfer>) {
        if let Some(place) = self.chunks.get_mut(usize::from(chunk)) {
            *place = Some(transfers);
        }
    }

    /// A bit for each chunk that has not come.
    pub(crate) fn missing(&self) -> u32 {
        (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_none()).map(|(bit, _)| 1 << bit).sum()
    }

    /// How many chunks it has when whole.
    pub(crate) fn chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Whether over half of the chunks have come.
    pub(crate) fn is_mostly_here(&self) -> bool {
        2 * self.chunks.iter().flatten().count() > self.chunks.len()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.path.is_some() && self.missing() == 0
    }

    /// The transfers, if they are what the header has at this place.
    pub(crate) fn verify(self, chain_id: &Hash, header: &Header) -> Option<Batch> {
        let batch = Batch::new(chain_id, self.chunks.into_iter().flatten().flatten().collect());
        let top =
            Tree::new(batch.leaves()).root_at(merkle::depth(header.transfers as usize).min(SEGMENT_LEVELS));
        (merkle::climb(top, self.index, count(header), &self.path?) == Some(header.root)).then_some(batch)
    }
}
