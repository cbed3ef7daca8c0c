//! A backlog must not go out at a rate that is far beyond what the network has carried.
//!
//! On a running chain no block of up to the default limit is held back, for a load that rises would then wait seconds on machines
//! that carry it well. `journal/one-rate.md` has the figures.

use std::collections::VecDeque;

use tidewater_chain::{DEFAULT_BLOCK_LIMIT, Header};

use crate::policy::flow::{HURRIED_BLOCK, LEAST_CAPACITY, RAMP_BLOCKS};

#[derive(Debug, Default)]
pub(super) struct Ramp {
    /// The transfers in the latest final blocks that had any. Anyone can make an empty one, and it shows nothing.
    sizes: VecDeque<usize>,
    /// For how many more final blocks a stall's backlog may be waiting.
    blocks_left: usize,
}

impl Ramp {
    pub(super) fn on_final(&mut self, header: &Header) {
        if header.transfers > 0 {
            self.sizes.truncate(RAMP_BLOCKS - 1);
            self.sizes.push_front(header.transfers as usize);
        }
        self.blocks_left = self.blocks_left.saturating_sub(1);
    }

    /// Nothing has been final for long, or we have just started.
    pub(super) fn on_stall(&mut self) {
        self.blocks_left = RAMP_BLOCKS;
    }

    pub(super) fn follows_stall(&self) -> bool {
        self.blocks_left > 0
    }

    /// Twice the largest of the latest blocks. A life is counted in blocks, so a backlog would expire behind slower growth.
    pub(super) fn limit(&self, is_hurried: bool) -> usize {
        let start = if is_hurried { HURRIED_BLOCK } else { LEAST_CAPACITY as usize };
        let least = if self.follows_stall() { start } else { DEFAULT_BLOCK_LIMIT };
        self.sizes.iter().map(|size| 2 * size).fold(least, usize::max)
    }
}
