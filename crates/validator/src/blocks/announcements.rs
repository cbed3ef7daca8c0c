//! Which kind of block may follow which, as an epoch nears its end. It all follows from a block's ancestors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{
    Announcement, BlockId, BlockKind, Chain, EpochChange, Hash, Header, Height, Slot, epoch_of,
};

/// What a child of some block can be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Successor {
    /// An ordinary block, or a reconfiguration block.
    Any,
    Ordinary,
    /// A suffix block, under the change with this hash.
    Suffix(Hash),
    /// Nothing: the slot is of a later epoch, and the block did not end the one before.
    None,
}

/// The epoch changes that blocks above the ledger's tip announce. Those that are final are the [`Chain`]'s.
#[derive(Debug, Default)]
pub(crate) struct Announcements {
    /// Those whose approvals are good, by hash. They are in the log.
    changes: BTreeMap<Hash, Arc<EpochChange>>,
    /// The executed blocks that are or descend from a reconfiguration block, each with its change and its boundary's height.
    announced: BTreeMap<BlockId, (Hash, Height)>,
    /// The blocks whose change we lack.
    awaited: BTreeMap<BlockId, Header>,
    /// The executed reconfiguration blocks whose root of history is not ours, or that came while we had none.
    pub(super) unchecked_roots: BTreeSet<BlockId>,
    /// The slot of the last executed block that is at its epoch's boundary height.
    boundary: Option<Slot>,
    /// The same under a change that is not final yet, until the ledger passes that slot.
    unproven_boundary: Option<Slot>,
}

impl Announcements {
    pub(crate) fn footprint(&self) -> usize {
        self.changes.len() + self.announced.len() + self.awaited.len()
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = &Header> {
        self.awaited.values()
    }

    pub(super) fn has_unchecked_root(&self, block: BlockId) -> bool {
        self.unchecked_roots.contains(&block)
    }

    pub(crate) fn boundary(&self) -> Option<Slot> {
        self.boundary.max(self.unproven_boundary)
    }

    pub(crate) fn change<'a>(&'a self, chain: &'a Chain, hash: Hash) -> Option<&'a EpochChange> {
        let is_final = || Some(&chain.epochs().find(|it| it.hash == hash)?.proof.as_ref()?.change);
        self.changes.get(&hash).map(Arc::as_ref).or_else(is_final)
    }

    /// What a block in `slot` can be, on the executed `parent` with this header.
    pub(crate) fn successor(
        &self,
        chain: &Chain,
        (parent, header): (BlockId, &Header),
        slot: Slot,
    ) -> Successor {
        let next = chain.epoch_after(parent.slot);
        if epoch_of(slot) != epoch_of(parent.slot) {
            let follows = epoch_of(slot) == epoch_of(parent.slot) + 1 && chain.is_boundary(header);
            return if follows { Successor::Ordinary } else { Successor::None };
        }
        let announced = self.announced.get(&parent).copied();
        match announced.or(next.map(|it| (it.hash, it.first_height - 1))) {
            Some((change, boundary)) if header.height >= boundary => Successor::Suffix(change),
            _ if announced.is_some() => Successor::Ordinary,
            _ => Successor::Any,
        }
    }

    /// Whether `header` is of a kind that may follow `parent`, or `None` if that takes a change that we lack.
    pub(super) fn allows(&self, chain: &Chain, parent: &Header, header: &Header) -> Option<bool> {
        Some(match (header.kind(), self.successor(chain, (header.parent, parent), header.slot)) {
            (BlockKind::Ordinary, Successor::Any | Successor::Ordinary) => true,
            (BlockKind::Suffix, Successor::Suffix(change)) => {
                *header == parent.suffix(&chain.id(), header.slot, header.slices, change)
            }
            (BlockKind::Reconfiguration(hash), Successor::Any) => {
                // One who is catching up may know of the final one before it comes to it.
                match chain.epoch_after(header.slot).and_then(|it| Some((it.hash, &it.proof.as_ref()?.block)))
                {
                    Some((_, Announcement::Reconfiguration(proof))) => proof.header == *header,
                    Some((_, Announcement::Succession(_))) => false,
                    Some((known, Announcement::Suffix { .. })) if known != hash => false,
                    _ => self.change(chain, hash)?.fits(chain, header.slot, header.height).is_ok(),
                }
            }
            _ => false,
        })
    }

    pub(super) fn on_executed(&mut self, chain: &Chain, block: BlockId, header: &Header) {
        let announced = match header.kind() {
            BlockKind::Reconfiguration(hash) => Some((hash, chain.boundary_height_after(header.height))),
            _ => self
                .announced
                .get(&header.parent)
                .copied()
                .filter(|_| epoch_of(header.parent.slot) == epoch_of(block.slot)),
        };
        self.announced.extend(announced.map(|it| (block, it)));
        if chain.is_boundary(header) {
            self.boundary = Some(block.slot);
        } else if announced.is_some_and(|(_, height)| height == header.height)
            && header.kind() == BlockKind::Ordinary
        {
            self.unproven_boundary = Some(block.slot);
        }
    }

    /// Says whether the change that `header` names is here, and has it fetched if not.
    pub(super) fn require(&mut self, chain: &Chain, header: &Header) -> bool {
        let is_here = self.change(chain, header.register).is_some();
        if !is_here {
            self.awaited.insert(header.id(&chain.id()), *header);
        }
        is_here
    }

    /// Says whether it is new.
    pub(super) fn add(&mut self, hash: Hash, change: Arc<EpochChange>) -> bool {
        self.changes.insert(hash, change).is_none()
    }

    /// The blocks whose change has come.
    pub(super) fn take_ready(&mut self, chain: &Chain) -> Vec<BlockId> {
        let ready = self.awaited.iter().filter(|(_, it)| self.change(chain, it.register).is_some());
        let ready = Vec::from_iter(ready.map(|(&block, _)| block));
        self.awaited.retain(|block, _| !ready.contains(block));
        ready
    }

    /// Forgets all up to the new `tip`, and the blocks that are not `wanted` any more.
    pub(super) fn forget(&mut self, chain: &Chain, tip: &Header, wanted: impl Fn(BlockId) -> bool) {
        self.changes.retain(|_, change| change.may_yet_be_final(chain, tip));
        self.announced.retain(|block, _| block.slot > tip.slot);
        self.unchecked_roots.retain(|block| block.slot > tip.slot);
        self.unproven_boundary.take_if(|slot| *slot <= tip.slot);
        self.awaited.retain(|&block, _| block.slot > tip.slot && wanted(block));
    }
}
