//! What `docs/design/witnesses.md` promises: one word a slot from each honest witness, and no split, whatever the network does.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{BlockId, Header, Slot, ValidatorId};

use super::{Verdict, require};
use crate::{MS, Micros};

#[derive(Default)]
pub(super) struct Splits {
    /// What each honest validator has spoken for, in any of its lives.
    words: BTreeMap<(Slot, ValidatorId), Header>,
    first_word_at: BTreeMap<Slot, Micros>,
    /// The blocks that honest validators have voted for.
    voted: BTreeMap<Slot, BTreeSet<BlockId>>,
}

impl Splits {
    pub(super) fn on_any_word(&mut self, now: Micros, slot: Slot) {
        self.first_word_at.entry(slot).or_insert(now);
    }

    /// The word of one who `leads` the slot is its seal.
    pub(super) fn on_word(&mut self, now: Micros, id: ValidatorId, leads: bool, header: Header) -> Verdict {
        self.on_any_word(now, header.slot);
        let first = *self.words.entry((header.slot, id)).or_insert(header);
        require!(first == header || !leads, "no conflict", "{id} seals {header:?} after {first:?}");
        require!(first == header, "one word", "{id} speaks for {header:?} after {first:?}");
        Ok(())
    }

    /// Takes an honest notar vote, and says whether its slot is split.
    pub(super) fn on_notar(&mut self, block: BlockId) -> bool {
        let voted = self.voted.entry(block.slot).or_default();
        voted.insert(block);
        voted.len() > 1
    }

    /// Only the false witnesses of a schism can let `slot` be split, and they stop when that ends.
    pub(super) fn check_excused(&self, slot: Slot, schism_ends_at: Option<Micros>) -> Verdict {
        let begun_at = self.first_word_at.get(&slot);
        require!(
            begun_at.zip(schism_ends_at).is_some_and(|(&at, end)| at <= end),
            "no split",
            "honest votes for {:?}, first witnessed at {:?} ms",
            self.voted[&slot],
            begun_at.map(|at| at / MS)
        );
        Ok(())
    }
}
