//! Which blocks a window may build on (Definition 15, `ParentReady`).
//!
//! A set of parents for each window would grow with the square of a stall's length. We keep the certified blocks
//! and the runs of skipped slots instead, and work the answer out when asked.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{BlockId, Hash, Slot, Window};

use crate::SKIP_AHEAD_WINDOWS;

#[derive(Debug, Clone)]
pub(crate) struct ParentReady {
    /// Blocks with a notar-fallback certificate or better.
    blocks: BTreeSet<BlockId>,
    /// The first and last slot of each run of skip certificates. No two runs touch.
    skipped: BTreeMap<Slot, Slot>,
    highest: Window,
}

impl ParentReady {
    /// Starts from a final block, which needs no certificate.
    pub(crate) fn new(tip: BlockId) -> Self {
        let highest = Window::of(tip.slot.saturating_add(1));
        Self { blocks: BTreeSet::from([tip]), skipped: BTreeMap::new(), highest }
    }

    pub(crate) fn footprint(&self) -> usize {
        self.blocks.len() + self.skipped.len()
    }

    /// The highest window that has a parent or a certified block, or that a final block or a long run of skips leads into.
    pub(crate) fn highest(&self) -> Window {
        self.highest
    }

    pub(crate) fn is_certified(&self, block: BlockId) -> bool {
        self.blocks.contains(&block)
    }

    pub(crate) fn is_ready(&self, window: Window, parent: BlockId) -> bool {
        (self.lowest_parent_slot(window)..window.first()).contains(&parent.slot) && self.is_certified(parent)
    }

    /// Every block that `window` may build on, the highest first.
    pub(crate) fn parents(&self, window: Window) -> impl Iterator<Item = BlockId> {
        let before = |slot| BlockId { slot, hash: Hash::ZERO };
        self.blocks.range(before(self.lowest_parent_slot(window))..before(window.first())).rev().copied()
    }

    /// An honest validator has voted for the block, so its window has been ready. One who was away need not find all
    /// the certificates that led there before it joins in.
    pub(crate) fn add_block(&mut self, block: BlockId) {
        self.highest = self.highest.max(Window::of(block.slot));
        self.blocks.insert(block);
        self.look_beyond(block.slot);
    }

    pub(crate) fn add_skip(&mut self, slot: Slot) {
        let first = self.run_at(slot.saturating_sub(1)).map_or(slot, |(first, _)| first);
        let last = self.skipped.remove(&slot.saturating_add(1)).unwrap_or(slot);
        self.skipped.insert(first, last);
        self.look_beyond(slot);
    }

    /// Finality opens the rest of its window by itself: a validator that was away never sees the certificates that
    /// opened it for the others (white paper 3.3).
    pub(crate) fn add_final(&mut self, block: BlockId) {
        self.highest = self.highest.max(Window::of(block.slot.saturating_add(1)));
    }

    pub(crate) fn forget_below(&mut self, floor: Slot) {
        self.blocks = self.blocks.split_off(&BlockId { slot: floor, hash: Hash::ZERO });
        self.skipped.retain(|_, last| *last >= floor);
    }

    /// A certificate for `slot` can open windows as far as the skip certificates after it reach.
    fn look_beyond(&mut self, slot: Slot) {
        let last = self.run_at(slot.saturating_add(1)).map_or(slot, |(_, last)| last);
        let window = Window::of(last.saturating_add(1));
        // An honest validator has voted in the window before, so it was ready within this run, and the run leads on from
        // there. One who was away can then vote to skip, while it fetches the run's beginning.
        let skipped_windows = window.0 - Window::of(self.lowest_parent_slot(window) + 1).0;
        let has_been_ready = skipped_windows > SKIP_AHEAD_WINDOWS + 1;
        if window > self.highest && (has_been_ready || self.parents(window).next().is_some()) {
            self.highest = window;
        }
    }

    fn lowest_parent_slot(&self, window: Window) -> Slot {
        let previous = window.first().saturating_sub(1);
        self.run_at(previous).map_or(previous, |(first, _)| first.saturating_sub(1))
    }

    fn run_at(&self, slot: Slot) -> Option<(Slot, Slot)> {
        let (&first, &last) = self.skipped.range(..=slot).next_back()?;
        (slot <= last).then_some((first, last))
    }
}
