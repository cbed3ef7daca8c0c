//! The tree of history on the disk: every full subtree's root, so that a path takes a few dozen reads at any age.
//!
//! The nodes lie in the order in which a growing chain completes them, at 82 bytes a block. Any of them may be missing or
//! damaged. One that is, is worked out from its children, and a missing leaf from the header of the block after it. So nothing
//! here fails a write or a start.
//!
//! **Neighbouring leaves are always parent and child,** for a leaf is put above another only with the header that shows it. So the
//! leaves from the tip down to the first gap are the chain's. Those beneath a leap's gap may be retired keys' forgeries, and the
//! tree forgets all that it has when it finds that they are. Below a gap that cannot be closed, a [`Vouched`] block stands for the tip.

mod vouched;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use tidewater_chain::{
    BlockId, Chain, Hash, Header, Height, HistoryPath, HistoryPeaks, Subtree, epoch_of, history_leaf, merkle,
};

pub use self::vouched::Vouched;
use self::vouched::VouchedFile;
use crate::Archive;
use crate::error;
use crate::files::{open_or_create, write_over};
use crate::folder::Folder;
use crate::reads::Reads;
use crate::seal::{CHECKSUM_BYTES, seal, unseal};

const NODE_BYTES: usize = size_of::<Node>() + CHECKSUM_BYTES;

/// So many leaves are filled in before the nodes above them.
const RUN: usize = 1024;

/// How far the tree has been filled in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Filling {
    /// There is more to do at once.
    More,
    /// It has no gap.
    Done,
    /// The leaf at this height takes a header that is not to be had: its own, or its child's.
    Stuck(Height),
}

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
    vouched: VouchedFile,
    /// Shared while a node is worked out, so that none outlasts the leaves that it came from.
    forgetting: RwLock<()>,
    /// Not the folder's, for nothing is lost with a page of this file.
    reads: Reads,
}

fn leaf_of(height: Height) -> Subtree {
    Subtree { level: 0, index: height - 1 }
}

fn offset(subtree: Subtree) -> u64 {
    let before = subtree.last_height() - 1;
    (2 * before - u64::from(before.count_ones()) + u64::from(subtree.level)) * NODE_BYTES as u64
}

fn has_retirement(chain: &Chain) -> bool {
    chain.epochs().next().is_some_and(|first| chain.is_retired(first))
}

/// It goes by the slot, for retired keys can go on beyond their epoch's last height.
fn is_of_retired(chain: &Chain, header: &Header) -> bool {
    chain.epoch(epoch_of(header.slot)).is_some_and(|it| chain.is_retired(it))
}

impl HistoryFile {
    pub(crate) fn open(folder: &Folder) -> error::Result<Self> {
        let (file, label) = (open_or_create(&folder.dir.join("history"))?, folder.label);
        let (missed, forgetting, reads) = Default::default();
        let vouched = VouchedFile::open(folder);
        Ok(Self { file, vouched, salt: label.salt, chain_id: label.chain_id, missed, forgetting, reads })
    }

    fn read(&self, subtree: Subtree) -> Option<Node> {
        let mut bytes = [0; NODE_BYTES];
        self.file.read_exact_at(&mut bytes, offset(subtree)).ok()?;
        unseal(self.salt ^ offset(subtree), &bytes)
    }

    fn write(&self, subtree: Subtree, node: Node) {
        let bytes = seal(self.salt ^ offset(subtree), &node, NODE_BYTES);
        let _ = write_over(&self.file, offset(subtree), &bytes, &self.reads);
    }

    /// Nothing tells where the two chains fork, and the true one is filled in again from the tip.
    fn forget_all(&self, height: Height) {
        tracing::warn!(
            height,
            "this node had been misled: its earlier blocks do not lead to the chain's. Those that differ are set aside, and the true ones are fetched"
        );
        let _forgetting = self.forgetting.write();
        let _ = self.file.set_len(0).and_then(|()| self.file.sync_all());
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
                let _working = self.forgetting.read_recursive();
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

    /// Takes a final block. Says whether the tree has had to forget another chain for it.
    pub(crate) fn add_header(&self, header: &Header) -> bool {
        let below = header.height.checked_sub(1).filter(|&it| it > 0).and_then(|it| self.block_hash(it));
        let is_forged = below.is_some_and(|it| it != header.parent.hash);
        if is_forged {
            self.forget_all(header.height - 1);
        }
        self.put(header.height, header.id(&self.chain_id).hash);
        is_forged
    }

    /// The same from its hash alone, unless only its header could tie it to the leaf below.
    pub(crate) fn add(&self, height: Height, hash: Hash) {
        if !self.has_leaf_below(height) {
            self.put(height, hash);
        }
    }

    fn has_leaf_below(&self, height: Height) -> bool {
        height > 1 && self.block_hash(height - 1).is_some()
    }

    fn put(&self, height: Height, hash: Hash) {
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

    /// Takes true nodes from elsewhere, which stand in for the blocks beneath them until those are here.
    pub(crate) fn graft(&self, nodes: impl Iterator<Item = (Subtree, Hash)>) {
        let nodes = Vec::from_iter(nodes);
        let differs = |it: &&(Subtree, Hash)| self.node(it.0, false).is_ok_and(|own| own.hash != it.1);
        if let Some((subtree, _)) = nodes.iter().find(differs) {
            self.forget_all(subtree.last_height());
        }
        for (subtree, hash) in nodes.into_iter().filter(|it| self.read(it.0).is_none()) {
            self.write(subtree, Node { hash, is_whole: false });
        }
    }

    /// The last block up to `top` whose leaf has never been here.
    fn last_missing(&self, top: Height) -> Option<Height> {
        Subtree::peaks(top).find_map(|peak| self.node(peak, true).err())
    }

    /// The last block of a run below `tip` whose leaves are known to be missing.
    fn gap(&self, tip: Height) -> Option<Height> {
        let missed = self.missed.lock().filter(|&it| it < tip);
        let damaged = missed.filter(|&it| self.block_hash(it).is_none()).map(|it| self.end_of_run(it, tip));
        damaged.or_else(|| self.last_missing(tip))
    }

    /// A block whose leaf is missing while the next one's is here, between two such blocks.
    fn end_of_run(&self, mut missing: Height, top: Height) -> Height {
        // A near one, for a lost volume's gap may lie between.
        let mut above = (0..Height::BITS - 1).map(|level| missing + (1 << level)).take_while(|&it| it < top);
        let mut held = above.find(|&it| self.block_hash(it).is_some()).unwrap_or(top);
        while held - missing > 1 {
            let middle = missing.midpoint(held);
            *if self.block_hash(middle).is_some() { &mut held } else { &mut missing } = middle;
        }
        missing
    }
}

/// The tree of history. These calls may wait for the disk, and do not depend on which blocks are still held.
impl Archive {
    /// The hash of the final block at `height`, unless the tree lacks it. From before a leap it may not be [tied](Self::tied_hash).
    pub fn block_hash(&self, height: Height) -> Option<Hash> {
        (1..=self.height()).contains(&height).then(|| self.reader.history.block_hash(height))?
    }

    /// The same, unless retired keys may have forged it.
    pub fn tied_hash(&self, chain: &Chain, height: Height) -> Option<Hash> {
        let hash = self.block_hash(height)?;
        (!has_retirement(chain) || self.is_tied(chain, height)).then_some(hash)
    }

    fn is_tied(&self, chain: &Chain, height: Height) -> bool {
        height > self.last_untied(chain) || self.reader.history.is_vouched(height, self.leaps().base)
    }

    /// The highest block from before the last leap that no hashes tie to the present, or 0. A block that a committee has certified
    /// which is not retired needs none, and ties those beneath it.
    fn last_untied(&self, chain: &Chain) -> Height {
        let (leaps, history) = (self.leaps(), &self.reader.history);
        let mut gap = history.last_missing(leaps.base).unwrap_or(0);
        for last in leaps.left_behind.iter().rev().map(|blocks| blocks.end - 1) {
            let is_present = |header: Header| {
                !is_of_retired(chain, &header)
                    && history.block_hash(last) == Some(header.id(&history.chain_id).hash)
            };
            if last < gap && self.header(last).is_ok_and(|it| it.is_some_and(is_present)) {
                gap = history.last_missing(last).unwrap_or(0);
            }
        }
        gap
    }

    /// Whether the log ends in the epoch of a committee that has retired, whose keys may then have filled it.
    pub fn ends_before_a_retirement(&self, chain: &Chain) -> bool {
        let tip = self.reader.tip();
        tip.height > 0 && is_of_retired(chain, &tip)
    }

    /// Whether a `header` that was found on this disk is the chain's. It may have been written while retired keys misled this node,
    /// or be a copy. Of those from before a leap, that is not known until the tree has been filled in down to them.
    pub fn is_true(&self, chain: &Chain, header: &Header) -> Option<bool> {
        let (height, is_retired) = (header.height, is_of_retired(chain, header));
        if !has_retirement(chain) {
            return Some(true);
        } else if is_retired && u64::from(chain.epoch_at_height(height).number) > epoch_of(header.slot) {
            return Some(false);
        }
        match self.tied_hash(chain, height) {
            Some(hash) => Some(hash == header.id(&self.reader.history.chain_id).hash),
            None if is_retired && height <= self.leaps.lock().base => {
                if self.is_tied(chain, height) {
                    *self.reader.history.missed.lock() = Some(height);
                }
                None
            }
            None => Some(true),
        }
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
    pub fn fill_history(&self, budget: Duration, other: impl FnMut(Height) -> Option<Header>) -> Filling {
        let tip = self.reader.tip();
        if tip.height > 0 {
            self.reader.history.add_header(&tip);
        }
        self.fill_down_from(tip.height, budget, other)
    }

    /// The header with this `hash`, from the log or else an `other`.
    fn find_header(
        &self,
        height: Height,
        hash: Hash,
        other: &mut impl FnMut(Height) -> Option<Header>,
    ) -> Option<Header> {
        let is_it = |it: &Header| it.id(&self.reader.history.chain_id).hash == hash;
        let logged = self.reader.heights.row(height).ok().flatten().map(|row| row.header);
        logged.filter(is_it).or_else(|| other(height).filter(is_it))
    }

    fn fill_down_from(
        &self,
        top: Height,
        budget: Duration,
        mut other: impl FnMut(Height) -> Option<Header>,
    ) -> Filling {
        let (history, began) = (&self.reader.history, Instant::now());
        let end = || history.last_missing(top).map_or(Filling::Done, Filling::Stuck);
        while let Some(gap) = history.gap(top) {
            let mut header = |height, hash: Option<Hash>| {
                let found = hash.and_then(|hash| self.find_header(height, hash, &mut other));
                history.missed.lock().take_if(|_| found.is_none());
                found
            };
            for height in (1..=gap).rev().take(RUN).take_while(|&it| history.block_hash(it).is_none()) {
                let Some(child) = header(height + 1, history.block_hash(height + 1)) else { return end() };
                if !history.has_leaf_below(height) {
                    history.write(leaf_of(height), Node { hash: child.parent.hash, is_whole: true });
                    continue;
                }
                let Some(own) = header(height, Some(child.parent.hash)) else { return end() };
                if history.add_header(&own) {
                    return Filling::More;
                }
            }
            if history.block_hash(gap).is_none() {
                return end();
            } else if began.elapsed() >= budget {
                return Filling::More;
            }
        }
        Filling::Done
    }
}
