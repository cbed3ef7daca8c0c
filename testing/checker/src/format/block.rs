//! Headers and Merkle trees.

use rayon::prelude::*;
use serde::Deserialize;

use super::{Hash, Hex, Transfer, hash, message};

const ZERO: Hash = [0; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub(crate) struct BlockId {
    pub slot: u64,
    pub hash: Hex<32>,
}

impl BlockId {
    pub(super) fn bytes(&self) -> Vec<u8> {
        [&self.slot.to_le_bytes()[..], &self.hash.0].concat()
    }
}

impl std::fmt::Display for BlockId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "block {:?} of slot {}", self.hash, self.slot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Header {
    pub slot: u64,
    pub height: u64,
    pub parent: BlockId,
    pub slices: u16,
    pub transfers: u32,
    pub root: Hex<32>,
    pub register: Hex<32>,
    pub time: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Time {
    pub unix_ms: u64,
    pub leader_ms: u64,
    pub leap_ms: u64,
    pub leap_support: u8,
}

impl Header {
    pub(crate) const GENESIS: Header = Header {
        slot: 0,
        height: 0,
        parent: BlockId { slot: 0, hash: Hex(ZERO) },
        slices: 0,
        transfers: 0,
        root: Hex(ZERO),
        register: Hex(ZERO),
        time: Time { unix_ms: 0, leader_ms: 0, leap_ms: 0, leap_support: 0 },
    };

    pub(super) fn bytes(&self) -> Vec<u8> {
        [
            &self.slot.to_le_bytes()[..],
            &self.height.to_le_bytes(),
            &self.parent.bytes(),
            &self.slices.to_le_bytes(),
            &self.transfers.to_le_bytes(),
            &self.root.0,
            &self.register.0,
            &self.time.unix_ms.to_le_bytes(),
            &self.time.leader_ms.to_le_bytes(),
            &self.time.leap_ms.to_le_bytes(),
            &[self.time.leap_support],
        ]
        .concat()
    }

    pub(crate) fn id(&self, chain: &Hash) -> BlockId {
        let kind = if self.is_suffix() { "suffix" } else { "block" };
        BlockId { slot: self.slot, hash: Hex(hash(&[&message(kind, chain, &self.bytes())])) }
    }

    pub(super) fn is_suffix(&self) -> bool {
        self.transfers == 0 && self.root.0 != ZERO
    }

    /// The hash of the change, if this is a reconfiguration block.
    pub(crate) fn announces(&self) -> Option<Hash> {
        (self.transfers == 0 && self.root.0 == ZERO && self.register.0 != ZERO).then_some(self.register.0)
    }

    /// Whether this block's parent link passes over `slot`, which skips it for good.
    pub(crate) fn passes_over(&self, slot: u64) -> bool {
        self.parent.slot < slot && slot < self.slot
    }

    pub(crate) fn includes(&self, leaf: Hash, index: u32, path: &[Hash]) -> bool {
        climb(leaf, index, self.transfers, path) == Some(self.root.0)
    }
}

/// The root that `path` leads to from place `index` among so many `leaves`, if both fit such a tree.
pub(super) fn climb(leaf: Hash, index: u32, leaves: u32, path: &[Hash]) -> Option<Hash> {
    let depth = u64::from(leaves).next_power_of_two().trailing_zeros();
    let step = |below: Hash, (level, sibling): (usize, &Hash)| match index >> level & 1 {
        0 => node(&below, sibling),
        _ => node(sibling, &below),
    };
    (index < leaves && path.len() == depth as usize).then(|| path.iter().enumerate().fold(leaf, step))
}

fn node(left: &Hash, right: &Hash) -> Hash {
    hash(&[&[1], left, right])
}

pub(crate) fn merkle_root(transfers: &[Transfer]) -> Hash {
    root(transfers.par_iter().with_min_len(256).map(Transfer::leaf).collect())
}

pub(crate) fn register_root(transfers: &[Transfer], chain: &Hash) -> Hash {
    let mut ids: Vec<Hash> = transfers.par_iter().with_min_len(256).map(|it| it.id(chain)).collect();
    ids.par_sort_unstable();
    let page = |start: usize| Vec::from_iter(ids[start..].iter().take(17).map(|id| &id[..16])).concat();
    root((0..ids.len()).step_by(16).map(|start| hash(&[&[0], &page(start)])).collect())
}

pub(super) fn root(mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        let pairs = level.par_chunks(2).with_min_len(256);
        level = pairs.map(|pair| node(&pair[0], pair.get(1).unwrap_or(&ZERO))).collect();
    }
    level.first().copied().unwrap_or(ZERO)
}
