//! Feeds Votor, makes its votes durable before they leave, and decides when to give up on a leader.

use rand::seq::IndexedRandom;
use tidewater_chain::{Certificate, Evidence, Record, SignedVote, Slot, ValidatorId, Vote, Window};
use tidewater_votor::{Output, SKIP_AHEAD_WINDOWS};

use crate::message::VOTES_PER_MESSAGE;
use crate::parts::incoming::Incoming;
use crate::{Counter, Job, Message, Note, Phase, Recipients, Validator};

/// Definition 13 sends each new certificate to all, but nearly all have made their own or had a collector's. We pass
/// it to a few, who do the same if it is news to them, and whoever is still without it asks.
const GOSSIP_PEERS: usize = 3;

impl Validator {
    pub(crate) fn on_votes(&mut self, from: ValidatorId, votes: Vec<SignedVote>) {
        self.presence.hear(self.now, from);
        for vote in votes {
            self.votor.on_vote(from, vote);
        }
    }

    pub(crate) fn drain_votor(&mut self) {
        while let Some(output) = self.votor.poll() {
            match output {
                Output::Cast(vote) => self.effects.cast(vote),
                Output::Check(check) => self.effects.run(Job::Votes(Box::new(check))),
                Output::Certified(certificate) => self.on_certified(certificate.into_inner()),
                Output::Finalized(finality) => self.on_finalized(finality),
                Output::Fetch(block) => self.supply_header(block),
                Output::Evidence(evidence) => self.keep_evidence(evidence),
                Output::Culprit(culprit) => self.blame(culprit),
            }
        }
    }

    pub(crate) fn on_synced(&mut self, sync: u64) {
        let votes = self.effects.on_synced(sync);
        self.send_votes(&votes);
        for vote in votes {
            self.recovery.on_own_vote(self.now, vote.vote.slot());
            self.effects.note(Note::Voted(vote.vote));
            self.votor.on_vote(self.me, vote);
        }
        self.leadership.wake();
    }

    pub(crate) fn keep_evidence(&mut self, evidence: Evidence) {
        self.effects.count(Counter::Evidence, 1);
        self.effects.write(Record::Evidence(evidence));
    }

    fn on_certified(&mut self, certificate: Certificate) {
        self.recovery.progress_at = self.now;
        self.check_log_against(&certificate);
        self.gauge_slot(certificate.claim);
        // Logged ahead of the votes that it leads to: a restarting peer relies on our knowing how far we had come.
        self.effects.write(Record::Certificate(certificate.clone()));
        self.hear_signers(&certificate);
        let certificate = Box::new(certificate);
        if !self.publish(&certificate) {
            let some = self.peers.choose_multiple(&mut self.rng, GOSSIP_PEERS).copied().collect();
            self.effects.send_all(Recipients::Many(some), vec![Message::Certificate(certificate.clone())]);
        }
        self.effects.note(Note::Certified(certificate));
        self.move_live_slots();
        self.leadership.wake();
    }

    /// In a standstill, finds out when the network heals.
    pub(crate) fn probe_network(&mut self) {
        if !self.pacemaker.is_in_standstill(self.now) {
            return;
        }
        if self.presence.start_probe(self.now) {
            let ping = Message::Ping(self.now.as_micros() as u64);
            self.effects.send_all(Recipients::Many(self.peers.clone()), vec![ping]);
        }
        let committee = self.committee();
        let prompt = self.presence.prompt_stake(self.now, committee) + committee.stake(self.me);
        self.pacemaker.on_probe(self.now, committee.reaches(prompt, 60));
    }

    /// Raises Algorithm 1's Timeout when it is due, and skips the windows of absent leaders before it is.
    pub(crate) fn watch_leaders(&mut self) {
        let Some(voting_from) = self.voting_from.filter(|_| self.phase == Phase::Voting) else { return };
        let window = self.votor.ready_window();
        let open_from = voting_from.max(self.votor.finalized().slot + 1);
        if let Some(slot) =
            window.slots().find(|&slot| slot >= open_from && self.votor.first_vote(slot).is_none())
        {
            self.pacemaker.wait_for(self.now, slot);
            let incoming = self.incoming.get(&slot);
            let checking = incoming.is_some_and(Incoming::is_being_checked);
            if incoming.is_some_and(|incoming| incoming.is_hopeless(slot))
                || self.is_led_by_absentee(window)
                || self.is_abandoned(slot)
                || self.pacemaker.has_expired(self.now, self.assembler.latest_slice(slot), checking)
            {
                self.effects.count(Counter::Timeouts, 1);
                self.pacemaker.on_timeout(self.now);
                self.votor.on_timeout(slot);
            }
        }
        // Only as far as the next leader that is present: those after it have time to come back.
        for ahead in (1..=SKIP_AHEAD_WINDOWS).map(|count| window.plus(count)) {
            if self.is_given_up(ahead) {
                continue;
            } else if !self.is_led_by_absentee(ahead) {
                break;
            }
            self.effects.count(Counter::SkippedAhead, 1);
            self.votor.skip_ahead(ahead);
        }
    }

    /// Whether to follow those who have given up on `slot`. While a fifth is down, its skip certificate needs us too.
    ///
    /// Over 40% leave too few to notarize a block. Over 20% include an honest validator, and that is enough if we have
    /// seen for ourselves that the leader left a slice out.
    fn is_abandoned(&self, slot: Slot) -> bool {
        // Slices take different ways, so a gap that has only just opened proves nothing.
        let has_gap = || self.assembler.has_gap(slot, self.now.saturating_sub(self.timing.retry));
        let exceeds = |percent| self.committee().exceeds(self.votor.skip_stake(slot), percent);
        exceeds(40) || (exceeds(20) && has_gap())
    }

    /// A leader that is here but will not lead says so with a vote to skip its own window.
    fn is_led_by_absentee(&self, window: Window) -> bool {
        let (slot, leader) = (window.first(), self.chain.leader(window.first()));
        if leader == self.me {
            return self.leadership.forfeits(self.now, window);
        }
        let has_forfeited = || self.votor.votes_of(leader, slot).iter().any(|it| it.vote == Vote::Skip(slot));
        self.tuning.skip_ahead
            && (self.presence.is_absent(self.now, self.committee(), leader, slot) || has_forfeited())
    }

    /// Whether we expect no block to stand in `slot`.
    pub(crate) fn is_doubtful(&self, slot: Slot) -> bool {
        self.votor.first_vote(slot) == Some(Vote::Skip(slot)) || self.votor.is_skip_certified(slot)
    }

    /// Whether we expect no more blocks from the leader of `window`.
    pub(crate) fn is_given_up(&self, window: Window) -> bool {
        self.is_doubtful(window.last())
    }

    /// The first window after `window` from which we expect blocks.
    pub(crate) fn next_live_window(&self, window: Window) -> Window {
        let mut ahead = (1..=SKIP_AHEAD_WINDOWS).map(|count| window.plus(count));
        let live = ahead.find(|&ahead| !self.is_given_up(ahead) && !self.is_led_by_absentee(ahead));
        live.unwrap_or(window.plus(SKIP_AHEAD_WINDOWS + 1))
    }
}

/// Packs votes into as few messages as they fit.
pub(crate) fn bundle(votes: &[SignedVote]) -> Vec<Message> {
    votes.chunks(VOTES_PER_MESSAGE).map(|votes| Message::Votes(votes.to_vec())).collect()
}
