//! After a stall or a restart, blocks begin at the size that the chain is known to carry, and grow from there.
//!
//! A backlog is then waiting, and nobody has been behind lately, so the reports allow a full block. They take two or three
//! slots to say otherwise, and by then such blocks would have cost the first leaders their windows.

use std::collections::VecDeque;

use tidewater_chain::{Header, Height, MAX_BLOCK_LIMIT};

use crate::policy::flow::{LEAST_CAPACITY, REMEMBERED_SLOTS, SLOW_START_GROWTH, SLOW_START_STEP};

#[derive(Debug)]
pub(super) struct SlowStart {
    limit: f64,
    /// The last final block that we have looked at, and the sizes of the latest such that paid anything.
    height: Height,
    sizes: VecDeque<u32>,
}

impl SlowStart {
    pub(super) fn new(tip: &Header) -> Self {
        let limit = MAX_BLOCK_LIMIT as f64;
        let sizes = (tip.height > 0).then_some(tip.transfers).into_iter().collect();
        let mut new = Self { limit, height: tip.height, sizes };
        new.look(tip, true);
        new
    }

    /// To be called once a slot.
    pub(super) fn look(&mut self, tip: &Header, is_stalled: bool) {
        if std::mem::replace(&mut self.height, tip.height) != tip.height {
            let stepped = self.limit + self.limit.min(SLOW_START_STEP);
            self.limit = stepped.max(self.limit * SLOW_START_GROWTH).min(MAX_BLOCK_LIMIT as f64);
            // Anyone can make an empty block, and it says nothing of what the chain carries.
            if tip.transfers > 0 {
                self.sizes.truncate(REMEMBERED_SLOTS - 1);
                self.sizes.push_front(tip.transfers);
            }
        }
        // A chain that has yet to pay anything is only being launched, and has no backlog.
        if let Some(&largest) = self.sizes.iter().max().filter(|_| is_stalled) {
            self.limit = largest.max(LEAST_CAPACITY).into();
        }
    }

    pub(super) fn limit(&self) -> u32 {
        self.limit as u32
    }
}
