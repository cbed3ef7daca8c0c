//! Decides when a validator that has just started may vote. `docs/restarts.md` has the argument.
//!
//! It cannot tell from its own disk that the disk is old. So it asks how far the chain has come, and sits out every window
//! that its earlier self could have reached. Only those who are voting can tell it: whoever has just started, itself
//! included, may be on an old disk. If too few of them answer it trusts its log instead, but only if it has one, and no
//! peer shows a vote that the log lacks.

use std::collections::BTreeSet;

use tidewater_chain::{Committee, Recovered, Slot, Stake, ValidatorId, Vote, Window, quorum};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::message::CLAIMS_PER_MESSAGE;
use crate::policy::Timing;
use crate::{Hello, Time, Welcome};

/// What an answer claimed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claims {
    finalized: Slot,
    certified: Slot,
    voting: bool,
}

#[derive(Debug, Clone, Copy, Default)]
struct Peer {
    unproven: Option<Claims>,
    /// When an answer last counted.
    answered_at: Option<Time>,
    /// Whether it was voting when it gave one that counted.
    is_voter: bool,
}

/// Where we may vote again without regard to what we signed before.
#[derive(Debug, Clone, Copy)]
pub(super) struct Fence {
    pub(super) slot: Slot,
    /// Whether 60% of the stake stands behind it, all of it voting. Otherwise it is only as good as our log: it is there
    /// so that liars who keep the chain moving, and never answer, cannot keep us out.
    pub(super) is_sure: bool,
}

#[derive(Debug)]
pub(super) struct Rejoin {
    me: ValidatorId,
    timing: Timing,
    nonce: u128,
    /// From which slot the log is complete, if it can be trusted at all.
    log_fence: Option<Slot>,
    /// The log's votes, which are all that it has from `log_from` on.
    log_votes: BTreeSet<Vote>,
    log_from: Slot,
    peers: Vec<Peer>,
    /// The highest claims among the answers that have counted.
    finalized: Slot,
    certified: Slot,
    /// The highest notar vote that any answer has claimed, or that our log has.
    voted: Slot,
    quorum_at: Option<Time>,
    /// How far the chain was final, once enough have answered to catch up by.
    bearings: Option<Slot>,
    last_receipt: Option<Slot>,
    fence: Option<Fence>,
    next_hello: Time,
    /// The last slot that our log has voted for a block in, and when a later one was last certified. What the others make
    /// of votes from before a restart of all does not show that the chain moves without us.
    log_head: Slot,
    moved_at: Time,
    /// Since when the chain has lacked 60% without us.
    needed_since: Option<Time>,
}

impl Rejoin {
    pub(super) fn new(
        me: ValidatorId,
        peers: usize,
        timing: Timing,
        nonce: u128,
        tip: Slot,
        log: &Recovered,
    ) -> Self {
        let notar_votes = log.votes.iter().filter(|signed| matches!(signed.vote, Vote::Notar(_)));
        let voted = notar_votes.map(|signed| signed.vote.slot()).fold(0, Slot::max);
        Self {
            me,
            log_head: voted,
            moved_at: Time::ZERO,
            timing,
            nonce,
            log_fence: log.fence,
            log_votes: log.votes.iter().map(|signed| signed.vote).collect(),
            log_from: tip + 1,
            peers: vec![Peer::default(); peers],
            finalized: tip,
            certified: log
                .certificates
                .iter()
                .map(|certificate| certificate.claim.slot())
                .fold(tip, Slot::max),
            voted,
            quorum_at: None,
            bearings: None,
            last_receipt: None,
            fence: None,
            next_hello: Time::ZERO,
            needed_since: None,
        }
    }

    pub(super) fn nonce(&self) -> u128 {
        self.nonce
    }

    pub(super) fn bearings(&self) -> Option<Slot> {
        self.bearings
    }

    /// Our earlier self cannot have given a receipt for a block after this slot.
    pub(super) fn last_receipt(&self) -> Option<Slot> {
        self.last_receipt
    }

    pub(super) fn fence(&self) -> Option<Fence> {
        self.fence.filter(|fence| fence.is_sure || self.log_fence.is_some())
    }

    fn has_sure_fence(&self) -> bool {
        self.fence.is_some_and(|fence| fence.is_sure)
    }

    /// Whether a certificate in `slot` shows that the chain has moved since the peers answered.
    pub(super) fn is_news(&self, slot: Slot) -> bool {
        self.bearings.is_some() && slot > self.certified
    }

    pub(super) fn on_certified(&mut self, now: Time, slot: Slot) {
        if slot > self.log_head {
            self.moved_at = now;
        }
    }

    pub(super) fn log_fence(&self) -> Option<Slot> {
        self.log_fence
    }

    /// A hello and whom to send it to, if one is due: all whose answer we lack, or need afresh, because of a stall or
    /// because they may be voting by now.
    pub(super) fn poll_hello(&mut self, now: Time, stalled: bool) -> Option<(Hello, Vec<ValidatorId>)> {
        let may_resume = stalled && self.log_fence.is_some();
        if now < self.next_hello || (self.has_sure_fence() && !may_resume) {
            return None;
        }
        self.next_hello = now + self.timing.hello_interval;
        let stale = |peer: &Peer| {
            let is_old = |at| now >= at + self.timing.silence;
            peer.answered_at.is_none_or(|at| is_old(at) && (may_resume || !peer.is_voter))
        };
        let to = (0..).zip(&self.peers).filter(|&(id, peer)| id != self.me && stale(peer)).map(|(id, _)| id);
        Some((self.hello(), to.collect()))
    }

    /// A hello for `peer`, who has just started and so may have missed ours. Validators that start together then get
    /// their answers together. One that got them a retry later would find the chain moving, and sit out nine windows.
    pub(super) fn greet(&self, peer: ValidatorId) -> Option<Hello> {
        let Peer { unproven, answered_at, .. } = self.peers[usize::from(peer)];
        (self.bearings.is_none() && unproven.is_none() && answered_at.is_none()).then(|| self.hello())
    }

    fn hello(&self) -> Hello {
        let mut votes: Vec<_> = self.log_votes.iter().copied().collect();
        votes.sort_by_key(|vote| std::cmp::Reverse(vote.slot()));
        let from = votes.get(CLAIMS_PER_MESSAGE).map_or(0, |cut| cut.slot() + 1).max(self.log_from);
        votes.retain(|vote| vote.slot() >= from);
        Hello { nonce: self.nonce, from, votes }
    }

    pub(super) fn on_answer(&mut self, peer: ValidatorId, welcome: &Welcome) {
        let Welcome { finalized, certified, voted, voting, .. } = *welcome;
        let claims = Claims { finalized, certified, voting };
        self.voted = self.voted.max(voted);
        // Keeping the earlier claim lets its proof catch up, however fast the chain moves.
        let kept = &mut self.peers[usize::from(peer)].unproven;
        *kept = Some(kept.map_or(claims, |kept| kept.min(claims)));
    }

    /// Whether a signed `vote` of ours would show that the log is old.
    pub(super) fn has_forgotten(&self, vote: &Vote) -> bool {
        self.log_fence.is_some_and(|fence| vote.slot() >= fence.max(self.log_from))
            && !self.log_votes.contains(vote)
    }

    /// What may rest on its word goes with it.
    pub(super) fn distrust_log(&mut self) {
        (self.log_fence, self.bearings, self.last_receipt) = (None, None, None);
    }

    /// Counts the answers whose claims our own verified certificates have reached, so that a liar who claims too much
    /// is merely not counted.
    pub(super) fn tally(&mut self, now: Time, committee: &Committee, verified: (Slot, Slot)) {
        for peer in &mut self.peers {
            let proven =
                |claims: &mut Claims| claims.finalized <= verified.0 && claims.certified <= verified.1;
            if let Some(claims) = peer.unproven.take_if(proven) {
                peer.answered_at = Some(now);
                peer.is_voter |= claims.voting;
                self.finalized = self.finalized.max(claims.finalized);
                self.certified = self.certified.max(claims.certified);
            }
        }
        if self.bearings.is_none() && !self.has_heard_enough(now, committee) {
            return;
        }
        self.bearings.get_or_insert(self.finalized);
        if !self.has_sure_fence() {
            self.set_fence(committee);
        }
        if self.fence().is_some() {
            // One of that block's voters has answered, and had logged a certificate for the slot before its window, which
            // bounds what a liar can claim. The certificates count too, in case too many voters have lost their disks.
            let last_receipt = self.voted.min(Window::of(self.certified + 1).last()).max(self.certified);
            self.last_receipt.get_or_insert(last_receipt);
        }
    }

    fn set_fence(&mut self, committee: &Committee) {
        let is_sure = committee.reaches(self.stake_of(committee, |peer| peer.is_voter), quorum::CERTIFICATE);
        if is_sure || self.fence.is_none() {
            // Our earlier self was ready in some window W, so over 40% of honest stake had voted in W-1. One of them has
            // answered. It was ready in W-1-SKIP at least, so it holds a certificate from W-2-SKIP. We voted up to W+SKIP.
            let fence = Window::of(self.certified).plus(2 * SKIP_AHEAD_WINDOWS + 3).first();
            self.fence = Some(Fence { slot: fence.max(self.log_fence.unwrap_or(0)), is_sure });
        }
    }

    /// Our own word is worth no more than our log, so it counts only if we have one, and the others fall short.
    fn has_heard_enough(&mut self, now: Time, committee: &Committee) -> bool {
        let others = self.stake_of(committee, |peer| peer.answered_at.is_some());
        if !committee.exceeds(others + committee.stake(self.me), quorum::CERTIFICATE) {
            return false;
        }
        let quorum_at = *self.quorum_at.get_or_insert(now);
        committee.reaches(others, quorum::CERTIFICATE)
            || (self.log_fence.is_some() && now >= quorum_at + self.timing.start_patience)
    }

    /// Whether the chain has shown that it cannot move without us, to a validator that is in touch with it.
    /// `progress_at` is when a certificate last formed, and `heard` is the stake that is voting.
    pub(super) fn is_needed(
        &mut self,
        now: Time,
        committee: &Committee,
        progress_at: Time,
        heard: Stake,
    ) -> bool {
        self.needed_since = self.needed_since.filter(|&since| since >= self.moved_at);
        if self.quorum_at.is_some() && !committee.reaches(heard, quorum::CERTIFICATE) {
            // This latches, so that validators that start together all resume, and not just the first 60%.
            self.needed_since.get_or_insert(now);
        }
        let is_fresh = |peer: &Peer| peer.answered_at.is_some_and(|at| now < at + self.timing.answer_life);
        let fresh = self.stake_of(committee, is_fresh) + committee.stake(self.me);
        let too_few = self.needed_since.is_some_and(|since| now >= since + self.timing.start_patience);
        // Liars can say that they are ready and not vote, so a long stall is proof enough by itself.
        let stuck = self.quorum_at.is_some_and(|at| now >= at.max(progress_at) + self.timing.stall);
        committee.exceeds(fresh, quorum::CERTIFICATE) && (too_few || stuck)
    }

    fn stake_of(&self, committee: &Committee, counts: impl Fn(&Peer) -> bool) -> Stake {
        (0..).zip(&self.peers).filter(|(_, peer)| counts(peer)).map(|(id, _)| committee.stake(id)).sum()
    }
}
