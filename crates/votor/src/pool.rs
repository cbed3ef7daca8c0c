//! The pool (white paper 2.5): the votes and certificates of the slots that still matter.

use std::collections::BTreeMap;

use tidewater_chain::{BlockId, Certificate, Chain, Claim, Slot, Window};

use crate::SKIP_AHEAD_WINDOWS;
use crate::certificates::SlotCertificates;
use crate::parent_ready::ParentReady;
use crate::votes::SlotVotes;

/// How far below the highest final slot we go on counting, so that late votes can still make a one-round
/// certificate.
const SLOTS_KEPT_BELOW_FINAL: u64 = 16;

/// How far below the ready window all votes are kept while nothing finalizes. Further back only those of unsettled
/// windows are, for the chain may still need a skip certificate there (see [`Pool::obstacle`]).
const SLOTS_KEPT_BELOW_READY: u64 = 64;

/// How many slots of such windows keep their votes. Beyond that the oldest are given up, which stalls the chain only if
/// every block that it has left unskipped since is lost as well.
const MAX_UNSETTLED_SLOTS: usize = 128;

/// How far beyond the highest certified slot votes are taken: as far as a correct validator votes, and as far
/// again for one that is ahead of us.
const HORIZON_WINDOWS: u64 = 2 * (SKIP_AHEAD_WINDOWS + 1);

#[derive(Debug, Clone)]
pub(crate) struct Pool {
    pub(crate) votes: BTreeMap<Slot, SlotVotes>,
    certificates: BTreeMap<Slot, SlotCertificates>,
    parent_ready: ParentReady,
    finalized: BlockId,
    /// Earlier slots have had to make room.
    evicted_below: Slot,
}

impl Pool {
    pub(crate) fn new(tip: BlockId) -> Self {
        Self {
            votes: BTreeMap::new(),
            certificates: BTreeMap::new(),
            parent_ready: ParentReady::new(tip),
            finalized: tip,
            evicted_below: 0,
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

    /// The blocks after `slot` that have a certificate, or the stake that `SafeToNotar` asks for.
    pub(crate) fn blocks_after(&self, chain: &Chain, slot: Slot) -> impl Iterator<Item = BlockId> {
        let certificates = self.certificates.range(slot + 1..).flat_map(|(_, held)| held.iter());
        let certified = certificates.filter_map(|held| match held.claim {
            Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) => Some(block),
            Claim::Skip(_) | Claim::Final(_) => None,
        });
        let supported =
            self.votes.range(slot.max(self.finalized.slot) + 1..).flat_map(move |(&slot, votes)| {
                votes.contenders().filter(move |&block| votes.safe_to_notar(chain.committee(slot), block))
            });
        certified.chain(supported)
    }

    /// The last slot before the ready window that has no skip certificate, unless its block is notarized.
    ///
    /// Every ready parent is in that slot or after it. A block with only a notar-fallback certificate may be held by as
    /// little as 20% of the stake. If they die, nobody can build on it, and the only way round is to skip its slot too.
    pub(crate) fn obstacle(&self) -> Option<Slot> {
        let slot = self.parent_ready.lowest_parent_slot(self.parent_ready.highest());
        (!self.is_settled(slot)).then_some(slot)
    }

    /// Whether the chain can always get past `slot`: it is skipped, or 60% of the stake holds its block.
    fn is_settled(&self, slot: Slot) -> bool {
        let is_enough =
            |held: &SlotCertificates| held.proves(Claim::Skip(slot)) || held.notarized().is_some();
        slot <= self.finalized.slot || self.certificates(slot).is_some_and(is_enough)
    }

    /// Whether the votes of `slot` are kept, ours among them. Once they are not, they never are again.
    ///
    /// A window is kept whole, because its later slots depend on the earlier ones (Definition 16).
    pub(crate) fn keeps(&self, slot: Slot) -> bool {
        slot >= self.certificate_floor().max(self.evicted_below).max(1)
            && (slot >= self.recent_floor() || !Window::of(slot).slots().all(|slot| self.is_settled(slot)))
    }

    fn recent_floor(&self) -> Slot {
        self.parent_ready.highest().first().saturating_sub(SLOTS_KEPT_BELOW_READY)
    }

    fn certificate_floor(&self) -> Slot {
        self.finalized.slot.saturating_sub(SLOTS_KEPT_BELOW_FINAL)
    }

    /// Whether votes and blocks of `slot` are taken.
    pub(crate) fn is_open(&self, slot: Slot) -> bool {
        let horizon = Window::of(self.highest_certified()).plus(HORIZON_WINDOWS).last();
        // Otherwise a liar could fill a long gap in our certificates with votes, and crowd out those that matter.
        let is_wanted = || self.obstacle().is_some_and(|obstacle| Window::of(obstacle) == Window::of(slot));
        slot <= horizon && self.keeps(slot) && (slot >= self.recent_floor() || is_wanted())
    }

    /// Whether a certificate for `claim` would add anything.
    pub(crate) fn wants(&self, claim: Claim) -> bool {
        let slot = claim.slot();
        let matters = match claim {
            // These only let the chain move on, and it has.
            Claim::Skip(_) | Claim::NotarFallback(_) => slot > self.finalized.slot,
            Claim::FastFinal(block) | Claim::Notar(block) if slot == self.finalized.slot => {
                slot > 0 && block == self.finalized
            }
            _ => slot > 0 && slot >= self.certificate_floor(),
        };
        matters && self.certificates(slot).is_none_or(|held| held.wants(claim))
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
            self.certificates = self.certificates.split_off(&self.certificate_floor());
        }
        self.forget_votes();
    }

    fn forget_votes(&mut self) {
        let mut votes = std::mem::take(&mut self.votes);
        votes.retain(|&slot, _| self.keeps(slot));
        if let Some((&slot, _)) = votes.range(..self.recent_floor()).nth_back(MAX_UNSETTLED_SLOTS) {
            self.evicted_below = slot + 1;
            votes = votes.split_off(&self.evicted_below);
        }
        self.votes = votes;
    }
}
