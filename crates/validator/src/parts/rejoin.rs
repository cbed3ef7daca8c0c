//! Decides when a validator that has just started may vote. `docs/restarts.md` has the argument.
//!
//! It cannot tell from its own disk that the disk is old. So it asks its peers how far the chain has come, and sits out
//! every window that its earlier self could have reached. Only if the chain cannot move without it does it trust its
//! log instead, and only if no peer shows a vote that the log lacks.

use std::collections::BTreeSet;

use tidewater_chain::{Committee, Recovered, Slot, Stake, ValidatorId, Vote, Window};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::message::CLAIMS_PER_MESSAGE;
use crate::tuning::Timing;
use crate::{Hello, Time, Welcome};

/// What a peer's latest answer claimed.
#[derive(Debug, Clone, Copy, Default)]
struct Peer {
    unproven: Option<(Slot, Slot)>,
    /// When an answer last counted.
    answered_at: Option<Time>,
}

/// What the peers have told us, once they are enough.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Bearings {
    /// Our earlier self cannot have signed anything in this slot or later.
    pub(crate) fence: Slot,
    /// The chain was final up to here.
    pub(crate) finalized: Slot,
}

#[derive(Debug)]
pub(crate) struct Rejoin {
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
    bearings: Option<Bearings>,
    next_hello: Time,
    /// Since when the chain has lacked 60% without us.
    needed_since: Option<Time>,
}

impl Rejoin {
    pub(crate) fn new(
        me: ValidatorId,
        peers: usize,
        timing: Timing,
        nonce: u128,
        tip: Slot,
        log: &Recovered,
    ) -> Self {
        let notar_votes = log.votes.iter().filter(|signed| matches!(signed.vote, Vote::Notar(_)));
        Self {
            me,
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
            voted: notar_votes.map(|signed| signed.vote.slot()).fold(0, Slot::max),
            quorum_at: None,
            bearings: None,
            next_hello: Time::ZERO,
            needed_since: None,
        }
    }

    pub(crate) fn nonce(&self) -> u128 {
        self.nonce
    }

    pub(crate) fn bearings(&self) -> Option<Bearings> {
        self.bearings
    }

    /// Whether a certificate in `slot` shows that the chain has moved since the peers answered.
    pub(crate) fn is_news(&self, slot: Slot) -> bool {
        self.bearings.is_some() && slot > self.certified
    }

    pub(crate) fn log_fence(&self) -> Option<Slot> {
        self.log_fence
    }

    /// A hello and whom to send it to, if one is due: all whose answer we lack, or need afresh because of a stall.
    pub(crate) fn poll_hello(&mut self, now: Time, stalled: bool) -> Option<(Hello, Vec<ValidatorId>)> {
        if now < self.next_hello || (self.bearings.is_some() && !(stalled && self.log_fence.is_some())) {
            return None;
        }
        self.next_hello = now + self.timing.patience * 3 / 2;
        let stale =
            |peer: &Peer| peer.answered_at.is_none_or(|at| stalled && now >= at + self.timing.silence);
        let to = (0..).zip(&self.peers).filter(|&(id, peer)| id != self.me && stale(peer)).map(|(id, _)| id);
        Some((self.hello(), to.collect()))
    }

    /// A hello for `peer`, who has just started and so may have missed ours. Validators that start together then get
    /// their answers together. One that got them a retry later would find the chain moving, and sit out nine windows.
    pub(crate) fn greet(&self, peer: ValidatorId) -> Option<Hello> {
        let Peer { unproven, answered_at } = self.peers[usize::from(peer)];
        (self.bearings.is_none() && unproven.is_none() && answered_at.is_none()).then(|| self.hello())
    }

    fn hello(&self) -> Hello {
        let mut votes: Vec<_> = self.log_votes.iter().copied().collect();
        votes.sort_by_key(|vote| std::cmp::Reverse(vote.slot()));
        let from = votes.get(CLAIMS_PER_MESSAGE).map_or(0, |cut| cut.slot() + 1).max(self.log_from);
        votes.retain(|vote| vote.slot() >= from);
        Hello { nonce: self.nonce, from, votes }
    }

    pub(crate) fn on_answer(&mut self, peer: ValidatorId, welcome: &Welcome) {
        let Welcome { finalized, certified, voted, .. } = *welcome;
        self.voted = self.voted.max(voted);
        // Keeping the earlier claim lets its proof catch up, however fast the chain moves.
        let kept = &mut self.peers[usize::from(peer)].unproven;
        *kept = Some(kept.map_or((finalized, certified), |kept| kept.min((finalized, certified))));
    }

    /// Whether a signed `vote` of ours would show that the log is old.
    pub(crate) fn has_forgotten(&self, vote: &Vote) -> bool {
        self.log_fence.is_some_and(|fence| vote.slot() >= fence.max(self.log_from))
            && !self.log_votes.contains(vote)
    }

    pub(crate) fn distrust_log(&mut self) {
        self.log_fence = None;
    }

    /// Counts the answers whose claims our own verified certificates have reached, so that a liar who claims too much
    /// is merely not counted.
    pub(crate) fn tally(&mut self, now: Time, committee: &Committee, verified: (Slot, Slot)) {
        for peer in &mut self.peers {
            let proven = |claims: &mut (Slot, Slot)| claims.0 <= verified.0 && claims.1 <= verified.1;
            if let Some((finalized, certified)) = peer.unproven.take_if(proven) {
                peer.answered_at = Some(now);
                self.finalized = self.finalized.max(finalized);
                self.certified = self.certified.max(certified);
            }
        }
        let others = self.answered(committee, |_| true);
        if self.bearings.is_some() || !committee.exceeds(others + committee.stake(self.me), 60) {
            return;
        }
        // Our own word is worth nothing if our disk is old, so we lean on it only when the others fall short.
        let quorum_at = *self.quorum_at.get_or_insert(now);
        if !committee.reaches(others, 60) && now < quorum_at + self.timing.late {
            return;
        }
        // Our earlier self was ready in some window W, so over 40% of honest stake had voted in W-1. One of them has
        // answered. It was ready in W-1-SKIP at least, so it holds a certificate from W-2-SKIP. We voted up to W+SKIP.
        let fence = Window::of(self.certified).plus(2 * SKIP_AHEAD_WINDOWS + 3).first();
        self.bearings =
            Some(Bearings { fence: fence.max(self.log_fence.unwrap_or(0)), finalized: self.finalized });
    }

    /// Our earlier self cannot have given a receipt for a block after this slot. One of that block's voters has answered,
    /// and had logged a certificate for the slot before its window, which bounds what a liar can claim. The certificates
    /// count too, in case too many of the voters have lost their disks.
    pub(crate) fn last_receipt(&self) -> Option<Slot> {
        self.bearings.map(|_| self.voted.min(Window::of(self.certified + 1).last()).max(self.certified))
    }

    /// Whether the chain has shown that it cannot move without us, to a validator that is in touch with it.
    /// `progress_at` is when a certificate last formed, and `heard` is the stake that is voting.
    pub(crate) fn is_needed(
        &mut self,
        now: Time,
        committee: &Committee,
        progress_at: Time,
        heard: Stake,
    ) -> bool {
        self.needed_since = self.needed_since.filter(|&since| since >= progress_at);
        if self.quorum_at.is_some() && !committee.reaches(heard, 60) {
            // This latches, so that validators that start together all resume, and not just the first 60%.
            self.needed_since.get_or_insert(now);
        }
        let fresh =
            self.answered(committee, |at| now < at + self.timing.silence * 2) + committee.stake(self.me);
        let too_few = self.needed_since.is_some_and(|since| now >= since + self.timing.late);
        // Liars can say that they are ready and not vote, so a long stall is proof enough by itself.
        let stuck = self.quorum_at.is_some_and(|at| now >= at.max(progress_at) + self.timing.standstill * 2);
        committee.exceeds(fresh, 60) && (too_few || stuck)
    }

    fn answered(&self, committee: &Committee, when: impl Fn(Time) -> bool) -> Stake {
        let peers = (0..).zip(&self.peers).filter(|(_, peer)| peer.answered_at.is_some_and(&when));
        peers.map(|(id, _)| committee.stake(id)).sum()
    }
}
