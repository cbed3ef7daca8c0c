//! The read barrier, as in Raft's ReadIndex: finds a height that covers every block that was final before the question.
//!
//! A round sends hellos with a fresh nonce. Each answer names a slot beyond which its sender has voted for no block, and counts
//! once every slot from our ledger's tip to that one has a skip certificate, or the tip has reached it. The barrier is passed when
//! 60% of the stake counts.
//!
//! *It is never too low.* A block is final by its own certificates or a descendant's, which take notar votes from 60%. Those
//! voters share a correct validator with the 60% that count, and it answered after it had voted. No block in a slot with a
//! skip certificate is final by its own certificates.
//!
//! *Byzantine stake cannot hold it up.* One that names too high a slot is merely not counted. Correct validators have 60%
//! without it, and the final chain passes their slots as long as it grows.
//!
//! *Rounds overlap while finality is slow.* A question would otherwise wait for finality twice: in the round before, and in its own.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Committee, Header, SLOTS_PER_WINDOW, Slot, ValidatorId, quorum};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::context::Context;
use crate::lifecycle::Lifecycle;
use crate::policy::barrier::{OPEN_ROUNDS, QUESTION_LIFE, RETRY, SMALL_INTERVALS, TICK, TIME_PER_PEER};
use crate::poll::Poll;
use crate::view::View;
use crate::{Command, Counter, Hello, Message, Recipients, Time, Welcome};

#[derive(Debug, Default)]
pub(crate) struct Barrier {
    /// The last question, if it came after the last round began.
    waiting: Option<u64>,
    asked_at: Time,
    ticked_at: Time,
    /// Those that have not passed, oldest first. Only the last sends hellos.
    rounds: Vec<Round>,
    /// When the last round began that has sent any.
    began_at: Option<Time>,
    /// What [`skipped_through`] last gave. It stays true as the tip moves.
    skipped_through: Slot,
}

#[derive(Debug)]
struct Round {
    /// The last question that came before it began.
    ticket: u64,
    nonce: u128,
    /// Who is asked.
    committee: Arc<Committee>,
    /// Whether every peer has been sent a hello.
    has_gone_round: bool,
    /// What [`last_notar_slot`] makes of each validator's answer.
    poll: Poll<Slot>,
}

impl Barrier {
    /// If it can, a round begins at once.
    pub(crate) fn on_question(&mut self, cx: &mut Context, view: View, lifecycle: &Lifecycle, ticket: u64) {
        (self.waiting, self.asked_at) = (Some(ticket), cx.now);
        if self.is_free(cx, view.committee()) {
            self.tick(cx, view, lifecycle);
        }
    }

    /// Rounds that are under way begin again as one, among the new committee.
    pub(crate) fn begin_epoch(&mut self) {
        self.waiting = self.waiting.or(self.rounds.last().map(|round| round.ticket));
        self.rounds.clear();
    }

    pub(crate) fn on_welcome(&mut self, from: ValidatorId, welcome: &Welcome) {
        // One that does not vote yet may be on an old disk.
        let answered = self.rounds.iter().position(|it| it.nonce == welcome.nonce && welcome.voting);
        // It was given after the earlier rounds began, too.
        for round in &mut self.rounds[..answered.map_or(0, |place| place + 1)] {
            round.poll.answer_mut(from).get_or_insert(last_notar_slot(welcome));
        }
    }

    /// When it needs a tick, if the validator's own has not come by then.
    pub(crate) fn deadline(&self) -> Option<Time> {
        (self.waiting.is_some() || !self.rounds.is_empty()).then(|| self.ticked_at + TICK)
    }

    /// To be called on every tick, and at the [deadline](Self::deadline).
    pub(crate) fn tick(&mut self, cx: &mut Context, view: View, lifecycle: &Lifecycle) {
        self.ticked_at = cx.now;
        if cx.now >= self.asked_at + QUESTION_LIFE {
            (self.waiting, self.rounds) = (None, Vec::new());
        }
        let is_free = self.is_free(cx, view.committee());
        let begun = self.waiting.take_if(|_| is_free);
        if let Some(ticket) = begun {
            let (committee, nonce) = (view.committee().clone(), cx.rng.random());
            let poll = Poll::new(cx, &committee);
            self.rounds.push(Round { ticket, nonce, committee, has_gone_round: false, poll });
            cx.effects.count(Counter::BarrierRounds, 1);
        }
        // We may begin to vote only in the midst of a round, and our stake may be needed.
        if let Some(round) = self.rounds.last().filter(|it| it.poll.answer(cx.me).is_none()) {
            self.on_welcome(cx.me, &lifecycle.welcome(view.votor(), round.nonce).0);
        }
        if !self.rounds.is_empty() {
            self.skipped_through = skipped_through(cx, view);
        }
        self.settle(cx, view.ledger().tip());
        let Some(round) = self.rounds.last_mut() else { return };
        if begun.is_some() {
            self.began_at = Some(cx.now);
        }
        let retry = retry_interval(cx, &round.committee);
        let called = round.poll.call(cx, retry, |_, answer| answer.is_none());
        round.has_gone_round |= called.is_empty();
        if !called.is_empty() {
            let hello = Message::Hello(Box::new(Hello::for_barrier(round.nonce)));
            cx.effects.send_all(Recipients::Many(called.into()), vec![hello]);
        }
    }

    /// Ends the rounds in which enough answers count. To be called after an answer, and when the ledger has a new `tip`.
    pub(crate) fn settle(&mut self, cx: &mut Context, tip: &Header) {
        let reached = tip.slot.max(self.skipped_through);
        let is_passed = |Round { committee, poll, .. }: &Round| {
            committee.reaches(poll.stake(committee, |&slot| slot <= reached), quorum::CERTIFICATE)
        };
        if let Some(place) = self.rounds.iter().rposition(is_passed) {
            cx.effects.push(Command::BarrierPassed { ticket: self.rounds[place].ticket, height: tip.height });
            self.rounds.drain(..=place);
        }
    }

    fn is_free(&self, cx: &Context, committee: &Committee) -> bool {
        let gap = match self.rounds.last() {
            None => interval(committee),
            Some(last) if last.has_gone_round && self.rounds.len() < OPEN_ROUNDS => {
                retry_interval(cx, committee)
            }
            Some(_) => return false,
        };
        self.began_at.is_none_or(|at| cx.now >= at + gap)
    }
}

/// While a round is open, a peer is sent a hello so seldom.
fn retry_interval(cx: &Context, committee: &Committee) -> Duration {
    cx.spaced(RETRY).max(interval(committee))
}

/// The least time from the start of one round to that of the next.
fn interval(committee: &Committee) -> Duration {
    let ([shortest, longest], for_all) = (SMALL_INTERVALS, TIME_PER_PEER * committee.size() as u32);
    (2 * for_all).clamp(shortest, longest).max(for_all)
}

/// Every slot after our ledger's tip, up to this one, has a skip certificate.
fn skipped_through(cx: &Context, view: View) -> Slot {
    let (votor, tip) = (view.votor(), view.ledger().tip().slot);
    let (window, finalized) = (votor.ready_window(), votor.finalized());
    // In a long stall the early certificates are no longer kept, but `ParentReady` stands for them.
    let is_ready = finalized.slot == tip && votor.is_parent_ready(window, finalized);
    let known = if is_ready { window.first() - 1 } else { tip };
    cx.chain.timeline().after(known).take_while(|&slot| votor.is_skip_certified(slot)).last().unwrap_or(known)
}

/// The sender has cast no notar vote beyond this slot.
///
/// It may have lost some votes with a disk. It has then passed a fence, which lies [`SKIP_AHEAD_WINDOWS`] beyond them, and holds
/// a certificate for the slot before that. To go by `certified` itself would wait out every window that is skipped ahead.
fn last_notar_slot(welcome: &Welcome) -> Slot {
    let forgotten = welcome.certified.saturating_sub(SKIP_AHEAD_WINDOWS * SLOTS_PER_WINDOW);
    welcome.finalized.max(welcome.voted).max(forgotten)
}

#[cfg(test)]
mod tests;
