//! Blocks below a gap in the tree, which the present committee has vouched for.
//!
//! Such a block ties the run of leaves beneath it, as the tip does. That is noted in the place of the first leaf that is missing
//! above it, so the note goes when headers close the gap, or the tree forgets all. It holds only until the next leap, for the word
//! may have been that of retired keys.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{EpochNumber, Hash, Header, Height, Subtree};

use super::{Filling, HistoryFile, NODE_BYTES, leaf_of, offset};
use crate::Archive;
use crate::files::write_over;
use crate::seal::{seal, unseal};

/// A block that the present committee has vouched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Vouched {
    /// Its height.
    pub height: Height,
    /// Its hash.
    pub hash: Hash,
    /// The height that the chain had last leapt to when the committee was asked.
    pub base: Height,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Note {
    height: Height,
    base: Height,
}

impl HistoryFile {
    /// Not a node's, so that a note reads as a missing leaf.
    fn note_seed(&self, place: Height) -> u64 {
        !(self.salt ^ offset(leaf_of(place)))
    }

    /// The first block in `subtree`, from `height` on, whose leaf has never been here.
    fn first_missing_in(&self, subtree: Subtree, height: Height) -> Option<Height> {
        (subtree.last_height() >= height && self.node(subtree, true).is_err()).then_some(())?;
        let Some(children) = subtree.children() else { return Some(subtree.last_height()) };
        children.into_iter().find_map(|it| self.first_missing_in(it, height))
    }

    /// Where the note belongs that would tie `height`, if there is a gap between that and `base`.
    fn note_place(&self, height: Height, base: Height) -> Option<Height> {
        let peaks = Vec::from_iter(Subtree::peaks(base));
        peaks.into_iter().rev().find_map(|it| self.first_missing_in(it, height))
    }

    /// Whether the leaves lead from a block that has been vouched for since the leap to `base` down to `height`.
    pub(super) fn is_vouched(&self, height: Height, base: Height) -> bool {
        let note = self.note_place(height, base).and_then(|place| {
            let mut bytes = [0; NODE_BYTES];
            self.file.read_exact_at(&mut bytes, offset(leaf_of(place))).ok()?;
            unseal::<Note>(self.note_seed(place), &bytes)
        });
        note.is_some_and(|it| it.base == base && height <= it.height)
    }

    fn note(&self, Vouched { height, base, .. }: Vouched) {
        if let Some(place) = self.note_place(height, base).filter(|_| !self.is_vouched(height, base)) {
            let bytes = seal(self.note_seed(place), &Note { height, base }, NODE_BYTES);
            // The leaf first, or a power cut could leave the note above a forged one.
            self.sync();
            let _ = write_over(&self.file, offset(leaf_of(place)), &bytes, &self.reads);
            self.sync();
        }
    }
}

impl Archive {
    /// The committee of `epoch` has vouched for the block with this `hash`, at the height of the log's last. That is not stored.
    pub fn on_vouched_tip(&self, epoch: EpochNumber, hash: Hash) {
        *self.reader.history.vouched_tip.lock() = Some((epoch, hash));
    }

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
        history.note(vouched);
        self.fill_down_from(height, budget, other)
    }
}
