//! What the store takes, keeps and gives back. The simulator's disk goes by the same rules, so that a limit which
//! costs the protocol something shows there.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{BlockId, Chain, EpochRecord, Header, Height, PartId, Slot, Timeline};

/// The most that one record may take up. A full block's transfers fit.
pub const MAX_RECORD_BYTES: usize = 1 << 22;
const _: () = assert!(
    tidewater_chain::Record::MAX_PART_TRANSFERS * tidewater_chain::TRANSFER_BYTES <= MAX_RECORD_BYTES
);

/// Parts of a decided slot are kept for at least this many more blocks: they may be mending a final one.
const PART_GRACE_BLOCKS: Height = 64;

/// The parts that a block's record may still refer to. They do not outlive the process.
#[derive(Debug)]
pub struct Parts<T>(BTreeMap<PartId, Held<T>>);

#[derive(Debug)]
struct Held<T> {
    part: T,
    slot: Slot,
    tip_when_written: Height,
}

impl<T> Default for Parts<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone> Parts<T> {
    /// Takes a part of a block of `slot`, while the last final block is at height `tip`.
    pub fn insert(&mut self, id: PartId, slot: Slot, tip: Height, part: T) {
        self.0.insert(id, Held { part, slot, tip_when_written: tip });
    }

    /// The parts so named, if all are still here.
    pub fn get(&self, ids: &[PartId]) -> Option<Vec<T>> {
        ids.iter().map(|id| Some(self.0.get(id)?.part.clone())).collect()
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.values().map(|held| &held.part)
    }

    /// To be called with each final block.
    pub fn on_final(&mut self, tip: &Header) {
        if tip.height.is_multiple_of(PART_GRACE_BLOCKS) {
            let is_recent = |held: &Held<T>| held.tip_when_written + PART_GRACE_BLOCKS > tip.height;
            self.0.retain(|_, held| held.slot > tip.slot || is_recent(held));
        }
    }
}

/// What leaps have done to a log. The blocks that it had before one may be the last copies, so they stay until they are
/// dropped like any others.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaps {
    /// The height that the chain last leapt to, or 0. The log lacks that block.
    pub base: Height,
    /// The heights below it that the log still has, rising.
    pub left_behind: Vec<Range<Height>>,
}

impl Leaps {
    /// Takes a leap to `base` of a log that has these `blocks` since its last.
    pub fn leap(&mut self, blocks: Range<Height>, base: Height) {
        self.leave(blocks);
        self.base = base;
    }

    /// Adds `blocks` above all that are left behind. No two ranges touch, so a volume that is all here lies in one.
    pub(crate) fn leave(&mut self, blocks: Range<Height>) {
        match self.left_behind.last_mut() {
            _ if blocks.is_empty() => {}
            Some(last) if last.end == blocks.start => last.end = blocks.end,
            _ => self.left_behind.push(blocks),
        }
    }

    /// Gives up what was left behind below `first`.
    pub fn drop_below(&mut self, first: Height) {
        self.left_behind.retain_mut(|blocks| {
            blocks.start = blocks.start.max(first);
            blocks.start < blocks.end
        });
    }

    /// The first block that is left behind.
    pub fn oldest(&self) -> Option<Height> {
        self.left_behind.first().map(|blocks| blocks.start)
    }

    /// Whether this one is.
    pub fn has_left(&self, height: Height) -> bool {
        self.left_behind.iter().any(|blocks| blocks.contains(&height))
    }
}

/// Which of the log's blocks above the final one in slot `tip` a start gives back. They are given by slot, and
/// `decided` is the highest slot that any record calls final.
///
/// All after `decided` come back, for each may be final though no honest validator knows that. The validator held them
/// all before it stopped, so they fit. `tip` is lower only after damage, and then the rest of a long chain may lie between
/// the two. What is too far ahead of that is fetched again, from peers that know it to be final. They serve
/// it even if their own chains have been shortened too.
pub fn recovered<T>(
    blocks: impl IntoIterator<Item = (BlockId, T)>,
    timeline: &Timeline,
    tip: Slot,
    decided: Slot,
) -> impl Iterator<Item = (BlockId, T)> {
    blocks
        .into_iter()
        .filter(move |(block, _)| block.slot > decided || timeline.takes_transfers(tip, block.slot))
}

/// Adds `record` to the `kept` ones, and drops what is not needed beyond the final `tip`.
pub fn add_epoch_record(chain: &Chain, tip: &Header, kept: &mut Vec<EpochRecord>, record: EpochRecord) {
    kept.retain(|it| match it {
        // The chain may know of a proof that is yet to be written.
        EpochRecord::Change(change) if change.epoch <= chain.latest_epoch().number => {
            !matches!(record, EpochRecord::End(_))
        }
        EpochRecord::Change(change) => change.may_yet_be_final(chain, tip),
        EpochRecord::Proof(_) => true,
        EpochRecord::End(_) => !matches!(record, EpochRecord::End(_)),
    });
    kept.push(record);
}
