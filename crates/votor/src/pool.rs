//! The pool (white paper 2.5): the votes and certificates of the slots that still matter.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{BlockId, Certificate, Claim, Committee, Slot, Vote, Window};

use crate::SKIP_AHEAD_WINDOWS;
use crate::certificates::SlotCertificates;
use crate::parent_ready::ParentReady;
use crate::votes::SlotVotes;

/// How far below the highest final slot we go on counting, so that late votes can still make a one-round
/// certificate.
pub const SLOTS_KEPT_BELOW_FINAL: u64 = 16;

/// How far below the ready window votes are kept while nothing finalizes. The certificates that got us past those
/// slots get every other validator past them too. Nor does the chain ever need another certificate there, to go round a
/// block that is lost: 40% of the stake holds every certified block, or lies (see `Rules::will_last`).
pub const SLOTS_KEPT_BELOW_READY: u64 = 64;

/// How far beyond the highest certified slot votes are taken: as far as a correct validator votes, and as far
/// again for one that is ahead of us.
const HORIZON_WINDOWS: u64 = 2 * (SKIP_AHEAD_WINDOWS + 1);

#[derive(Debug, Clone)]
pub(crate) struct Pool {
    /// The epoch's first slot. Nothing before it is taken.
    pub(crate) first_slot: Slot,
    pub(crate) votes: BTreeMap<Slot, SlotVotes>,
    certificates: BTreeMap<Slot, SlotCertificates>,
    parent_ready: ParentReady,
    finalized: BlockId,
    /// Notarized blocks that finality has left below the floor without a one-round certificate. Their slots' votes are kept
    /// as if nothing were final: stake that comes back votes for all of those slots at once, and the last may be final first.
    awaited: BTreeSet<BlockId>,
}

impl Pool {
    pub(crate) fn new(first_slot: Slot, tip: BlockId) -> Self {
        Self {
            first_slot,
            votes: BTreeMap::new(),
            certificates: BTreeMap::new(),
            parent_ready: ParentReady::new(tip),
            finalized: tip,
            awaited: BTreeSet::new(),
        }
    }

    pub(crate) fn footprint(&self) -> usize {
        self.votes.len() + self.certificates.len() + self.parent_ready.footprint()
    }

    pub(crate) fn finalized(&self) -> BlockId {
        self.finalized
    }

    pub(crate) fn parent_ready(&self) -> &ParentReady {
        &self.parent_ready
    }

    pub(crate) fn certificates(&self, slot: Slot) -> Option<&SlotCertificates> {
        self.certificates.get(&slot)
    }

    pub(crate) fn proves(&self, claim: Claim) -> bool {
        self.certificates(claim.slot()).is_some_and(|held| held.proves(claim))
    }

    pub(crate) fn highest_certified(&self) -> Slot {
        self.certificates.keys().next_back().map_or(0, |&slot| slot).max(self.finalized.slot)
    }

    /// Those that have votes, and those that have certificates.
    pub(crate) fn slots_from(&self, from: Slot) -> impl Iterator<Item = Slot> {
        self.votes
            .range(from..)
            .map(|(&slot, _)| slot)
            .chain(self.certificates.range(from..).map(|(&slot, _)| slot))
    }

    pub(crate) fn claims(&self) -> impl Iterator<Item = Claim> {
        self.certificates.values().flat_map(|held| held.iter()).map(|held| held.claim)
    }

    /// The blocks that have the stake that `SafeToNotar` asks for, in slots that may need one: above the final one, not
    /// passed, and not far beyond the ready window. Where we `have_skipped`, a fifth is enough: the skip votes that complete
    /// `SafeToNotar` are then on their way, and the fetch need not wait for the farthest.
    pub(crate) fn supported_blocks(
        &self,
        committee: &Committee,
        have_skipped: impl Fn(Slot) -> bool,
    ) -> impl Iterator<Item = BlockId> {
        let last = self.parent_ready.highest().plus(HORIZON_WINDOWS).last();
        let slots =
            self.votes.range(self.finalized.slot + 1..=last).filter(|&(&slot, _)| !self.is_passed(slot));
        slots.flat_map(move |(&slot, votes)| {
            let is_skipped = have_skipped(slot);
            votes.contenders().filter(move |&block| is_skipped || votes.safe_to_notar(committee, block))
        })
    }

    /// Whether skip certificates lead from `slot` to the next window. The chain then needs no block in it. The paper goes on
    /// with `SafeToNotar`, one slot after another. Those rounds from all to all, and fetching and checking their blocks,
    /// would delay the next leader's.
    pub(crate) fn is_passed(&self, slot: Slot) -> bool {
        (slot..=Window::of(slot).last()).all(|slot| self.proves(Claim::Skip(slot)))
    }

    /// The lowest slot in which we vote, and take votes of every kind. It never falls.
    pub(crate) fn vote_floor(&self) -> Slot {
        self.certificate_floor().max(self.behind_ready()).max(self.first_slot)
    }

    fn behind_ready(&self) -> Slot {
        self.parent_ready.highest().first().saturating_sub(SLOTS_KEPT_BELOW_READY)
    }

    /// Whether `vote` is for a block below the floor that may still get its one-round certificate.
    pub(crate) fn awaits(&self, vote: Vote) -> bool {
        let Vote::Notar(block) = vote else { return false };
        self.awaited.contains(&block)
    }

    fn certificate_floor(&self) -> Slot {
        self.finalized.slot.saturating_sub(SLOTS_KEPT_BELOW_FINAL)
    }

    /// Whether votes and blocks of `slot` are taken.
    pub(crate) fn is_open(&self, slot: Slot) -> bool {
        let horizon = Window::of(self.highest_certified()).plus(HORIZON_WINDOWS).last();
        (self.vote_floor()..=horizon).contains(&slot)
    }

    /// Whether a certificate for `claim` would add anything.
    pub(crate) fn wants(&self, claim: Claim) -> bool {
        let slot = claim.slot();
        let matters = match claim {
            // These only let the chain move on, and it has.
            Claim::Skip(_) | Claim::NotarFallback(_) => slot > self.finalized.slot,
            Claim::FastFinal(block) | Claim::Notar(block) if slot == self.finalized.slot => {
                block == self.finalized
            }
            Claim::FastFinal(block) if self.awaited.contains(&block) => true,
            _ => slot >= self.certificate_floor(),
        };
        slot >= self.first_slot && matters && self.certificates(slot).is_none_or(|held| held.wants(claim))
    }

    /// Adds a verified certificate that the pool [wants](Self::wants).
    pub(crate) fn insert(&mut self, certificate: Certificate) {
        let claim = certificate.claim;
        let held = self.certificates.entry(claim.slot()).or_default();
        held.insert(certificate);
        match claim {
            Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) => {
                self.parent_ready.add_block(block);
            }
            Claim::Skip(slot) => self.parent_ready.add_skip(slot),
            Claim::Final(_) => {}
        }
        if let Some(block) = held.final_block().filter(|block| block.slot > self.finalized.slot) {
            self.finalized = block;
            self.parent_ready.add_final(block);
            self.parent_ready.forget_below(self.certificate_floor());
            let kept = self.certificates.split_off(&self.certificate_floor());
            let dropped = std::mem::replace(&mut self.certificates, kept);
            self.awaited.extend(
                dropped.values().filter_map(|held| {
                    held.notarized().filter(|&block| !held.proves(Claim::FastFinal(block)))
                }),
            );
        }
        let (floor, behind_ready) = (self.vote_floor(), self.behind_ready());
        self.awaited.retain(|&block| {
            block.slot >= behind_ready
                && claim != Claim::FastFinal(block)
                && self.votes.contains_key(&block.slot)
        });
        self.votes.retain(|&slot, _| slot >= floor || self.awaited.iter().any(|block| block.slot == slot));
    }
}
