//! From a start to a first vote: whether we vote, and whether we answer clients. Also helps others with their starts.

mod rejoin;

use tidewater_chain::{Certificate, Record, Recovered, Slot, ValidatorId, Vote};
use tidewater_votor::{SLOTS_KEPT_BELOW_READY, Votor};

use self::rejoin::Rejoin;
use crate::context::Context;
use crate::policy::lifecycle::CAUGHT_UP_SLOTS;
use crate::view::View;
use crate::{Counter, Forged, Hello, Message, Note, Phase, Recipients, Welcome};

#[derive(Debug)]
enum Life {
    /// It has yet to learn where it may vote.
    Rejoining(Box<Rejoin>),
    /// It votes and leads from `first_slot` on. Its earlier self gave no receipt beyond `last_receipt`.
    Joined { first_slot: Slot, last_receipt: Option<Slot> },
    /// It does nothing more.
    Halted,
}

/// We have begun to vote, from this slot on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Joined {
    /// Beyond all that our earlier self could have signed.
    AtFence(Slot),
    /// In the midst of it, because the chain cannot move without us.
    FromLog(Slot),
}

#[derive(Debug)]
pub(crate) struct Lifecycle {
    life: Life,
    /// What the driver was last told.
    phase: Phase,
    serving: bool,
}

impl Lifecycle {
    pub(crate) fn new(cx: &Context, nonce: u128, log: &Recovered) -> Self {
        let rejoin = Rejoin::new(cx.me, cx.committee().size(), cx.timing, nonce, cx.tip_slot, log);
        Self { life: Life::Rejoining(Box::new(rejoin)), phase: Phase::CatchingUp, serving: false }
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.serving
    }

    pub(crate) fn is_halted(&self) -> bool {
        matches!(self.life, Life::Halted)
    }

    /// The first slot that we may vote or lead in, while we do.
    pub(crate) fn voting_from(&self) -> Option<Slot> {
        match (&self.life, self.phase) {
            (&Life::Joined { first_slot, .. }, Phase::Voting) => Some(first_slot),
            _ => None,
        }
    }

    /// Where we will vote again, while we have the chain and are waiting for that.
    pub(crate) fn awaited_fence(&self) -> Option<Slot> {
        self.rejoin()?.fence().map(|fence| fence.slot).filter(|_| self.phase == Phase::Observing)
    }

    /// Whether a certificate in `slot` shows who is voting now. To one who has just started, the certificates of a chain
    /// that stopped long ago look new.
    pub(crate) fn is_news(&self, slot: Slot) -> bool {
        self.rejoin().is_none_or(|rejoin| rejoin.is_news(slot))
    }

    fn rejoin(&self) -> Option<&Rejoin> {
        if let Life::Rejoining(rejoin) = &self.life { Some(rejoin) } else { None }
    }

    pub(crate) fn halt(&mut self) {
        self.life = Life::Halted;
    }

    /// To be called on every tick.
    pub(crate) fn advance(&mut self, cx: &mut Context, view: View) -> Option<Joined> {
        let (votor, certified_at) = (view.votor(), view.consensus.progress().certified_at());
        let Life::Rejoining(rejoin) = &mut self.life else {
            self.update_phase(cx, view);
            return None;
        };
        if let Some((hello, to)) = rejoin.poll_hello(cx.now, cx.now >= certified_at + cx.timing.overdue) {
            cx.effects.send_all(Recipients::Many(to.into()), vec![Message::Hello(hello)]);
        }
        let (finalized, certified) = (votor.finalized().slot, votor.highest_certified());
        rejoin.tally(cx.now, cx.committee(), (finalized, certified));
        let needed =
            rejoin.is_needed(cx.now, cx.committee(), certified_at, view.peers.presence().heard_stake());
        let (fence, log_fence, last_receipt) = (rejoin.fence(), rejoin.log_fence(), rejoin.last_receipt());
        self.update_phase(cx, view);
        if self.phase != Phase::Observing {
            return None;
        }
        let joined = if let Some(fence) = fence.filter(|fence| votor.ready_window().first() >= fence.slot) {
            cx.effects.write(Record::Fence(fence.slot));
            cx.effects.count(if fence.is_sure { Counter::Fenced } else { Counter::ResumedFromLog }, 1);
            cx.effects.note(Note::Fenced(fence.slot));
            Joined::AtFence(fence.slot)
        } else {
            let log_fence = log_fence.filter(|_| needed)?;
            cx.effects.count(Counter::ResumedFromLog, 1);
            // Peers keep no votes in earlier slots, so there they could not have shown us any.
            let kept_from = (certified + 1).saturating_sub(SLOTS_KEPT_BELOW_READY).max(finalized + 1);
            Joined::FromLog(log_fence.max(kept_from))
        };
        let (Joined::AtFence(first_slot) | Joined::FromLog(first_slot)) = joined;
        self.life = Life::Joined { first_slot, last_receipt };
        self.update_phase(cx, view);
        Some(joined)
    }

    fn update_phase(&mut self, cx: &mut Context, view: View) {
        let tip = view.ledger().tip().slot;
        let (known_final, last_receipt, phase_if_caught_up) = match &self.life {
            Life::Rejoining(rejoin) => (rejoin.bearings(), rejoin.last_receipt(), Phase::Observing),
            Life::Joined { last_receipt, .. } => (Some(0), *last_receipt, Phase::Voting),
            Life::Halted => return,
        };
        let caught_up = match self.phase {
            Phase::CatchingUp => {
                known_final.is_some_and(|slot| tip >= slot)
                    && view.votor().finalized().slot <= tip + CAUGHT_UP_SLOTS
            }
            Phase::Observing | Phase::Voting => !view.blocks.is_behind(view.votor()),
        };
        let phase = if caught_up { phase_if_caught_up } else { Phase::CatchingUp };
        if std::mem::replace(&mut self.phase, phase) != phase {
            cx.effects.note(Note::Phase(phase));
        }
        // A receipt does not wait for a sync, so after a power cut nobody may know that its block was final. We may have
        // to vote for it to be so again, but must not answer from before it.
        let serving = caught_up && last_receipt.is_some_and(|slot| tip >= slot);
        if std::mem::replace(&mut self.serving, serving) != serving {
            cx.effects.note(Note::Serving(serving));
        }
    }

    /// Takes an answer to our hello. It is an error if that shows a vote that we never signed.
    pub(crate) fn on_welcome(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        it: &Welcome,
    ) -> Result<(), Forged> {
        let Life::Rejoining(rejoin) = &mut self.life else { return Ok(()) };
        if rejoin.nonce() != it.nonce {
            return Ok(());
        }
        rejoin.on_answer(from, it);
        match it.forgotten.filter(|signed| rejoin.has_forgotten(&signed.vote)) {
            Some(signed) if cx.verifier.check_vote(cx.me, &signed) => distrust_log(cx, rejoin),
            Some(_) => return Err(Forged),
            None => {}
        }
        Ok(())
    }

    /// A certificate shows our votes just as well as a peer can.
    pub(crate) fn on_certified(&mut self, cx: &mut Context, certificate: &Certificate) {
        let Life::Rejoining(rejoin) = &mut self.life else { return };
        let Certificate { claim, votes, fallback_votes } = certificate;
        rejoin.on_certified(cx.now, claim.slot());
        let parts =
            [Some(claim.vote()).zip(votes.as_ref()), claim.fallback_vote().zip(fallback_votes.as_ref())];
        if parts.iter().flatten().any(|(vote, it)| it.signers.contains(cx.me) && rejoin.has_forgotten(vote)) {
            distrust_log(cx, rejoin);
        }
    }

    /// One that knows it has forgotten would understate how far the chain has come.
    pub(crate) fn can_answer_hellos(&self) -> bool {
        self.rejoin().is_none_or(|rejoin| rejoin.log_fence().is_some() || rejoin.bearings().is_some())
    }

    pub(crate) fn answer_hello(&self, cx: &mut Context, votor: &Votor, peer: ValidatorId, hello: &Hello) {
        let (finality, certified) = (votor.finality(), votor.highest_certified());
        let mut certificates: Vec<_> = finality.iter().flat_map(|it| it.certificates()).cloned().collect();
        let finalized = certificates.first().map_or(0, |certificate| certificate.claim.slot());
        certificates.extend(votor.certificates(certified).next().filter(|_| certified > finalized).cloned());
        let welcome = Welcome {
            nonce: hello.nonce,
            finalized,
            certified: certificates.last().map_or(0, |certificate| certificate.claim.slot()),
            voted: latest_notar_vote(votor),
            voting: matches!(self.life, Life::Joined { .. }),
            forgotten: votor.votes_since(peer, hello.from).find(|signed| !hello.votes.contains(&signed.vote)),
        };
        let mut messages: Vec<_> =
            certificates.into_iter().map(|it| Message::Certificate(Box::new(it))).collect();
        messages.push(Message::Welcome(Box::new(welcome)));
        messages.extend(self.rejoin().and_then(|rejoin| rejoin.greet(peer)).map(Message::Hello));
        cx.effects.send_all(Recipients::One(peer), messages);
    }
}

fn distrust_log(cx: &mut Context, rejoin: &mut Rejoin) {
    cx.effects.count(Counter::OldDisk, 1);
    rejoin.distrust_log();
}

fn latest_notar_vote(votor: &Votor) -> Slot {
    let mut open = votor.finalized().slot + 1..=votor.ready_window().last();
    open.rfind(|&slot| matches!(votor.first_vote(slot), Some(Vote::Notar(_)))).unwrap_or(0)
}

#[cfg(test)]
mod tests;
