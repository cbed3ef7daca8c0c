//! Blocks below a gap in the tree, which the present committee has vouched for.
//!
//! Such a block ties the run of leaves beneath it, as the tip does. That holds while the tree has that very block, and only until the
//! next leap, for the word may have been that of retired keys.
//!
//! The file `vouched` lists them, once there is any. What it loses is asked for again, so nothing here fails a write or a start.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_chain::{Hash, Header, Height};

use super::{Filling, HistoryFile};
use crate::Archive;
use crate::files::{open_or_create, write_over};
use crate::folder::Folder;
use crate::seal::{CHECKSUM_BYTES, seal, unseal};

const RECORD_BYTES: usize = size_of::<Vouched>() + CHECKSUM_BYTES;

/// A block that the present committee has vouched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouched {
    /// Its height.
    pub height: Height,
    /// Its hash.
    pub hash: Hash,
    /// The height that the chain had last leapt to when the committee was asked.
    pub base: Height,
}

pub(super) struct VouchedFile {
    path: PathBuf,
    /// The latest for each height.
    blocks: Mutex<BTreeMap<Height, Vouched>>,
}

impl VouchedFile {
    pub(super) fn open(folder: &Folder) -> Self {
        let path = folder.dir.join("vouched");
        let bytes = fs::read(&path).unwrap_or_default();
        let blocks =
            bytes.chunks_exact(RECORD_BYTES).filter_map(|it| unseal::<Vouched>(folder.label.salt, it));
        Self { path, blocks: Mutex::new(blocks.map(|it| (it.height, it)).collect()) }
    }
}

impl HistoryFile {
    /// Whether the leaves lead from a block that has been vouched for since the leap to `base` down to `height`.
    pub(super) fn is_vouched(&self, height: Height, base: Height) -> bool {
        let holds = |it: &Vouched| it.base == base && self.block_hash(it.height) == Some(it.hash);
        let above = self.vouched.blocks.lock().range(height..).map(|it| *it.1).find(holds);
        above.is_some_and(|it| self.last_missing(it.height).is_none_or(|gap| gap < height))
    }

    fn keep_vouched(&self, block: Vouched) {
        let is_new = self.vouched.blocks.lock().insert(block.height, block) != Some(block);
        if is_new && let Ok(file) = open_or_create(&self.vouched.path) {
            let end = file.metadata().map_or(0, |it| it.len() - it.len() % RECORD_BYTES as u64);
            let _ = write_over(&file, end, &seal(self.salt, &block, RECORD_BYTES), &self.reads);
        }
    }
}

impl Archive {
    /// As [`Self::fill_history`], from a `vouched` block down. It is for the blocks below a gap that no headers can close.
    pub fn fill_history_below(
        &self,
        vouched: Vouched,
        budget: Duration,
        mut other: impl FnMut(Height) -> Option<Header>,
    ) -> Filling {
        let (history, Vouched { height, hash, base }) = (&self.reader.history, vouched);
        if base != self.leaps.lock().base || !(1..=self.height()).contains(&height) {
            return Filling::Done;
        }
        if history.block_hash(height).is_some_and(|it| it != hash) {
            history.forget_all(height);
        }
        history.add(height, hash);
        if history.block_hash(height).is_none() {
            self.find_header(height, hash, &mut other).inspect(|it| _ = history.add_header(it));
        }
        if history.block_hash(height) != Some(hash) {
            return Filling::Stuck(height);
        }
        history.keep_vouched(vouched);
        self.fill_down_from(height, budget, other)
    }
}
