//! From a start to a first vote, and helping others with theirs. [`crate::parts::rejoin`] makes the decisions.

use tidewater_chain::{Certificate, Finality, Record, Recovered, Slot, ValidatorId, Verified, Vote};
use tidewater_votor::SLOTS_KEPT_BELOW_READY;

use crate::parts::blocks::Standing;
use crate::{Counter, Hello, Message, Note, Phase, Recipients, Validator, Welcome};

/// A validator whose ledger is this many slots behind finality stops serving and catches up. It is more than a run of
/// skipped windows.
const BEHIND_SLOTS: u64 = 32;

/// It is done when it is this near.
const CAUGHT_UP_SLOTS: u64 = 4;

impl Validator {
    pub(crate) fn restore(&mut self, recovered: Recovered) {
        for certificate in recovered.finality.iter().flat_map(Finality::certificates) {
            self.votor.on_verified(Verified::assume(certificate.clone()));
        }
        self.votor.restore(&recovered.votes, &recovered.certificates);
        for signed in &recovered.votes {
            self.recovery.on_own_vote(self.now, signed.vote.slot());
        }
        for block in recovered.blocks {
            self.votor.on_header(block.id(), block.header().parent);
            self.blocks.hold(block, Standing::Signed);
        }
        self.execute_waiting();
        self.move_live_slots();
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.votor.finalized().slot > self.ledger.tip().slot + BEHIND_SLOTS
    }

    pub(crate) fn advance_rejoin(&mut self) {
        let Some(rejoin) = &mut self.rejoin else { return self.update_phase(Some(0)) };
        let committee = self.chain.committee(self.ledger.tip().slot);
        let (finalized, progress_at) = (self.votor.finalized().slot, self.recovery.progress_at);
        let stalled = self.now >= progress_at + self.timing.overdue;
        if let Some((hello, to)) = rejoin.poll_hello(self.now, stalled) {
            self.effects.send_all(Recipients::Many(to.into()), vec![Message::Hello(hello)]);
        }
        let certified = self.votor.highest_certified();
        rejoin.tally(self.now, committee, (finalized, certified));
        let needed = rejoin.is_needed(self.now, committee, progress_at, self.presence.heard_stake());
        let (bearings, fence, log_fence) = (rejoin.bearings(), rejoin.fence(), rejoin.log_fence());
        self.last_receipt = rejoin.last_receipt();

        self.update_phase(bearings);
        if self.phase != Phase::Observing {
            return;
        }
        if let Some(fence) = fence.filter(|fence| self.votor.ready_window().first() >= fence.slot) {
            self.effects.write(Record::Fence(fence.slot));
            self.start_voting(
                fence.slot,
                if fence.is_sure { Counter::Fenced } else { Counter::ResumedFromLog },
            );
            self.effects.note(Note::Fenced(fence.slot));
        } else if let Some(log_fence) = log_fence.filter(|_| needed) {
            // Peers keep no votes in earlier slots, so there they could not have shown us any.
            let kept_from = (certified + 1).saturating_sub(SLOTS_KEPT_BELOW_READY).max(finalized + 1);
            self.start_voting(log_fence.max(kept_from), Counter::ResumedFromLog);
            self.leadership.on_resumed(self.now, self.timing);
            self.recovery.stalled_at = self.now;
        }
    }

    fn start_voting(&mut self, from: Slot, why: Counter) {
        (self.rejoin, self.voting_from) = (None, Some(from));
        self.effects.count(why, 1);
        self.votor.vote_from(from);
        self.update_phase(Some(0));
    }

    /// `known_final` is how far the peers said that the chain had come, once they have.
    fn update_phase(&mut self, known_final: Option<Slot>) {
        let tip = self.ledger.tip().slot;
        let caught_up = match self.phase {
            Phase::CatchingUp => {
                known_final.is_some_and(|slot| tip >= slot)
                    && self.votor.finalized().slot <= tip + CAUGHT_UP_SLOTS
            }
            Phase::Observing | Phase::Voting => !self.is_behind(),
        };
        let phase = match (caught_up, self.voting_from) {
            (false, _) => Phase::CatchingUp,
            (true, None) => Phase::Observing,
            (true, Some(_)) => Phase::Voting,
        };
        if std::mem::replace(&mut self.phase, phase) != phase {
            self.effects.note(Note::Phase(phase));
        }
        // A receipt does not wait for a sync, so after a power cut nobody may know that its block was final. We may have
        // to vote for it to be so again, but must not answer from before it.
        let serving = caught_up && self.last_receipt.is_some_and(|slot| tip >= slot);
        if std::mem::replace(&mut self.serving, serving) != serving {
            self.effects.note(Note::Serving(serving));
        }
    }

    pub(crate) fn on_welcome(&mut self, from: ValidatorId, welcome: &Welcome) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.nonce() == welcome.nonce) else {
            return;
        };
        rejoin.on_answer(from, welcome);
        match welcome.forgotten.filter(|signed| rejoin.has_forgotten(&signed.vote)) {
            Some(signed) if self.verifier.check_vote(self.me, &signed) => self.distrust_log(),
            Some(_) => self.blame(from),
            None => {}
        }
    }

    /// A certificate shows our votes just as well as a peer can.
    pub(crate) fn check_log_against(&mut self, certificate: &Certificate) {
        let Some(rejoin) = &self.rejoin else { return };
        let Certificate { claim, votes, fallback_votes } = certificate;
        let forgotten = [(Some(claim.vote()), votes), (claim.fallback_vote(), fallback_votes)].into_iter().any(|part| {
            matches!(part, (Some(vote), Some(votes)) if votes.signers.contains(self.me) && rejoin.has_forgotten(&vote))
        });
        if forgotten {
            self.distrust_log();
        }
    }

    fn distrust_log(&mut self) {
        self.effects.count(Counter::OldDisk, 1);
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.distrust_log();
        }
    }

    fn latest_notar_vote(&self) -> Slot {
        let mut open = self.votor.finalized().slot + 1..=self.votor.ready_window().last();
        open.rfind(|&slot| matches!(self.votor.first_vote(slot), Some(Vote::Notar(_)))).unwrap_or(0)
    }

    pub(crate) fn answer_hello(&mut self, peer: ValidatorId, hello: &Hello) {
        // One that knows it has forgotten would understate how far the chain has come.
        let lost = self
            .rejoin
            .as_ref()
            .is_some_and(|rejoin| rejoin.log_fence().is_none() && rejoin.bearings().is_none());
        if lost || !self.may_inform(peer) {
            return;
        }
        let certified = self.votor.highest_certified();
        let forgotten =
            self.votor.votes_since(peer, hello.from).find(|signed| !hello.votes.contains(&signed.vote));

        let mut certificates = self.finality_certificates();
        let finalized = certificates.first().map_or(0, |certificate| certificate.claim.slot());
        certificates
            .extend(self.votor.certificates(certified).next().filter(|_| certified > finalized).cloned());
        let certified = certificates.last().map_or(0, |certificate| certificate.claim.slot());
        let mut messages: Vec<_> =
            certificates.into_iter().map(|it| Message::Certificate(Box::new(it))).collect();
        messages.push(Message::Welcome(Box::new(Welcome {
            nonce: hello.nonce,
            finalized,
            certified,
            voted: self.latest_notar_vote(),
            voting: self.voting_from.is_some(),
            forgotten,
        })));
        messages.extend(self.rejoin.as_ref().and_then(|rejoin| rejoin.greet(peer)).map(Message::Hello));
        self.effects.send_all(Recipients::One(peer), messages);
    }
}
