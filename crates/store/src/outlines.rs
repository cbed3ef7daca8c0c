//! One level of each large block's tree, so that a receipt needs only one *section* of its block to be read and hashed.
//!
//! The file only saves time. It is never synced and has no checksum: a row counts only if it leads to the header's root. One
//! that is missing, as for a block that an earlier release wrote, is made when its block is next read whole.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Block, Hash, Header, Height, Transfer};

use crate::error::Result;
use crate::files::{open_or_create, release_start};
use crate::folder::Folder;

/// A block has at most two to this power of sections.
const UPPER_LEVELS: usize = 6;
/// A block of up to two to this power of transfers is one section, and its row stays a hole in the file.
const LEAST_LOWER_LEVELS: usize = 9;
const ROW_BYTES: u64 = (size_of::<Hash>() as u64) << UPPER_LEVELS;

/// Consecutive transfers of a final block, which have been checked against its header.
pub struct Section {
    first: u32,
    transfers: Vec<Transfer>,
    lower: Tree,
    /// The siblings from the root of `lower` up.
    upper: Vec<Hash>,
}

impl Section {
    /// Their places in the block.
    pub fn places(&self) -> Range<u32> {
        self.first..self.first + self.transfers.len() as u32
    }

    /// The transfer at one of [`Self::places`].
    pub fn transfer(&self, place: u32) -> &Transfer {
        &self.transfers[(place - self.first) as usize]
    }

    /// The Merkle path of one of [`Self::places`].
    pub fn path(&self, place: u32) -> Vec<Hash> {
        [&self.lower.path((place - self.first) as usize), &self.upper[..]].concat()
    }
}

/// How many levels of a block's tree lie within a section.
fn lower_levels(header: &Header) -> usize {
    let depth = merkle::depth(header.transfers as usize);
    depth.saturating_sub(UPPER_LEVELS).max(LEAST_LOWER_LEVELS).min(depth)
}

pub(crate) struct Outlines(File);

impl Outlines {
    pub(crate) fn open(folder: &Folder) -> Result<Self> {
        open_or_create(&folder.dir.join("outlines")).map(Self)
    }

    /// The roots of a block's sections, as the file has them.
    fn row(&self, header: &Header) -> Option<Vec<Hash>> {
        let mut roots = vec![[0; 32]; (header.transfers as usize).div_ceil(1 << lower_levels(header))];
        if roots.len() <= 1 {
            return Some(vec![header.root; roots.len()]);
        }
        self.0.read_exact_at(roots.as_flattened_mut(), header.height * ROW_BYTES).ok()?;
        Some(roots.into_iter().map(Hash).collect())
    }

    /// Writes a final block's row, unless it is there. A failure only makes its receipts slow.
    pub(crate) fn keep(&self, block: &Block) {
        let (header, roots) = (block.header(), block.body().tree().level(lower_levels(block.header())));
        if self.row(header).is_none_or(|row| row != roots) {
            let row = Vec::from_iter(roots.iter().flat_map(|root| root.0));
            let _ = self.0.write_all_at(&row, header.height * ROW_BYTES);
        }
    }

    /// The section with the transfer at `place`, if its row is here and `read` gives the block's true transfers.
    pub(crate) fn section(
        &self,
        header: &Header,
        place: u32,
        read: impl FnOnce(Range<u32>) -> Result<Vec<Transfer>>,
    ) -> Result<Option<Section>> {
        let outline = self.row(header).map(|roots| Tree::new(&roots));
        let Some(outline) = outline.filter(|it| place < header.transfers && it.root() == header.root) else {
            return Ok(None);
        };
        let levels = lower_levels(header);
        let (number, first) = ((place >> levels) as usize, place >> levels << levels);
        let places = first..header.transfers.min(first + (1 << levels));
        let transfers = read(places.clone())?;
        let lower = Tree::new(&Transfer::leaves(&transfers));
        // The last section may be short, and then hangs from nodes that have no sibling.
        let mut upper = vec![Hash::ZERO; levels - merkle::depth(places.len())];
        upper.extend(outline.path(number));
        let is_sound = transfers.len() == places.len() && lower.root_at(levels) == outline.level(0)[number];
        Ok(is_sound.then_some(Section { first, transfers, lower, upper }))
    }

    /// Gives the file system back the rows below `height`.
    pub(crate) fn release_below(&self, height: Height) {
        release_start(&self.0, height * ROW_BYTES);
    }
}
