//! The blocks that we lack, kept apart by why we want them, so that the next to fetch are found without a search.

use std::collections::BTreeMap;

use tidewater_chain::{BlockId, Hash, Header, Slot};

use crate::Time;

/// Why a block is wanted. A later reason replaces an earlier one.
#[derive(Debug, Clone, Copy)]
pub(super) enum Reason {
    /// Votes name it or a descendant. It may be lost for good, with the few honest peers that held it.
    Supported,
    /// It or a descendant has a certificate. Honest peers keep it until a later block is final.
    Certified,
    /// It is final, and honest peers keep it for good.
    Final,
}

/// A block that we lack.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Wanted {
    /// When it was first due to be fetched.
    pub(super) since: Option<Time>,
    pub(super) header: Option<Header>,
}

/// Each block is under one [`Reason`].
#[derive(Debug, Default)]
pub(super) struct Wants([BTreeMap<BlockId, Wanted>; 3]);

impl Wants {
    pub(super) fn len(&self) -> usize {
        self.0.iter().map(BTreeMap::len).sum()
    }

    pub(super) fn get(&self, block: BlockId) -> Option<&Wanted> {
        self.0.iter().find_map(|blocks| blocks.get(&block))
    }

    pub(super) fn has_any_in(&self, slot: Slot) -> bool {
        let ids = BlockId { slot, hash: Hash::ZERO }..first_after(slot);
        self.0.iter().any(|blocks| blocks.range(ids.clone()).next().is_some())
    }

    pub(super) fn get_mut(&mut self, block: BlockId) -> Option<&mut Wanted> {
        self.0.iter_mut().find_map(|blocks| blocks.get_mut(&block))
    }

    pub(super) fn of(&self, reason: Reason) -> &BTreeMap<BlockId, Wanted> {
        &self.0[reason as usize]
    }

    pub(super) fn of_mut(&mut self, reason: Reason) -> &mut BTreeMap<BlockId, Wanted> {
        &mut self.0[reason as usize]
    }

    pub(super) fn add(&mut self, block: BlockId, reason: Reason) {
        if !self.0[reason as usize..].iter().any(|blocks| blocks.contains_key(&block)) {
            let wanted = self.remove(block).unwrap_or_default();
            self.of_mut(reason).insert(block, wanted);
        }
    }

    pub(super) fn remove(&mut self, block: BlockId) -> Option<Wanted> {
        self.0.iter_mut().find_map(|blocks| blocks.remove(&block))
    }

    pub(super) fn forget_up_to(&mut self, slot: Slot) {
        self.0.iter_mut().for_each(|blocks| *blocks = blocks.split_off(&first_after(slot)));
    }
}

/// The least id of a block after `slot`.
pub(super) fn first_after(slot: Slot) -> BlockId {
    BlockId { slot: slot + 1, hash: Hash::ZERO }
}
