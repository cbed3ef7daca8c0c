//! What is left of a damaged block. Nothing here is checked, so it is only for one who can check the whole.

use borsh::BorshDeserialize;
use tidewater_chain::{Height, TRANSFER_BYTES};

use crate::Archive;
use crate::entry::{Entry, Part};
use crate::error::Result;
use crate::frame::HEAD_BYTES;
use crate::heights::Row;
use crate::reads::{PAGE_BYTES, Reading};
use crate::seal::encode;
use crate::segments::{Position, Segments};

/// More than the list of any block's parts takes.
const PARTS_BYTES: usize = 1 << 14;

impl Archive {
    /// A final block's transfers as they lie in the log, with zeros for what cannot be found or read.
    pub fn scraps(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let is_held = (self.first()..=self.height()).contains(&height) || self.leaps().has_left(height);
        let row = if is_held { self.reader.heights.row(height)? } else { self.unreached().row_at(height) };
        let Some(Row { header, block_at, .. }) = row else { return Ok(None) };
        let (segments, size) = (&self.reader.frames.segments, header.transfers as usize * TRANSFER_BYTES);
        // The block's own entry may be what is damaged, so its parts are taken from where they must lie.
        let before_parts = HEAD_BYTES + encode(&Entry::Block { header, parts: Vec::new() }).len();
        let list = read_loosely(segments, block_at + before_parts as u64, PARTS_BYTES)?;
        let (mut list, mut bytes) = (&list[..], Vec::with_capacity(size));
        while bytes.len() < size
            && let Ok(Part { at, transfers }) = Part::deserialize(&mut list)
        {
            let length = (transfers as usize * TRANSFER_BYTES).min(size - bytes.len());
            bytes.extend(read_loosely(segments, at.min(block_at) + HEAD_BYTES as u64, length)?);
        }
        bytes.resize(size, 0);
        Ok(Some(bytes))
    }
}

fn read_loosely(segments: &Segments, start: Position, length: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while bytes.len() < length {
        let end = match segments.read(start + bytes.len() as u64, length - bytes.len())? {
            Reading::Bytes(rest) => {
                bytes.extend(rest);
                length
            }
            Reading::Failed { before, .. } => {
                bytes.extend(before);
                ((start + bytes.len() as u64 + 1).next_multiple_of(PAGE_BYTES) - start) as usize
            }
        };
        bytes.resize(end.min(length), 0);
    }
    Ok(bytes)
}
