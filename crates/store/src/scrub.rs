//! Reads all the log's final blocks in turn, so that damage is found while there are other copies.

use tidewater_chain::{Height, TRANSFER_BYTES};

use crate::Archive;
use crate::error::Result;
use crate::segments::Position;

/// Where a scrub has come to.
#[derive(Debug, Clone, Copy)]
pub struct Scrub {
    next: Height,
    /// The tip when the round began. The round ends there, however the chain grows.
    end: Height,
    /// The file of the log that the kernel was last made to forget.
    evicted: Option<Position>,
}

impl Scrub {
    /// It begins anywhere, by its `seed`, so that restarts spare no block.
    pub fn new(archive: &Archive, seed: u64) -> Self {
        let (first, end) = (archive.next_held(1), archive.height());
        Self { next: first + seed % end.saturating_sub(first).max(1), end, evicted: None }
    }

    /// Moves on to the next block, and has it read from the device when it is next read.
    pub fn advance(&mut self, archive: &Archive) -> Result<Option<Height>> {
        let height = archive.next_held(self.next);
        if height >= self.end {
            *self = Self::new(archive, 0);
            return Ok(None);
        }
        self.next = height + 1;
        let (heights, segments) = (&archive.reader.heights, &archive.reader.frames.segments);
        // The log's last page must stay, or the next write would have to read it.
        if let Some((row, last)) = heights.row(height)?.zip(heights.row(self.end)?)
            && let file = segments.start_of(row.block_at)
            && self.evicted.replace(file) != Some(file)
        {
            segments.evict(file..last.block_at)?;
        }
        Ok(Some(height))
    }
}

impl Archive {
    fn next_held(&self, height: Height) -> Height {
        let left = self.leaps().left_behind.into_iter().find(|blocks| blocks.end > height);
        left.map_or(self.first(), |blocks| blocks.start).max(height)
    }

    /// How many final blocks the log holds.
    pub fn held_blocks(&self) -> u64 {
        let left: u64 = self.leaps().left_behind.iter().map(|blocks| blocks.end - blocks.start).sum();
        left + (self.height() + 1).saturating_sub(self.first())
    }

    /// Reads a final block from the log though it may be in memory, and gives its size.
    pub fn reread(&self, height: Height) -> Result<usize> {
        Ok(self.transfers(height)?.map_or(0, |it| it.len() * TRANSFER_BYTES))
    }
}
