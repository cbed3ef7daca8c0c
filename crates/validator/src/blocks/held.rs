//! The blocks above the ledger's tip: those that we hold, those that we want, and those proven final.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{Block, BlockId, Finality, FinalityProof, Hash, Header, Slot, takes_transfers};

use crate::Time;
use crate::policy::blocks::MAX_PROVEN;

/// How far a held block has been checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// This many runs of its signatures are still being checked.
    Checking(usize),
    /// Its signatures are good, and it waits for its parent to be executed.
    Signed,
    /// The ledger has its state.
    Executed,
    /// It was proven final before we held it, so only its hashes needed checking.
    Final,
    Invalid,
}

/// A block that votes have named and that we lack.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Wanted {
    pub(crate) since: Time,
    pub(crate) header: Option<Header>,
}

#[derive(Debug)]
pub(crate) struct Held {
    /// Nothing at or below this slot is of interest.
    floor: Slot,
    held: BTreeMap<BlockId, (Arc<Block>, Standing)>,
    wanted: BTreeMap<BlockId, Wanted>,
    /// Each with its own certificates, or else with the next one as its child.
    proven: BTreeMap<BlockId, Option<Finality>>,
}

impl Held {
    pub(super) fn new(tip: Slot) -> Self {
        Self { floor: tip, held: BTreeMap::new(), wanted: BTreeMap::new(), proven: BTreeMap::new() }
    }

    pub(crate) fn footprint(&self) -> usize {
        self.held.len() + self.wanted.len() + self.proven.len()
    }

    pub(crate) fn get(&self, block: BlockId) -> Option<(&Arc<Block>, Standing)> {
        self.held.get(&block).map(|(block, standing)| (block, *standing))
    }

    pub(crate) fn block(&self, block: BlockId) -> Option<&Arc<Block>> {
        self.get(block).map(|(block, _)| block)
    }

    pub(crate) fn unless_invalid(&self, block: BlockId) -> Option<&Arc<Block>> {
        self.get(block).filter(|&(_, standing)| standing != Standing::Invalid).map(|(block, _)| block)
    }

    pub(crate) fn header(&self, block: BlockId) -> Option<Header> {
        self.get(block).map(|(block, _)| *block.header()).or_else(|| self.wanted.get(&block)?.header)
    }

    /// The held blocks that stand so, by slot.
    pub(crate) fn with(&self, standing: Standing) -> impl Iterator<Item = &Arc<Block>> {
        self.held.values().filter(move |(_, held)| *held == standing).map(|(block, _)| block)
    }

    /// The blocks of `slot` that we hold.
    pub(crate) fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &Arc<Block>> {
        let from = self.held.range(BlockId { slot, hash: Hash::ZERO }..);
        from.take_while(move |(block, _)| block.slot == slot).map(|(_, (block, _))| block)
    }

    pub(crate) fn has_certificates(&self, block: BlockId) -> bool {
        self.proven.get(&block).is_some_and(Option::is_some)
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = (BlockId, Wanted)> {
        self.wanted.iter().map(|(block, wanted)| (*block, *wanted))
    }

    pub(crate) fn is_proven(&self, block: BlockId) -> bool {
        self.proven.contains_key(&block)
    }

    /// Whether a block that is not known to be final may be fetched and executed yet.
    pub(crate) fn has_room_for(&self, header: &Header) -> bool {
        header.transfers == 0 || takes_transfers(self.floor, header.slot)
    }

    pub(super) fn hold(&mut self, block: Arc<Block>, standing: Standing) {
        let id = block.id();
        if id.slot > self.floor {
            self.held.insert(id, (block, standing));
            self.wanted.remove(&id);
            self.prove_ancestors(id);
        }
    }

    /// Keeps `block` in place of the copy that we hold, for one is enough.
    pub(super) fn swap(&mut self, block: &Arc<Block>) {
        self.held.entry(block.id()).and_modify(|(held, _)| *held = block.clone());
    }

    pub(super) fn set_standing(&mut self, block: BlockId, standing: Standing) {
        self.held.entry(block).and_modify(|(_, held)| *held = standing);
    }

    /// Wants the proven blocks, those `named`, and the ancestors of both, as far as we lack them. Forgets any others.
    pub(super) fn want_only(&mut self, now: Time, named: impl Iterator<Item = BlockId>) {
        let mut needed = BTreeSet::new();
        for block in self.proven.keys().copied().chain(named) {
            let mut next = Some(block).filter(|block| block.slot > self.floor);
            while let Some(block) = next.filter(|&block| needed.insert(block)) {
                next = self.parent(block);
            }
        }
        needed.retain(|block| !self.held.contains_key(block));
        self.wanted.retain(|block, _| needed.contains(block));
        for block in needed {
            self.wanted.entry(block).or_insert(Wanted { since: now, header: None });
        }
    }

    pub(super) fn on_header(&mut self, block: BlockId, header: Header) {
        if let Some(wanted) = self.wanted.get_mut(&block) {
            wanted.header = Some(header);
            self.prove_ancestors(block);
        }
    }

    /// Takes verified certificates. A one-round certificate is never replaced.
    pub(super) fn prove(&mut self, block: BlockId, finality: Finality) {
        let no_room =
            self.proven.len() >= MAX_PROVEN && self.proven.keys().nth(MAX_PROVEN / 2) < Some(&block);
        if block.slot <= self.floor || no_room {
            return;
        }
        let kept = self.proven.entry(block).or_default();
        if !matches!(kept, Some(Finality::OneRound(_))) {
            *kept = Some(finality);
        }
        self.prove_ancestors(block);
    }

    /// Definition 14: the ancestors of a final block are final.
    fn prove_ancestors(&mut self, mut block: BlockId) {
        while let Some(parent) = self.parent(block).filter(|_| self.is_proven(block)) {
            self.proven.entry(parent).or_default();
            block = parent;
        }
    }

    /// The parent of `block`, if we know it and it is still of interest.
    fn parent(&self, block: BlockId) -> Option<BlockId> {
        Some(self.header(block)?.parent).filter(|parent| self.floor < parent.slot && parent.slot < block.slot)
    }

    /// The final child of `tip` with its proof, if we hold it.
    pub(crate) fn next_final(&self, chain_id: &Hash, tip: &Header) -> Option<(Arc<Block>, FinalityProof)> {
        let (block, _) = self.get(*self.proven.first_key_value()?.0)?;
        if block.header().parent != tip.id(chain_id) {
            return None;
        }
        let mut descendants = Vec::new();
        for (&id, finality) in &self.proven {
            if id != block.id() {
                descendants.push(self.header(id)?);
            }
            if let Some(finality) = finality.clone() {
                return Some((
                    block.clone(),
                    FinalityProof { header: *block.header(), descendants, finality },
                ));
            }
        }
        None
    }

    /// Forgets all up to the new tip.
    pub(super) fn advance(&mut self, tip: Slot) {
        self.floor = tip;
        self.held.retain(|block, _| block.slot > tip);
        self.wanted.retain(|block, _| block.slot > tip);
        self.proven.retain(|block, _| block.slot > tip);
    }
}
