//! The tree of history on the disk: every full subtree's root, so that a path takes a few dozen reads at any age.
//!
//! The nodes lie in the order in which a growing chain completes them, at 82 bytes a block. Any of them may be missing or
//! damaged. One that is, is worked out from its children, and a missing leaf from the header of the block after it. So nothing
//! here fails a write or a start.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_chain::{
    BlockId, Chain, Hash, Header, Height, HistoryPath, HistoryPeaks, Subtree, history_leaf, merkle,
};

use crate::Archive;
use crate::error;
use crate::files::open_or_create;
use crate::folder::Folder;
use crate::seal::{CHECKSUM_BYTES, seal, unseal};

const NODE_BYTES: usize = size_of::<Node>() + CHECKSUM_BYTES;

/// So many leaves are filled in before the nodes above them.
const RUN: usize = 1024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Node {
    /// A leaf that is whole has its block's hash here.
    hash: Hash,
    /// Whether all beneath it has been here. Otherwise it rests on nodes that peers have given.
    is_whole: bool,
}

pub(crate) struct HistoryFile {
    file: File,
    salt: u64,
    chain_id: Hash,
    /// The block whose leaf a path has last lacked. The nodes above a damaged one still say that they are whole.
    missed: Mutex<Option<Height>>,
}

fn leaf_of(height: Height) -> Subtree {
    Subtree { level: 0, index: height - 1 }
}

fn offset(subtree: Subtree) -> u64 {
    let before = subtree.last_height() - 1;
    (2 * before - u64::from(before.count_ones()) + u64::from(subtree.level)) * NODE_BYTES as u64
}

impl HistoryFile {
    pub(crate) fn open(folder: &Folder) -> error::Result<Self> {
        let (file, label) = (open_or_create(&folder.dir.join("history"))?, folder.label);
        Ok(Self { file, salt: label.salt, chain_id: label.chain_id, missed: Mutex::default() })
    }

    fn read(&self, subtree: Subtree) -> Option<Node> {
        let mut bytes = [0; NODE_BYTES];
        self.file.read_exact_at(&mut bytes, offset(subtree)).ok()?;
        unseal(self.salt ^ offset(subtree), &bytes)
    }

    fn write(&self, subtree: Subtree, node: Node) {
        let _ =
            self.file.write_all_at(&seal(self.salt ^ offset(subtree), &node, NODE_BYTES), offset(subtree));
    }

    pub(crate) fn sync(&self) {
        let _ = self.file.sync_data();
    }

    fn block_hash(&self, height: Height) -> Option<Hash> {
        self.read(leaf_of(height)).filter(|it| it.is_whole).map(|it| it.hash)
    }

    /// The root of `subtree`, or else the highest block that it lacks.
    fn node(&self, subtree: Subtree, must_be_whole: bool) -> Result<Node, Height> {
        match (self.read(subtree).filter(|it| it.is_whole || !must_be_whole), subtree.children()) {
            (Some(leaf @ Node { is_whole: true, .. }), None) => {
                Ok(Node { hash: history_leaf(&leaf.hash), ..leaf })
            }
            (Some(node), _) => Ok(node),
            (None, None) => Err(subtree.last_height()),
            (None, Some([left, right])) => {
                let (right, left) = (self.node(right, must_be_whole)?, self.node(left, must_be_whole)?);
                let node = Node {
                    hash: merkle::node(&left.hash, &right.hash),
                    is_whole: left.is_whole && right.is_whole,
                };
                self.write(subtree, node);
                Ok(node)
            }
        }
    }

    /// Takes a final block.
    pub(crate) fn add(&self, height: Height, hash: Hash) {
        match self.block_hash(height) {
            Some(held) if held == hash => return,
            // All that rests on the other block lies after it.
            Some(_) => _ = self.file.set_len(offset(leaf_of(height))),
            None => {}
        }
        self.write(leaf_of(height), Node { hash, is_whole: true });
        let level = height.trailing_zeros();
        let _ = self.node(Subtree { level, index: (height >> level) - 1 }, false);
    }

    /// Takes nodes from elsewhere, which stand in for the blocks beneath them until those are here.
    pub(crate) fn graft(&self, nodes: impl Iterator<Item = (Subtree, Hash)>) {
        for (subtree, hash) in nodes.filter(|it| self.read(it.0).is_none()) {
            self.write(subtree, Node { hash, is_whole: false });
        }
    }

    /// The last block of a run below `tip` whose leaves are known to be missing.
    fn gap(&self, tip: Height) -> Option<Height> {
        let missed = self.missed.lock().filter(|&it| it < tip);
        let damaged = missed.filter(|&it| self.block_hash(it).is_none()).map(|it| self.end_of_run(it, tip));
        damaged.or_else(|| Subtree::peaks(tip).find_map(|peak| self.node(peak, true).err()))
    }

    /// A block whose leaf is missing while the next one's is here, between two such blocks.
    fn end_of_run(&self, mut missing: Height, mut held: Height) -> Height {
        while held - missing > 1 {
            let middle = missing.midpoint(held);
            *if self.block_hash(middle).is_some() { &mut held } else { &mut missing } = middle;
        }
        missing
    }
}

/// The tree of history. These calls may wait for the disk, and do not depend on which blocks are still held.
impl Archive {
    /// The hash of the final block at `height`, unless the tree lacks it.
    pub fn block_hash(&self, height: Height) -> Option<Hash> {
        (1..=self.height()).contains(&height).then(|| self.reader.history.block_hash(height))?
    }

    /// The peaks at the last final block, unless the tree lacks one.
    pub fn history_peaks(&self) -> Option<HistoryPeaks> {
        HistoryPeaks::of(self.height(), |peak| Some(self.reader.history.node(peak, false).ok()?.hash))
    }

    /// Proves the final `block` at `height` by the first root that covers it. There is none if the tree lacks a part of the path,
    /// or if that is not the chain's block.
    pub fn history_path(&self, chain: &Chain, height: Height, block: BlockId) -> Option<HistoryPath> {
        let history = &self.reader.history;
        HistoryPath::of(chain, height, block, |subtree| {
            Some(history.node(subtree, false).inspect_err(|&it| *history.missed.lock() = Some(it)).ok()?.hash)
        })
    }

    /// Keeps the nodes of a verified `path` of the block at `height`, which serve its neighbours too.
    pub fn keep_history_path(&self, chain: &Chain, height: Height, path: &HistoryPath) {
        self.reader.history.graft(path.subtrees(chain, height));
        self.reader.history.add(height, path.block.hash);
    }

    /// Fills the tree in from the top down, for about the time of `budget`. Each header is checked against the hash that its
    /// child has given, so the `other` headers, of blocks that the log has dropped, may be from anywhere.
    ///
    /// Says whether there is more to do at once: not if the tree is whole, or a header is not to be had.
    pub fn fill_history(&self, budget: Duration, mut other: impl FnMut(Height) -> Option<Header>) -> bool {
        let (history, tip, began) = (&self.reader.history, self.reader.tip(), Instant::now());
        if tip.height > 0 {
            history.add(tip.height, tip.id(&history.chain_id).hash);
        }
        while let Some(gap) = history.gap(tip.height) {
            for height in (1..=gap).rev().take(RUN).take_while(|&it| history.block_hash(it).is_none()) {
                let hash = history.block_hash(height + 1);
                let is_child = |it: &Header| Some(it.id(&history.chain_id).hash) == hash;
                let logged = self.reader.heights.row(height + 1).ok().flatten().map(|row| row.header);
                let Some(child) = logged.filter(is_child).or_else(|| other(height + 1).filter(is_child))
                else {
                    history.missed.lock().take();
                    return false;
                };
                history.write(leaf_of(height), Node { hash: child.parent.hash, is_whole: true });
            }
            if history.block_hash(gap).is_none() {
                return false;
            } else if began.elapsed() >= budget {
                return true;
            }
        }
        false
    }
}
