//! The pool, the rules and the signature checks as one state machine.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidewater_chain::{
    Aggregate, BlockId, Certificate, Claim, Committee, Finality, SignedVote, Signer, Slot, Stake,
    ValidatorId, ValidatorSet, Verified, Vote, Window,
};

use crate::certifier::{self, Inbox};
use crate::check::{Check, Checked, Finding, Sifted};
use crate::pool::Pool;
use crate::rules::{Action, Rules};
use crate::votes::SlotVotes;
use crate::{Output, SKIP_AHEAD_WINDOWS};

/// The most parents that [`Votor::ready_parents`] returns.
const MAX_READY_PARENTS: usize = 16;

/// One validator's voting in one epoch. Feed it events, then [`poll`](Self::poll) until there is nothing more.
#[derive(Clone)]
pub struct Votor {
    committee: Arc<Committee>,
    /// The block that it started from, and where that stands: itself, or in the slot before the epoch's first.
    tip: BlockId,
    stand_in: BlockId,
    me: ValidatorId,
    signer: Arc<dyn Signer>,
    pool: Pool,
    rules: Rules,
    inbox: Inbox,
    /// Validators that have been caught, or are being checked, for conflicting votes.
    accused: ValidatorSet,
    outputs: VecDeque<Output>,
}

/// Events.
impl Votor {
    /// Starts after `tip`, the last final block on disk. It never votes in `tip`'s slot or before, and only observes
    /// until [`Self::vote_from`].
    ///
    /// `committee` decides the slots from `first_slot` on. A `tip` before that is the boundary block of the epoch before,
    /// and stands in the slot just before `first_slot`. So slots are consecutive within a Votor.
    pub fn new(
        committee: Arc<Committee>,
        first_slot: Slot,
        me: ValidatorId,
        signer: Arc<dyn Signer>,
        tip: BlockId,
    ) -> Self {
        let stand_in = BlockId { slot: tip.slot.max(first_slot - 1), ..tip };
        Self {
            committee,
            tip,
            stand_in,
            me,
            signer,
            pool: Pool::new(first_slot, stand_in),
            rules: Rules::new(stand_in.slot),
            inbox: Inbox::default(),
            accused: ValidatorSet::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Takes back our own log, on trust. Its votes bind us and count in the pool. Nothing in it is `Cast` or
    /// `Certified` again, but what it makes final is `Finalized`.
    pub fn restore(&mut self, votes: &[SignedVote], certificates: &[Certificate]) {
        for certificate in certificates {
            if self.pool.wants(certificate.claim) {
                self.store(certificate.clone());
            }
        }
        let floor = self.pool.vote_floor();
        let votes = || votes.iter().filter(|signed| signed.vote.slot() >= floor);
        for signed in votes() {
            self.rules.remember(signed.vote);
        }
        for &signed in votes() {
            self.count(self.me, signed);
        }
        self.apply_rules_everywhere();
    }

    /// Votes in `slot` and later from now on, and casts what is already due there. A later call replaces this one.
    pub fn vote_from(&mut self, slot: Slot) {
        self.rules.vote_from(slot);
        self.apply_rules_everywhere();
    }

    /// `block` is valid, executed and written, but is not to get our notar vote yet. That is enough for `SafeToNotar`.
    pub fn on_held(&mut self, block: BlockId, parent: BlockId) {
        if self.pool.is_open(block.slot) {
            self.rules.on_held(&self.pool, block, self.placed(parent));
            self.apply_rules(Window::of(block.slot));
        }
    }

    /// Algorithm 1's `Block`: `block` is valid, executed and written. A slot may have several, in any order.
    pub fn on_block(&mut self, block: BlockId, parent: BlockId) {
        if self.pool.is_open(block.slot) {
            self.rules.on_block(&self.pool, block, self.placed(parent));
            self.apply_rules(Window::of(block.slot));
        }
    }

    /// Only `block`'s parent link is known. That is enough for `SafeToNotar` if 40% of the stake has voted for it.
    pub fn on_header(&mut self, block: BlockId, parent: BlockId) {
        if self.pool.is_open(block.slot) {
            self.rules.on_header(&self.pool, block, self.placed(parent));
            self.apply_rules(Window::of(block.slot));
        }
    }

    /// Algorithm 1's `Timeout`. Ignored beyond [`Self::ready_window`] (Definition 17).
    pub fn on_timeout(&mut self, slot: Slot) {
        if self.pool.is_open(slot) && Window::of(slot) <= self.ready_window() {
            self.rules.on_timeout(slot);
            self.apply_rules(Window::of(slot));
        }
    }

    /// Our extension: `trySkipWindow` before the window comes up. Ignored more than [`SKIP_AHEAD_WINDOWS`] beyond
    /// [`Self::ready_window`]. Unlike a timeout, it is not kept for a later [`Self::vote_from`].
    pub fn skip_ahead(&mut self, window: Window) {
        if window <= self.ready_window().plus(SKIP_AHEAD_WINDOWS) {
            self.rules.try_skip_window(&self.pool, window);
            self.apply_rules(window);
        }
    }

    /// An unverified vote from the voter's own link, or our own vote once it is synced.
    pub fn on_vote(&mut self, from: ValidatorId, vote: SignedVote) {
        let slot = vote.vote.slot();
        if self.is_member(from) && (self.pool.is_open(slot) || self.pool.awaits(vote.vote)) {
            self.look_for_conflict(from, vote);
            self.count(from, vote);
        }
    }

    /// An unverified certificate for any slot. It costs nothing unless we [want](Self::wants) it. A peer that
    /// sends one that does not verify is a culprit.
    pub fn on_certificate(&mut self, from: ValidatorId, certificate: Certificate) {
        if self.is_member(from) && self.pool.wants(certificate.claim) {
            self.inbox.push(from, certificate);
            self.check_inbox();
        }
    }

    /// A certificate that was verified elsewhere.
    pub fn on_verified(&mut self, certificate: Verified<Certificate>) {
        if self.pool.wants(certificate.claim) {
            // Before any vote that it allows: a restarted peer's fence relies on our log having them in this order.
            self.outputs.push_back(Output::Certified(certificate.clone()));
            self.store(certificate.into_inner());
            self.apply_rules_everywhere();
        }
    }

    /// The result of an [`Output::Check`].
    pub fn on_checked(&mut self, checked: Checked) {
        match checked.0 {
            Finding::Votes(sifted) => self.on_sifted(sifted, SlotVotes::end_check),
            Finding::Search(sifted) => self.on_sifted(sifted, SlotVotes::end_search),
            Finding::Certificate { from, verified } => {
                self.inbox.end_check(from, verified.is_none());
                match verified {
                    Some(certificate) => self.on_verified(certificate),
                    None => self.blame(&[from]),
                }
            }
            Finding::Conflict { evidence: Some(evidence), .. } => {
                self.outputs.push_back(Output::Evidence(evidence))
            }
            Finding::Conflict { voter, evidence: None } => self.blame(&[voter]),
        }
        self.check_inbox();
    }

    /// The next thing to do or know.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

/// Queries.
impl Votor {
    /// Whose stake it counts.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// The first slot of its epoch.
    pub fn first_slot(&self) -> Slot {
        self.pool.first_slot
    }

    /// `block`, in the slot where it stands here. That is its own, unless it is the boundary block. See [`Self::new`].
    pub fn placed(&self, block: BlockId) -> BlockId {
        if block == self.tip { self.stand_in } else { block }
    }

    /// How many entries it keeps for slots and blocks.
    pub fn footprint(&self) -> usize {
        self.pool.footprint() + self.rules.footprint()
    }

    /// The highest block known to be final, as it is [placed](Self::placed).
    pub fn finalized(&self) -> BlockId {
        self.pool.finalized()
    }

    /// The proof of [`Self::finalized`]. There is none for the tip that we started from, until it is supplied.
    pub fn finality(&self) -> Option<Finality> {
        self.pool.certificates(self.finalized().slot)?.finality()
    }

    /// The highest window that has a `ParentReady` or a certified block, or holds the slot after [`Self::finalized`]. It never falls.
    pub fn ready_window(&self) -> Window {
        self.pool.parent_ready().highest()
    }

    /// The best few blocks for `window` to build on: notarized before fallback-only, then the higher slot.
    pub fn ready_parents(&self, window: Window) -> Vec<BlockId> {
        let mut parents: Vec<_> = self.pool.parent_ready().parents(window).collect();
        parents.sort_by_key(|&block| block != self.finalized() && !self.pool.proves(Claim::Notar(block)));
        parents.truncate(MAX_READY_PARENTS);
        parents.iter_mut().filter(|block| **block == self.stand_in).for_each(|block| *block = self.tip);
        parents
    }

    /// What the certificates that are kept say.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.pool.claims()
    }

    /// The blocks in play that have enough notar votes for `SafeToNotar` (Definition 16), or soon will.
    pub fn supported_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.pool.supported_blocks(&self.committee, |slot| self.first_vote(slot) == Some(Vote::Skip(slot)))
    }

    /// Definition 15's `ParentReady`.
    pub fn is_parent_ready(&self, window: Window, parent: BlockId) -> bool {
        self.pool.parent_ready().is_ready(window, self.placed(parent))
    }

    /// Whether `slot` has a skip certificate. A block of it may still become final, as an ancestor.
    pub fn is_skip_certified(&self, slot: Slot) -> bool {
        self.pool.proves(Claim::Skip(slot))
    }

    /// Whether the chain can move past `slot`.
    pub fn is_certified(&self, slot: Slot) -> bool {
        slot <= self.finalized().slot || self.certificates(slot).any(|held| held.claim != Claim::Final(slot))
    }

    /// The highest slot with any certificate, or else the tip's.
    pub fn highest_certified(&self) -> Slot {
        self.pool.highest_certified()
    }

    /// Our notar or skip vote in `slot`, synced or not.
    pub fn first_vote(&self, slot: Slot) -> Option<Vote> {
        self.rules.first_vote(slot)
    }

    /// Whether we have cast this very vote, while those of its slot are kept.
    pub fn has_cast(&self, vote: Vote) -> bool {
        self.rules.has_cast(vote)
    }

    /// The certificates of `slot`, without those that another implies.
    pub fn certificates(&self, slot: Slot) -> impl Iterator<Item = &Certificate> {
        self.pool.certificates(slot).into_iter().flat_map(|held| held.iter())
    }

    /// The one-round certificate of `slot`, while it is kept.
    pub fn one_round_certificate(&self, slot: Slot) -> Option<&Certificate> {
        self.certificates(slot).find(|held| matches!(held.claim, Claim::FastFinal(_)))
    }

    /// Whether a certificate for `claim` would add anything.
    pub fn wants(&self, claim: &Claim) -> bool {
        self.pool.wants(*claim)
    }

    /// The votes that `voter` has sent for `slot`. Their signatures may be unchecked.
    pub fn votes_of(&self, voter: ValidatorId, slot: Slot) -> Vec<SignedVote> {
        self.pool.votes.get(&slot).map_or_else(Vec::new, |votes| votes.ballot(voter).to_vec())
    }

    /// The latest vote of `voter`'s from slot `from` on that `is_sought`, and its signature: summed in a certificate, or
    /// as it came, which may be unchecked.
    pub fn find_vote(
        &self,
        voter: ValidatorId,
        from: Slot,
        is_sought: impl Fn(&Vote) -> bool,
    ) -> Option<(Vote, Aggregate)> {
        let alone = |signed: &SignedVote| {
            (signed.vote, Aggregate { signers: self.committee.signers([voter]), signature: signed.signature })
        };
        let slots: BTreeSet<_> = self.pool.slots_from(from.max(self.pool.vote_floor())).collect();
        slots.into_iter().rev().find_map(|slot| {
            let mut sent = self.pool.votes.get(&slot).into_iter().flat_map(|votes| votes.ballot(voter));
            let mut certified = self.certificates(slot).flat_map(Certificate::parts);
            sent.find(|signed| is_sought(&signed.vote)).map(alone).or_else(|| {
                let found = certified
                    .find(|(vote, it)| self.committee.is_among(voter, &it.signers) && is_sought(vote));
                found.map(|(vote, voters)| (vote, voters.clone()))
            })
        })
    }

    /// Who has cast `vote`, by their own word or a certificate's.
    pub fn voters(&self, vote: &Vote) -> ValidatorSet {
        let mut voters =
            self.pool.votes.get(&vote.slot()).map(|votes| votes.voters(vote)).unwrap_or_default();
        let parts = self.certificates(vote.slot()).flat_map(Certificate::parts);
        let parts = parts.filter(|(signed, _)| signed == vote);
        voters.extend(parts.flat_map(|(_, part)| self.committee.ids_of(&part.signers)));
        voters
    }

    /// The stake that has voted for `block` in the first round.
    pub fn notar_stake(&self, block: BlockId) -> Stake {
        self.pool.votes.get(&block.slot).map_or(0, |votes| votes.claimed(Vote::Notar(block)))
    }

    /// Whether `block` has a notar-fallback certificate or better.
    pub fn is_block_certified(&self, block: BlockId) -> bool {
        self.pool.parent_ready().is_certified(self.placed(block))
    }

    /// The stake that has voted to skip `slot` in the first round.
    pub fn skip_stake(&self, slot: Slot) -> Stake {
        self.pool.votes.get(&slot).map_or(0, |votes| votes.claimed(Vote::Skip(slot)))
    }

    /// The stake behind each first-round vote of `slot`, the largest first.
    pub fn first_round(&self, slot: Slot) -> Vec<(Vote, Stake)> {
        let mut tally: Vec<_> =
            self.pool.votes.get(&slot).iter().flat_map(|votes| votes.first_round()).collect();
        tally.sort_by_key(|&(_, stake)| std::cmp::Reverse(stake));
        tally
    }
}

impl Votor {
    fn is_member(&self, peer: ValidatorId) -> bool {
        self.committee.contains(peer)
    }

    fn count(&mut self, voter: ValidatorId, signed: SignedVote) {
        let slot = signed.vote.slot();
        if (slot >= self.pool.vote_floor() || self.pool.awaits(signed.vote))
            && self.pool.votes.entry(slot).or_default().insert(&self.committee, voter, signed)
        {
            self.certify(slot);
            self.apply_rules(Window::of(slot));
        }
    }

    fn look_for_conflict(&mut self, voter: ValidatorId, signed: SignedVote) {
        let Some(votes) = self.pool.votes.get(&signed.vote.slot()) else { return };
        if let Some(&earlier) = votes.ballot(voter).iter().find(|held| held.vote.conflicts_with(&signed.vote))
            && self.accused.insert(voter)
        {
            self.outputs.push_back(Output::Check(Check::conflict(voter, [earlier, signed])));
        }
    }

    fn on_sifted(&mut self, sifted: Sifted, take_in: fn(&mut SlotVotes, &Committee, Sifted)) {
        let (slot, culprits) = (sifted.vote.slot(), sifted.culprits.clone());
        if let Some(votes) = self.pool.votes.get_mut(&slot) {
            take_in(votes, &self.committee, sifted);
        }
        self.blame(&culprits);
        self.certify(slot);
    }

    fn blame(&mut self, culprits: &[ValidatorId]) {
        for &culprit in culprits {
            for votes in self.pool.votes.values_mut() {
                votes.distrust(&self.committee, culprit);
            }
            self.outputs.push_back(Output::Culprit(culprit));
        }
        if !culprits.is_empty() {
            // A weaker certificate may have been waiting for a stronger one that is now out of reach.
            let slots: Vec<_> = self.pool.votes.keys().copied().collect();
            slots.into_iter().for_each(|slot| self.certify(slot));
        }
    }

    /// Makes the certificates that `slot`'s verified votes allow, and has votes checked that would allow more.
    fn certify(&mut self, slot: Slot) {
        while let Some(certificate) = certifier::next_certificate(&self.pool, &self.committee, slot) {
            self.on_verified(Verified::assume(certificate));
        }
        let checks = certifier::check_votes(&mut self.pool, &self.committee, slot);
        self.outputs.extend(checks.into_iter().map(Output::Check));
    }

    fn check_inbox(&mut self) {
        self.outputs.extend(self.inbox.begin_checks(&self.pool).into_iter().map(Output::Check));
    }

    fn store(&mut self, certificate: Certificate) {
        let claim = certificate.claim;
        self.pool.insert(certificate);
        self.rules.forget_below(self.pool.vote_floor());
        // The pool wants nothing in a final slot but the one-round certificate, so any finality here is news.
        let finality = self.pool.certificates(claim.slot()).and_then(|held| held.finality());
        self.outputs.extend(finality.map(Output::Finalized));
    }

    fn apply_rules(&mut self, window: Window) {
        self.rules.apply(&self.committee, &self.pool, window);
        self.act();
    }

    fn apply_rules_everywhere(&mut self) {
        self.rules.apply_everywhere(&self.committee, &self.pool);
        self.act();
    }

    fn act(&mut self) {
        self.outputs.extend(self.rules.take_actions().into_iter().map(|action| match action {
            Action::Cast(vote) => Output::Cast(self.signer.sign_vote(vote)),
            Action::Fetch(block) => Output::Fetch(block),
        }));
    }
}
