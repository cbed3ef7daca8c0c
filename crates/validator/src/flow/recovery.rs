//! Recovers lost votes and certificates in about a round trip, where the white paper waits ten seconds (3.3).
//!
//! With 39% of the stake silent, every remaining vote is needed. So on every tick a validator works out what its pool
//! [lacks](Lack), and when that should have come. For what is overdue it asks the voters that it has not heard from, and
//! a few others who may have the certificate. If nothing has been certified for a second, it also sends its own votes to
//! all again.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{Certificate, Claim, SignedVote, Signers, Slot, ValidatorId, Vote, Window};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::voting::bundle;
use crate::message::{CLAIMS_PER_MESSAGE, SLICES_PER_MESSAGE, VOTES_PER_MESSAGE};
use crate::{Ask, Counter, Message, Phase, Recipients, Time, Validator};

/// How many slots one [`Ask`] covers.
const ASK_SLOTS: u64 = 16;

/// How many more stretches of that length are asked for at once, by one who lacks a long run of certificates.
const FURTHER_ASKS: usize = 4;

/// How many are asked at a time, of those whose vote is missing and of all.
const MISSING_VOTERS_ASKED: usize = 12;
const OTHERS_ASKED: usize = 2;

/// How many voters for other blocks are shown our slices at a time.
const RIVALS_SHOWN: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    /// When the pool last got a certificate.
    pub(crate) progress_at: Time,
    /// When the chain was last [stalled](Validator::is_stalled).
    pub(crate) stalled_at: Time,
    /// The slots that we voted in and that are not settled, with the time of our last vote in each.
    open: BTreeMap<Slot, Time>,
    /// The slot that the chain was waiting for on the last tick, and since when.
    certified_below: Slot,
    pub(crate) waiting_since: Time,
    next_ask: Time,
    next_resend: Time,
}

impl Recovery {
    pub(crate) fn on_own_vote(&mut self, now: Time, slot: Slot) {
        self.open.insert(slot, now);
    }
}

/// A certificate that the pool lacks.
struct Lack {
    /// The first slot whose votes or certificates would help.
    slot: Slot,
    /// When we should have it.
    due: Time,
    /// The vote that we await from others, if we could make the certificate ourselves.
    awaited: Option<Vote>,
}

impl Validator {
    /// The slot that the chain is waiting for. One before the ready window may never get a certificate, and needs none.
    pub(crate) fn first_uncertified(&self) -> Slot {
        let from = self.votor.ready_window().first().max(self.votor.finalized().slot + 1);
        (from..).find(|&slot| !self.votor.is_certified(slot)).expect("only so many slots are certified")
    }

    /// Whether no certificate has formed for much too long.
    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        now >= self.recovery.progress_at + self.timing.standstill * 2
    }

    pub(crate) fn recover_votes(&mut self) {
        let (now, timing) = (self.now, self.timing);
        if self.is_stalled(now) {
            self.recovery.stalled_at = now;
        }
        let uncertified = self.first_uncertified();
        if std::mem::replace(&mut self.recovery.certified_below, uncertified) != uncertified {
            self.recovery.waiting_since = now;
        }
        // Once the chain has left a window, its slots are made final by a later block and need no more votes.
        let settled_below = (self.votor.finalized().slot + 1).max(self.votor.ready_window().first() - 1);
        self.recovery.open.retain(|&slot, _| slot >= settled_below && !self.votor.is_skip_certified(slot));

        if now >= self.recovery.next_ask {
            self.ask_for_overdue();
        }
        if self.phase != Phase::Voting {
            return;
        }
        if now >= (self.recovery.progress_at + timing.standstill).max(self.recovery.next_resend) {
            // As often as we would otherwise say that we are ready, so it costs no more datagrams.
            self.recovery.next_resend = now + timing.patience;
            self.effects.count(Counter::Standstills, 1);
            let first =
                Window::of(self.recovery.certified_below).first().max(self.votor.finalized().slot + 1);
            let slots = first..self.votor.ready_window().plus(SKIP_AHEAD_WINDOWS).last() + 1;
            self.broadcast_votes(&self.own_votes(slots, 2 * VOTES_PER_MESSAGE));
            self.show_slices(self.recovery.certified_below);
        }
    }

    /// A leader can give each half of the network a block of its own, so that nobody sees it equivocate (white paper
    /// Example 44). The stall would then have no evidence, so we show our slices to some who voted for another block.
    fn show_slices(&mut self, slot: Slot) {
        let ours = self.votor.first_vote(slot);
        let votes = self.votor.first_round(slot).into_iter().map(|(vote, _)| vote);
        let rivals = votes.filter(|&vote| matches!(vote, Vote::Notar(_)) && Some(vote) != ours);
        let voters: Vec<_> =
            rivals.flat_map(|vote| self.votor.voters(&vote).iter().collect::<Vec<_>>()).collect();
        if !voters.is_empty() {
            let slices: Vec<_> = self.assembler.signed_slices(slot).collect();
            let messages =
                slices.chunks(SLICES_PER_MESSAGE).map(|some| Message::Slices(some.to_vec())).collect();
            let to = voters.choose_multiple(&mut self.rng, RIVALS_SHOWN).copied().collect();
            self.effects.send_all(Recipients::Many(to), messages);
        }
    }

    /// The certificate that our earliest unanswered vote should have led to.
    fn lack_of_outcome(&self) -> Option<Lack> {
        let mut open = self.recovery.open.iter().map(|(&slot, &at)| (slot, at + self.timing.patience));
        let (slot, due) = open.find(|&(_, due)| self.now >= due)?;
        let ours = self.votor.votes_of(self.me, slot).into_iter().map(|signed| signed.vote).max();
        Some(Lack { slot, due, awaited: ours.filter(|_| self.gets_all_votes(slot)) })
    }

    /// The chain's next certificate. It is due at once if others seem to have it.
    fn lack_of_progress(&self) -> Lack {
        let is_overtaken = self.is_left_out() || self.is_trailing();
        let due = if is_overtaken { self.now } else { self.recovery.waiting_since + self.timing.overdue };
        Lack { slot: self.recovery.certified_below, due, awaited: None }
    }

    /// Whether the others are skipping our window without us, and a certificate may have passed us by. We have no vote
    /// there to grow overdue, and if we lead next they are already waiting.
    fn is_left_out(&self) -> bool {
        let slot = self.recovery.certified_below;
        let is_skipping = || self.committee().reaches(self.votor.skip_stake(slot), 40);
        let has_skipped = |other| other != slot && self.votor.is_skip_certified(other);
        self.votor.first_vote(slot).is_none() && (Window::of(slot).slots().any(has_skipped) || is_skipping())
    }

    /// Whether the chain has gone far past a slot that we have no certificate for, with nothing final to jump to.
    fn is_trailing(&self) -> bool {
        self.votor.highest_certified() >= self.recovery.certified_below + 2 * ASK_SLOTS
    }

    /// The current leader, who may be us, has built on a parent that is not ready here. This is the first certificate
    /// that we lack between that parent and the window.
    fn lack_of_parent(&self) -> Option<Lack> {
        let window = self.votor.ready_window();
        let held = self.blocks.in_slot(window.first()).next().map(|block| block.header().parent);
        let arriving = || self.incoming.get(&window.first())?.parent();
        let parent = held.or_else(arriving).or_else(|| self.leadership.parent_in(window.first()))?;
        if self.votor.first_vote(window.first()).is_some()
            || self.votor.is_parent_ready(window, parent)
            || parent.slot < self.votor.finalized().slot
        {
            return None;
        }
        let is_certified =
            parent == self.votor.finalized() || !self.votor.wants(&Claim::NotarFallback(parent));
        let unskipped =
            (parent.slot..window.first()).skip(1).find(|&slot| !self.votor.is_skip_certified(slot));
        let slot = if is_certified { unskipped? } else { parent.slot };
        Some(Lack { slot, due: self.now, awaited: None })
    }

    fn ask_for_overdue(&mut self) {
        let lacks = [self.lack_of_outcome(), Some(self.lack_of_progress()), self.lack_of_parent()];
        let overdue = || lacks.iter().flatten().filter(|lack| self.now >= lack.due);
        let Some(earliest) = overdue().map(|lack| lack.slot).min() else { return };
        // One question covers them all, and the window in play with the slot before it.
        let in_play = Window::of(self.recovery.certified_below).first() - 1;
        let from = earliest.min(in_play).max(self.votor.finalized().slot + 1);
        let missing: Vec<_> =
            overdue().filter_map(|lack| lack.awaited).flat_map(|vote| self.missing_voters(vote)).collect();

        self.recovery.next_ask = self.now + self.timing.retry + self.timing.tick.mul_f32(self.rng.random());
        let mut asked: Signers =
            missing.choose_multiple(&mut self.rng, MISSING_VOTERS_ASKED).copied().collect();
        asked.extend(self.peers.choose_multiple(&mut self.rng, OTHERS_ASKED).copied());
        self.effects.count(Counter::Asks, 1);
        self.effects.send_all(Recipients::Many(asked.iter().collect()), vec![self.ask_from(from)]);
        if self.is_trailing() {
            self.ask_beyond(from);
        }
    }

    /// Asks one peer each for the stretches after the one that begins at `from`.
    fn ask_beyond(&mut self, from: Slot) {
        let further = (from..=self.votor.highest_certified()).step_by(ASK_SLOTS as usize).skip(1);
        let heard = self.heard_peers();
        for from in further.take(FURTHER_ASKS) {
            let Some(&peer) = heard.choose(&mut self.rng) else { return };
            self.effects.send(peer, self.ask_from(from));
        }
    }

    fn ask_from(&self, from: Slot) -> Message {
        let held = (from..from + ASK_SLOTS).flat_map(|slot| self.votor.certificates(slot));
        let held = held.map(|certificate| certificate.claim).take(CLAIMS_PER_MESSAGE).collect();
        Message::Ask(Ask { finalized: self.votor.finalized().slot, from, held })
    }

    /// The peers that are voting, and have not cast the like of `vote`.
    fn missing_voters(&self, vote: Vote) -> Vec<ValidatorId> {
        let alike = match vote {
            Vote::NotarFallback(block) => vec![Vote::Notar(block), vote],
            Vote::Skip(slot) | Vote::SkipFallback(slot) => vec![Vote::Skip(slot), Vote::SkipFallback(slot)],
            Vote::Notar(_) | Vote::Final(_) => vec![vote],
        };
        let voters: Vec<_> = alike.iter().map(|vote| self.votor.voters(vote)).collect();
        let mut missing = self.heard_peers();
        missing.retain(|&peer| !voters.iter().any(|voters| voters.contains(peer)));
        missing
    }

    /// Our synced votes in `slots`, the earliest first.
    fn own_votes(&self, slots: Range<Slot>, most: usize) -> Vec<SignedVote> {
        slots.flat_map(|slot| self.votor.votes_of(self.me, slot)).take(most).collect()
    }

    pub(crate) fn answer_ask(&mut self, peer: ValidatorId, ask: &Ask) {
        if !self.may_inform(peer) {
            return;
        }
        let finalized = self.votor.finalized().slot;
        let slots = ask.from.max(finalized + 1)..ask.from.saturating_add(ASK_SLOTS);
        let lacking = slots.clone().flat_map(|slot| self.votor.certificates(slot));
        let mut certificates: Vec<_> =
            lacking.filter(|held| !ask.held.contains(&held.claim)).cloned().collect();
        if finalized > ask.finalized {
            certificates.extend(self.finality_certificates());
        }
        // So that the asker learns how much more it lacks.
        let highest = self.votor.highest_certified();
        if highest >= slots.end.saturating_add(ASK_SLOTS) && highest > finalized {
            certificates.extend(self.votor.certificates(highest).next().cloned());
        }
        // A skip certificate does not end the need for a slot's votes: a later slot of its window may be waiting for a
        // notar-fallback certificate in it (Definition 16).
        let open = slots.clone().find(|&slot| !ask.held.contains(&Claim::Skip(slot)));
        let open_from = open.map_or(slots.end, |slot| Window::of(slot).first().max(slots.start));
        let mut messages = bundle(&self.own_votes(open_from..slots.end, 2 * VOTES_PER_MESSAGE));
        messages
            .extend(certificates.into_iter().map(|certificate| Message::Certificate(Box::new(certificate))));
        self.effects.send_all(Recipients::One(peer), messages);
    }

    pub(crate) fn answer_one_round(&mut self, peer: ValidatorId, slot: Slot) {
        if let Some(certificate) = self.one_round_certificate(slot).cloned()
            && self.may_inform(peer)
        {
            self.effects.send(peer, Message::Certificate(Box::new(certificate)));
        }
    }

    pub(crate) fn one_round_certificate(&self, slot: Slot) -> Option<&Certificate> {
        self.votor.certificates(slot).find(|held| matches!(held.claim, Claim::FastFinal(_)))
    }

    /// What proves our highest final block.
    pub(crate) fn finality_certificates(&self) -> Vec<Certificate> {
        self.votor.finality().iter().flat_map(|finality| finality.certificates()).cloned().collect()
    }
}
