//! The final blocks that a start has found in the log, above the damage that ended its chain.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::{Block, BlockId, Finality, Header, Height};

use crate::error::Result;
use crate::heights::Row;
use crate::reader::Reader;

/// They are served until the chain has passed them all. Every peer's chain may have been shortened too, and then
/// nobody else has those that are not coded yet.
pub struct Unreached {
    reader: Arc<Reader>,
    /// Rising.
    rows: Mutex<Vec<Row>>,
}

impl Unreached {
    /// Takes those that were `found` after the checkpoint. The height index has those before it.
    pub(crate) fn new(reader: Arc<Reader>, mut found: BTreeMap<Height, Row>) -> Result<Self> {
        let heights = reader.tip().height + 1..=found.keys().next_back().copied().unwrap_or(0);
        let row = |height| found.remove(&height).map(Ok).or_else(|| reader.heights.row(height).transpose());
        let rows = Mutex::new(heights.filter_map(row).collect::<Result<_>>()?);
        Ok(Self { reader, rows })
    }

    /// The header of the block so named, if it is one of them.
    pub fn header(&self, id: BlockId) -> Option<Header> {
        self.row(id).map(|row| row.header)
    }

    /// The block itself, unless it is damaged.
    pub fn block(&self, id: BlockId) -> Result<Option<Block>> {
        let block = self.row(id).map_or(Ok(None), |row| self.reader.block_at(row.block_at))?;
        Ok(block.filter(|block| block.id() == id))
    }

    /// The certificates of those from `height` on that have their own.
    pub fn certificates(&self, height: Height) -> impl Iterator<Item = Result<Finality>> {
        self.rows_from(height).filter_map(|row| self.reader.finality(&row).transpose())
    }

    /// The header of the one after the tip, if its transfers are damaged.
    pub fn next_if_damaged(&self) -> Option<Header> {
        let row = self.row_at(self.reader.tip().height + 1)?;
        matches!(self.reader.block_at(row.block_at), Ok(None)).then_some(row.header)
    }

    pub(crate) fn row_at(&self, height: Height) -> Option<Row> {
        self.rows_from(height).next().filter(|row| row.header.height == height)
    }

    /// The lock is not held between two, for the caller may wait for the disk.
    fn rows_from(&self, height: Height) -> impl Iterator<Item = Row> {
        let next = |height| {
            let rows = self.rows.lock();
            rows.get(rows.partition_point(|row| row.header.height < height)).copied()
        };
        std::iter::successors(next(height), move |row| next(row.header.height + 1))
    }

    /// Their heights, with those of the damaged ones among them.
    pub fn heights(&self) -> Option<RangeInclusive<Height>> {
        Some(self.reader.tip().height + 1..=self.last()?.header.height).filter(|it| !it.is_empty())
    }

    pub(crate) fn last(&self) -> Option<Row> {
        self.rows.lock().last().copied()
    }

    /// To be called whenever the chain has moved.
    pub(crate) fn on_final(&self, tip: &Header) {
        let mut rows = self.rows.lock();
        if rows.last().is_some_and(|last| last.header.height <= tip.height) {
            *rows = Vec::new();
        }
    }

    fn row(&self, id: BlockId) -> Option<Row> {
        let rows = self.rows.lock();
        let row = rows[rows.binary_search_by_key(&id.slot, |row| row.header.slot).ok()?];
        (row.header.slot > self.reader.tip().slot && row.header.id(&self.reader.chain_id) == id)
            .then_some(row)
    }
}

impl std::fmt::Debug for Unreached {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Unreached").field("blocks", &self.rows.lock().len()).finish_non_exhaustive()
    }
}
