//! Blocks: a header that votes are cast on, and the transfers under it.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::Tree;
use crate::timeline::first_of_epoch;
use crate::{Batch, BlockTime, Domain, Hash, Height, Register, Slot, Transfer, TransferId};

/// The most transfers that a block may hold, unless its chain says otherwise: 3.84 MB. See [`crate::Chain::block_limit`].
pub const DEFAULT_BLOCK_LIMIT: usize = 24_000;

/// The lowest limit that a chain may choose.
pub const MIN_BLOCK_LIMIT: usize = 250;

/// The highest limit that a chain may choose: 16 MB. Every format must take a block of this size, whatever the chain's limit.
pub const MAX_BLOCK_LIMIT: usize = 100_000;

/// Names a block. Ids order by slot.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockId {
    /// The block's slot.
    pub slot: Slot,
    /// The hash of its header.
    pub hash: Hash,
}

/// Everything that a block's hash binds.
///
/// The white paper hashes the slices' roots (Definition 4). We hash the transfers, so a block does not depend on
/// how it was coded: a receipt needs one short path, and a stored block can be served without its pieces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Header {
    /// The block's slot.
    pub slot: Slot,
    /// One more than its parent's height.
    pub height: Height,
    /// The block that it builds on.
    pub parent: BlockId,
    /// How many slices carried it.
    pub slices: u16,
    /// How many transfers it holds.
    pub transfers: u32,
    /// The Merkle root of those transfers.
    pub root: Hash,
    /// The root of their [`Register`].
    pub register: Hash,
    /// When it was made.
    pub time: BlockTime,
}

/// What a block is for. Its header alone says so, for a witness has nothing else.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockKind {
    /// It holds transfers, or none. A boundary block is of this kind too.
    Ordinary,
    /// It announces the epoch change with this hash, which is its `register`, and holds no transfers.
    Reconfiguration(Hash),
    /// It follows a boundary block in that block's epoch, only to make it final, and is no part of the chain. Its `root` is that
    /// block's hash, its `register` is the epoch change's, and it has that block's height and time.
    Suffix,
}

impl Header {
    /// The header at slot 0. Its hash differs between chains, as every hash binds the chain's id.
    pub const GENESIS: Self = Self {
        slot: 0,
        height: 0,
        parent: BlockId { slot: 0, hash: Hash::ZERO },
        slices: 0,
        transfers: 0,
        root: Hash::ZERO,
        register: Hash::ZERO,
        time: BlockTime::ZERO,
    };

    /// The block's slot and hash on the chain `chain_id`.
    pub fn id(&self, chain_id: &Hash) -> BlockId {
        // So a program that knows no suffix blocks cannot take one for a block.
        let domain = if self.kind() == BlockKind::Suffix { Domain::Suffix } else { Domain::Block };
        BlockId { slot: self.slot, hash: domain.hash(chain_id, self) }
    }

    /// What the block is for.
    pub fn kind(&self) -> BlockKind {
        match self.transfers {
            0 if self.root != Hash::ZERO => BlockKind::Suffix,
            0 if self.register != Hash::ZERO => BlockKind::Reconfiguration(self.register),
            _ => BlockKind::Ordinary,
        }
    }

    /// The header of the suffix block in `slot` whose parent is this one: a boundary block, or another suffix block. The epoch
    /// ends by the `change` with that hash.
    pub fn suffix(&self, chain_id: &Hash, slot: Slot, slices: u16, change: Hash) -> Self {
        let parent = self.id(chain_id);
        let root = if self.kind() == BlockKind::Suffix { self.root } else { parent.hash };
        Self { slot, parent, slices, transfers: 0, root, register: change, ..*self }
    }

    /// The slots that had a leader, and that this block passes over. Those beyond an earlier epoch's end had none.
    pub fn skipped_slots(&self) -> Range<Slot> {
        self.parent.slot.saturating_add(1).max(first_of_epoch(self.slot)).min(self.slot)..self.slot
    }

    /// Whether it names `parent`, and has a later slot and the next height. With the name alone, the keys of an early
    /// epoch could certify a child of any later block.
    pub fn is_child_of(&self, parent: &Self, chain_id: &Hash) -> bool {
        self.slot > parent.slot
            && self.height.checked_sub(1) == Some(parent.height)
            && self.parent == parent.id(chain_id)
    }
}

/// A block's transfers, with their ids and their tree.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Body {
    transfers: Vec<Transfer>,
    ids: Vec<TransferId>,
    tree: Tree,
}

impl Body {
    /// An empty body with room for this many transfers.
    pub fn with_capacity(transfers: usize) -> Self {
        Self {
            transfers: Vec::with_capacity(transfers),
            ids: Vec::with_capacity(transfers),
            ..Self::default()
        }
    }

    /// Appends `batch`.
    pub fn extend(&mut self, batch: &Batch) {
        self.transfers.extend_from_slice(batch.transfers());
        self.ids.extend_from_slice(batch.ids());
        self.tree.extend(batch.leaves());
    }

    /// The transfers, in order.
    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    /// Their ids.
    pub fn ids(&self) -> &[TransferId] {
        &self.ids
    }

    /// Their tree.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }
}

impl From<&Batch> for Body {
    fn from(batch: &Batch) -> Self {
        let mut body = Self::default();
        body.extend(batch);
        body
    }
}

/// A header together with the transfers that it commits to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    id: BlockId,
    header: Header,
    body: Body,
    register: Arc<Register>,
}

impl Block {
    /// Makes the header for `body`, on a chain whose time stands still.
    pub fn seal(chain_id: &Hash, slot: Slot, parent: &Header, slices: u16, body: Body) -> Self {
        Self::seal_at(chain_id, slot, parent, parent.time, slices, body)
    }

    /// Makes the header for `body`.
    pub fn seal_at(
        chain_id: &Hash,
        slot: Slot,
        parent: &Header,
        time: BlockTime,
        slices: u16,
        body: Body,
    ) -> Self {
        let register = Arc::new(Register::new(&body.ids));
        let header = Header {
            slot,
            height: parent.height + 1,
            parent: parent.id(chain_id),
            slices,
            transfers: body.transfers.len() as u32,
            root: body.tree.root(),
            register: register.root(),
            time,
        };
        Self { id: header.id(chain_id), header, body, register }
    }

    /// Joins a header to a body, if it is that header's body. That of a reconfiguration or a suffix block is empty.
    pub fn join(chain_id: &Hash, header: Header, body: Body) -> Option<Self> {
        let register = Arc::new(Register::new(&body.ids));
        let fits = header.transfers as usize == body.transfers.len()
            && (header.kind() != BlockKind::Ordinary
                || (header.root == body.tree.root() && header.register == register.root()));
        fits.then(|| Self { id: header.id(chain_id), header, body, register })
    }

    /// The block's slot and hash.
    pub fn id(&self) -> BlockId {
        self.id
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The transfers.
    pub fn body(&self) -> &Body {
        &self.body
    }

    /// Their register, which is an eighth of their size and can outlive them.
    pub fn register(&self) -> &Arc<Register> {
        &self.register
    }
}
