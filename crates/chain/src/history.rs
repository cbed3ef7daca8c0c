//! The tree over the hashes of all blocks, whose root a change of committee commits to. A path to that root proves an old
//! block without the keys of its time. The tree is that of [`merkle`], and the block at height `h` is leaf `h - 1`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Chain, EpochNumber, Hash, Height, ProofError, merkle};

/// Commits to the blocks from height 1 up to `blocks`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HistoryRoot {
    /// The height of the last block under the root.
    pub blocks: u64,
    /// The Merkle root.
    pub root: Hash,
}

/// The leaf of the block with this `hash`.
pub fn history_leaf(hash: &Hash) -> Hash {
    merkle::leaf(&hash.0)
}

/// A full subtree: that of the `index`th run of two to the power of `level` blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Subtree {
    /// How far its root is above the leaves.
    pub level: u32,
    /// Its place among the nodes of that level.
    pub index: u64,
}

impl Subtree {
    /// The largest ones that make up a tree of so many `blocks`, from the last to the first.
    pub fn peaks(blocks: Height) -> impl Iterator<Item = Self> {
        let levels = (0..Height::BITS).filter(move |level| blocks >> level & 1 == 1);
        levels.map(move |level| Self { level, index: (blocks >> level) - 1 })
    }

    /// The height of its last block.
    pub fn last_height(self) -> Height {
        (self.index + 1) << self.level
    }

    /// Its halves, unless it is a leaf.
    pub fn children(self) -> Option<[Self; 2]> {
        let level = self.level.checked_sub(1)?;
        Some([0, 1].map(|side| Self { level, index: 2 * self.index + side }))
    }

    /// Those whose roots are the path of the block at `height`, in a tree of so many `blocks`. That may not fill them.
    fn siblings(height: Height, blocks: Height) -> impl Iterator<Item = Self> {
        (0..merkle::depth(blocks as usize) as u32)
            .map(move |level| Self { level, index: (height - 1) >> level ^ 1 })
    }

    /// Its node in a tree of so many `blocks`, given the roots of the subtrees that are `full` there.
    fn root_among(self, blocks: Height, full: &impl Fn(Self) -> Option<Hash>) -> Option<Hash> {
        if self.last_height() <= blocks {
            full(self)
        } else if self.index << self.level >= blocks {
            Some(Hash::ZERO)
        } else {
            let [left, right] = self.children()?.map(|it| it.root_among(blocks, full));
            Some(merkle::node(&left?, &right?))
        }
    }
}

/// All that it takes to extend the tree and find its root: the roots of its full subtrees.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryPeaks {
    /// By height above the leaves. There is one for each bit that is set in the number of blocks.
    peaks: Vec<Option<Hash>>,
}

impl HistoryPeaks {
    /// Those of a tree of so many `blocks`, if `root_of` has them all.
    pub fn of(blocks: Height, root_of: impl Fn(Subtree) -> Option<Hash>) -> Option<Self> {
        let mut peaks = vec![None; (Height::BITS - blocks.leading_zeros()) as usize];
        for peak in Subtree::peaks(blocks) {
            peaks[peak.level as usize] = Some(root_of(peak)?);
        }
        Some(Self { peaks })
    }

    /// Each peak, with its root.
    pub fn subtrees(&self) -> impl Iterator<Item = (Subtree, Hash)> {
        Subtree::peaks(self.blocks()).zip(self.peaks.iter().flatten().copied())
    }

    /// The height of the last block.
    pub fn blocks(&self) -> Height {
        self.peaks.iter().rev().fold(0, |count, peak| count << 1 | Height::from(peak.is_some()))
    }

    /// Appends the next block, by its hash.
    pub fn push(&mut self, hash: &Hash) {
        let mut carried = history_leaf(hash);
        for peak in &mut self.peaks {
            match peak.take() {
                Some(left) => carried = merkle::node(&left, &carried),
                None => return *peak = Some(carried),
            }
        }
        self.peaks.push(Some(carried));
    }

    /// The root over all blocks so far.
    pub fn root(&self) -> HistoryRoot {
        let blocks = self.blocks();
        let depth = merkle::depth(blocks as usize);
        let edge = self.peaks.iter().take(depth).fold(None, |edge, peak| match (*peak, edge) {
            (Some(left), right) => Some(merkle::node(&left, &right.unwrap_or(Hash::ZERO))),
            (None, left) => left.map(|left| merkle::node(&left, &Hash::ZERO)),
        });
        let full = self.peaks.get(depth).copied().flatten();
        HistoryRoot { blocks, root: edge.or(full).unwrap_or(Hash::ZERO) }
    }
}

/// Proves a block final by its place under the root of history in a later change.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HistoryPath {
    /// The block.
    pub block: BlockId,
    /// The epoch that the change began.
    pub epoch: u32,
    /// The Merkle path from the block's leaf to the root.
    pub path: Vec<Hash>,
}

impl HistoryPath {
    /// The path of `block` to the [first root](Chain::history_root_over) over `height`, if `root_of` has the subtrees that it
    /// takes, and they show that block at that height.
    pub fn of(
        chain: &Chain,
        height: Height,
        block: BlockId,
        root_of: impl Fn(Subtree) -> Option<Hash>,
    ) -> Option<Self> {
        let (epoch, HistoryRoot { blocks, .. }) =
            chain.history_root_over(height).filter(|it| height > 0 && it.1.blocks < 1 << 62)?;
        let path = Subtree::siblings(height, blocks)
            .map(|it| it.root_among(blocks, &root_of))
            .collect::<Option<_>>()?;
        Some(Self { block, epoch, path }).filter(|it| it.verify(chain, height).is_ok())
    }

    /// The full subtrees on the verified path of the block at `height`, with their roots.
    pub fn subtrees(&self, chain: &Chain, height: Height) -> impl Iterator<Item = (Subtree, Hash)> {
        let blocks = chain.history_root(self.epoch).map_or(0, |it| it.blocks);
        Subtree::siblings(height, blocks)
            .zip(self.path.iter().copied())
            .filter(move |it| it.0.last_height() <= blocks)
    }

    /// Checks that the block is the one at `height`.
    pub fn verify(&self, chain: &Chain, height: Height) -> Result<(), ProofError> {
        chain.check_no_rival()?;
        chain.epoch(self.epoch.into()).ok_or(ProofError::UnknownEpoch)?;
        let leads_to = |it: HistoryRoot| {
            let (index, width) = (height.checked_sub(1)?.try_into().ok()?, it.blocks.try_into().ok()?);
            // No level can be so wide that its width has no next power of two.
            let is_possible = it.blocks <= chain.epoch(self.epoch.into())?.first_height.min(1 << 62);
            let leaf = is_possible.then(|| history_leaf(&self.block.hash))?;
            (merkle::climb(leaf, index, width, &self.path)? == it.root).then_some(())
        };
        chain.history_root(self.epoch).and_then(leads_to).ok_or(ProofError::NotInHistory)
    }
}

impl Chain {
    /// The root of history in the change that began `epoch`, if that is known and has one.
    pub fn history_root(&self, epoch: EpochNumber) -> Option<HistoryRoot> {
        self.epoch(epoch.into())?.proof.as_ref()?.change.history
    }

    /// The first known epoch whose change has the block at `height` under its root, and that root. A path to it holds for good,
    /// and for every reader that knows that epoch.
    pub fn history_root_over(&self, height: Height) -> Option<(EpochNumber, HistoryRoot)> {
        let later = self.epoch_at_height(height).number + 1..=self.latest_epoch().number;
        later.filter_map(|epoch| Some((epoch, self.history_root(epoch)?))).find(|(_, it)| it.blocks >= height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peaks_give_the_root_of_the_whole_tree_at_every_size() {
        let (mut peaks, mut tree) = (HistoryPeaks::default(), merkle::Tree::default());
        for blocks in 0..300 {
            assert_eq!(peaks.root(), HistoryRoot { blocks, root: tree.root() });
            let hash = Hash::of(&[&blocks.to_le_bytes()]);
            peaks.push(&hash);
            tree.extend(&[history_leaf(&hash)]);
        }
    }
}
