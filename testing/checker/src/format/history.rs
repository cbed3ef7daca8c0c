//! The root of history in a change, and a block's path to it.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::block::{climb, root};
use super::{BlockId, Epochs, Hash, Header, Hex, hash};

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct HistoryRoot {
    pub blocks: u64,
    pub root: Hex<32>,
}

#[derive(Deserialize)]
pub(crate) struct HistoryPath {
    pub(super) block: BlockId,
    epoch: usize,
    path: Vec<Hex<32>>,
}

fn leaf(block: BlockId) -> Hash {
    hash(&[&[0], &block.hash.0])
}

impl HistoryRoot {
    /// Whether it is the root over just these `headers`, which begin at height 1.
    pub(crate) fn is_over(&self, headers: &[Header], chain: &Hash) -> bool {
        self.blocks == headers.len() as u64
            && self.root.0 == root(headers.iter().map(|header| leaf(header.id(chain))).collect())
    }
}

impl HistoryPath {
    /// Checks that its block is the one at `height`.
    pub(super) fn verify(&self, height: u64, epochs: &Epochs) -> Result<()> {
        ensure!(self.epoch < epochs.known.len(), "UnknownEpoch");
        let leads_to = |it: &&HistoryRoot| {
            let place =
                height.checked_sub(1).and_then(|index| index.try_into().ok()).zip(it.blocks.try_into().ok());
            let path = Vec::from_iter(self.path.iter().map(|sibling| sibling.0));
            place.and_then(|(index, blocks)| climb(leaf(self.block), index, blocks, &path)) == Some(it.root.0)
        };
        epochs.roots.get(&self.epoch).filter(leads_to).map(drop).context("NotInHistory")
    }
}
