//! What the log holds, besides the final chain, that still matters. A checkpoint carries a copy, so that a restart
//! need not read the log before it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{
    BlockId, Certificate, Chain, Evidence, Height, Restrictions, SignedVote, Slot, epoch_of,
};

use crate::entry::Entry;
use crate::retention::Leaps;
use crate::seal::encode;
use crate::segments::{Position, Segments};

const MAX_EVIDENCE: usize = 2048;

/// One proof convicts. The limit keeps one liar from using up the room for the others.
const MAX_EVIDENCE_PER_CULPRIT: usize = 4;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Live {
    pub(crate) fence: Option<Slot>,
    pub(crate) led: Slot,
    pub(crate) votes: Vec<SignedVote>,
    pub(crate) certificates: Vec<Certificate>,
    /// Where the blocks are that may yet become final.
    pub(crate) blocks: BTreeMap<BlockId, Position>,
    pub(crate) evidence: Vec<Evidence>,
    pub(crate) leaps: Leaps,
    /// The last block that has been given up, or leapt over.
    pub(crate) dropped: Height,
    /// For the start of each of the log's files, the highest slot of any block that begins in it.
    pub(crate) reach: BTreeMap<Position, Slot>,
    /// A checkpoint has these in its tail.
    #[borsh(skip)]
    pub(crate) restrictions: Restrictions,
}

impl Live {
    /// Takes in the entry at `at`, unless the final block in slot `tip` has made it obsolete.
    pub(crate) fn note(&mut self, chain: &Chain, tip: Slot, at: Position, entry: Entry) {
        match entry {
            Entry::Block { header, .. } if header.slot > tip => {
                self.blocks.insert(header.id(&chain.id()), at);
            }
            Entry::Vote(vote) if vote.vote.slot() >= tip => self.votes.push(vote),
            Entry::Certificate(certificate) if certificate.claim.slot() >= tip => {
                self.certificates.push(certificate);
            }
            Entry::Leading(slot) => self.led = self.led.max(slot),
            Entry::Fence(slot) => self.fence = Some(slot),
            Entry::Summary { fence, led, votes, certificates } if self.fence.is_none() => {
                let pledges = votes
                    .into_iter()
                    .map(Entry::Vote)
                    .chain(certificates.into_iter().map(Entry::Certificate));
                pledges
                    .chain([Entry::Leading(led), Entry::Fence(fence)])
                    .for_each(|it| self.note(chain, tip, at, it));
            }
            Entry::Revocation => self.fence = None,
            Entry::Restriction(restriction) => self.restrictions.note(restriction),
            Entry::DroppedBelow(first) => {
                self.dropped = self.dropped.max(first.saturating_sub(1));
                self.leaps.drop_below(first);
            }
            Entry::Evidence(evidence) if self.has_room_for(chain, &evidence) => self.evidence.push(evidence),
            _ => {}
        }
    }

    /// Notes which file the entry at `at` needs, if it is a block's.
    pub(crate) fn note_reach(&mut self, segments: &Segments, at: Position, entry: &Entry) {
        if let Entry::Block { header, parts } = entry {
            let begins = parts.iter().map(|part| part.at).fold(at, Position::min);
            self.extend_reach(segments, begins, header.slot);
        }
    }

    /// Keeps the log from `begins` on for as long as the block of `slot` is needed.
    pub(crate) fn extend_reach(&mut self, segments: &Segments, begins: Position, slot: Slot) {
        let reach = self.reach.entry(segments.start_of(begins)).or_default();
        *reach = slot.max(*reach);
    }

    /// Where the blocks of `slot` and later begin, if there are any. No earlier slot may be asked about afterwards.
    pub(crate) fn start_of_blocks(&mut self, slot: Slot) -> Option<Position> {
        self.reach.retain(|_, reach| *reach >= slot);
        self.reach.keys().next().copied()
    }

    /// The pledges that still bind us beyond a fence: the certificates that bound our words, and a claim to the window there.
    /// That comes last, even if it is to no window, and so shows that a copy of them is whole.
    pub(crate) fn lasting_pledges(&self) -> Vec<Entry> {
        self.certificates.iter().cloned().map(Entry::Certificate).chain([Entry::Leading(self.led)]).collect()
    }

    /// There is none for a fence of an earlier epoch than the final block in slot `tip`, for it may not hold in that one's.
    pub(crate) fn summary(&self, tip: Slot) -> Option<Entry> {
        let fence = self.fence.filter(|&fence| epoch_of(fence) >= epoch_of(tip))?.max(tip);
        Some(Entry::Summary {
            fence,
            led: self.led,
            votes: self.votes.clone(),
            certificates: self.certificates.clone(),
        })
    }

    /// Keeps the last copy of each, for an earlier one may have been lost.
    pub(crate) fn forget_repeated_pledges(&mut self) {
        keep_last_copies(&mut self.votes);
        keep_last_copies(&mut self.certificates);
    }

    /// Forgets what the final block in slot `tip` has made obsolete.
    pub(crate) fn prune(&mut self, tip: Slot) {
        self.votes.retain(|vote| vote.vote.slot() >= tip);
        self.certificates.retain(|certificate| certificate.claim.slot() >= tip);
        self.blocks.retain(|block, _| block.slot > tip);
    }

    pub(crate) fn has_room_for(&self, chain: &Chain, evidence: &Evidence) -> bool {
        let culprit = evidence.accused(chain);
        self.evidence.len() < MAX_EVIDENCE
            && !self.evidence.contains(evidence)
            && self.evidence.iter().filter(|held| held.accused(chain) == culprit).count()
                < MAX_EVIDENCE_PER_CULPRIT
    }
}

fn keep_last_copies(items: &mut Vec<impl BorshSerialize>) {
    let mut seen = BTreeSet::new();
    items.reverse();
    items.retain(|item| seen.insert(encode(item)));
    items.reverse();
}
