//! Recovers lost votes and certificates in about a round trip, where the white paper waits ten seconds (3.3).
//!
//! With 39% of the stake silent, every remaining vote is needed. So on every tick a validator works out what its pool
//! [lacks](Lack), and when that should have come. For what is overdue it asks the voters that it has not heard from, and
//! a few others who may have the certificate. While the network is overloaded it asks ever less often for the same
//! slot, for late is not lost.
//!
//! This only saves time. [The standstill](super::standstill) gets the chain going without it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{BlockId, Claim, SignedVote, Slot, ValidatorId, ValidatorSet, Vote, Window, quorum};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use super::collectors::{self, Round};
use super::outlook::Outlook;
use crate::context::Context;
use crate::message::CLAIMS_PER_MESSAGE;
use crate::peers::Peers;
use crate::policy::consensus::{
    ASK_SLOTS, GAPS_ASKED, MISSING_VOTERS_ASKED, OTHERS_ASKED, STRETCHES_SEARCHED, VOTES_RESENT,
};
use crate::{Ask, Counter, Message, Recipients, Time};

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The slots that we voted in and that are not settled, with the time of our last vote in each.
    open: BTreeMap<Slot, Time>,
    asked_at: Option<Time>,
    next_ask: Time,
    /// The earliest slot that something is overdue in, and how long we waited after the last ask for that.
    lacking: Option<Slot>,
    gap: Duration,
    searched_at: Option<Time>,
    /// The ready window on the last tick.
    ready: Option<Window>,
}

/// An overdue certificate.
struct Lack {
    /// The first slot whose votes or certificates would help.
    slot: Slot,
    /// The vote that we await from others, if we could make the certificate ourselves.
    awaited: Option<Vote>,
}

impl Recovery {
    pub(super) fn on_own_vote(&mut self, now: Time, slot: Slot) {
        self.open.insert(slot, now);
    }

    pub(super) fn ask_for_overdue(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        outlook: Outlook,
        parent: Option<BlockId>,
        is_swamped: bool,
    ) {
        let Outlook { votor, progress } = outlook;
        // Once the chain has left a window, its slots are made final by a later block and need no more votes.
        let settled_below = (votor.finalized().slot + 1).max(votor.ready_window().first() - 1);
        self.open.retain(|&slot, _| slot >= settled_below && !votor.is_skip_certified(slot));
        let retry = cx.spaced(cx.timing.retry);
        if self.searched_at.is_none_or(|at| cx.now >= at + retry) {
            self.searched_at = Some(cx.now);
            ask_for_gaps(cx, peers, outlook);
        }
        if self.ready.replace(votor.ready_window()).is_some_and(|it| it.plus(1) < votor.ready_window()) {
            ask_ahead(cx, peers, votor);
        }
        let of_parent = parent.and_then(|parent| lack_of_parent(votor, parent));
        let lacks = [
            self.lack_of_outcome(cx, outlook),
            lack_of_progress(cx, outlook),
            lack_of_skip(outlook),
            of_parent,
        ];
        let earliest = lacks.iter().flatten().map(|lack| lack.slot).min();
        if std::mem::replace(&mut self.lacking, earliest) != earliest {
            (self.gap, self.next_ask) = (Duration::ZERO, self.next_ask.min(cx.now + cx.timing.retry));
        }
        let is_due = cx.now >= self.next_ask && self.asked_at.is_none_or(|at| cx.now >= at + retry);
        let Some(earliest) = earliest.filter(|_| is_due) else { return };
        self.asked_at = Some(cx.now);
        // One question covers them all, and the window in play with the slot before it.
        let in_play = Window::of(progress.awaited()).first() - 1;
        let from = earliest.min(in_play).max(votor.finalized().slot + 1);
        let awaited = lacks.iter().flatten().filter_map(|lack| lack.awaited);
        let missing: ValidatorSet =
            awaited.flat_map(|vote| missing_voters(votor, peers.heard(cx.now), vote)).collect();

        let longest = if is_swamped { cx.timing.standstill } else { cx.timing.retry };
        self.gap = (self.gap * 2).clamp(cx.timing.retry, longest);
        self.next_ask = cx.now + self.gap + cx.timing.tick.mul_f32(cx.rng.random());
        let mut asked: ValidatorSet = peers
            .trusted()
            .only(|peer| missing.contains(peer))
            .draw(&mut cx.rng, MISSING_VOTERS_ASKED)
            .into_iter()
            .collect();
        asked.extend(peers.trusted().draw(&mut cx.rng, OTHERS_ASKED));
        cx.effects.count(Counter::Asks, 1);
        cx.effects.send_all(Recipients::Many(asked.iter().collect()), vec![ask_from(votor, from)]);
    }

    /// The certificate that our earliest unanswered vote should have led to.
    fn lack_of_outcome(&self, cx: &Context, outlook: Outlook) -> Option<Lack> {
        let (&slot, _) = self.open.iter().find(|&(_, &at)| cx.now >= at + cx.spaced(cx.timing.patience))?;
        let ours = outlook.votor.votes_of(cx.me, slot).into_iter().map(|signed| signed.vote).max();
        let gets_all_votes = |&vote: &Vote| {
            !outlook.relies_on_collectors(cx) || collectors::include_us(cx, slot, Round::of(vote))
        };
        Some(Lack { slot, awaited: ours.filter(gets_all_votes) })
    }
}

/// The chain's next certificate. It is due at once if others seem to have it.
fn lack_of_progress(cx: &Context, outlook: Outlook) -> Option<Lack> {
    let is_due = is_trailing(outlook) || outlook.progress.is_overdue(cx.now);
    is_due.then(|| Lack { slot: outlook.progress.awaited(), awaited: None })
}

/// The first skip certificate that may have passed us by, in the window in play or one that is skipped ahead. We have no
/// vote there to grow overdue, and if we lead next the others will be waiting as soon as that window comes up.
fn lack_of_skip(Outlook { votor, progress }: Outlook) -> Option<Lack> {
    let is_left_out = |&slot: &Slot| {
        let is_skipping = || {
            slot == progress.awaited()
                && votor.committee().reaches(votor.skip_stake(slot), quorum::SOME_ALIVE)
        };
        let has_skipped = || Window::of(slot).slots().any(|other| votor.is_skip_certified(other));
        votor.first_vote(slot).is_none() && !votor.is_certified(slot) && (has_skipped() || is_skipping())
    };
    let last = votor.ready_window().plus(SKIP_AHEAD_WINDOWS).last();
    (progress.awaited()..=last).find(is_left_out).map(|slot| Lack { slot, awaited: None })
}

/// Whether the chain has gone far past a slot that we have no certificate for, with nothing final to jump to.
fn is_trailing(outlook: Outlook) -> bool {
    outlook.votor.highest_certified() >= outlook.progress.awaited() + ASK_SLOTS
}

/// The current leader, who may be us, has built on `parent`. If that is not ready here, this is the first certificate
/// that we lack between it and the window.
fn lack_of_parent(votor: &Votor, parent: BlockId) -> Option<Lack> {
    let (window, parent) = (votor.ready_window(), votor.placed(parent));
    if votor.first_vote(window.first()).is_some()
        || votor.is_parent_ready(window, parent)
        || parent.slot < votor.finalized().slot
    {
        return None;
    }
    let is_certified = parent == votor.finalized() || !votor.wants(&Claim::NotarFallback(parent));
    let unskipped = (parent.slot..window.first()).skip(1).find(|&slot| !votor.is_skip_certified(slot));
    Some(Lack { slot: if is_certified { unskipped? } else { parent.slot }, awaited: None })
}

/// Asks one peer each for some stretches that lack certificates, outside the slots in play. Those beyond let us catch
/// up. Those before name all the blocks that we lack at once, where headers would name one to a round trip. Liars can
/// leave slots that never get one, so the search begins at random.
fn ask_for_gaps(cx: &mut Context, peers: &Peers, outlook: Outlook) {
    let votor = outlook.votor;
    let end = if is_trailing(outlook) { votor.highest_certified() } else { votor.ready_window().first() - 1 };
    let first = votor.finalized().slot + 1;
    let stretches = end.saturating_sub(first).div_ceil(ASK_SLOTS);
    let start = cx.rng.random_range(0..stretches.max(1));
    let looked_at =
        (0..stretches.min(STRETCHES_SEARCHED)).map(|it| first + (start + it) % stretches * ASK_SLOTS);
    let has_gap = |&from: &Slot| (from..end.min(from + ASK_SLOTS)).any(|slot| !votor.is_certified(slot));
    for from in looked_at.filter(has_gap).take(GAPS_ASKED) {
        let Some(peer) = peers.trusted_and_heard(cx.now).draw(&mut cx.rng, 1).pop() else { return };
        cx.effects.send(peer, ask_from(votor, from));
    }
}

/// The chain has jumped, perhaps because we were away. Windows may have been skipped ahead meanwhile, and nothing else would
/// tell us that our turn comes sooner.
fn ask_ahead(cx: &mut Context, peers: &Peers, votor: &Votor) {
    let from = votor.ready_window().plus(1).first();
    if cx.coming_leaders(from, SKIP_AHEAD_WINDOWS + 1).any(|leader| leader == cx.me) {
        let asked = peers.draw_likely(cx, OTHERS_ASKED);
        cx.effects.send_all(Recipients::Many(asked.into()), vec![ask_from(votor, from)]);
    }
}

fn ask_from(votor: &Votor, from: Slot) -> Message {
    let held = (from..from + ASK_SLOTS).flat_map(|slot| votor.certificates(slot));
    let held = held.map(|certificate| certificate.claim).take(CLAIMS_PER_MESSAGE).collect();
    Message::Ask(Ask { finalized: votor.finalized().slot, from, held })
}

/// Those of `peers` that have not cast the like of `vote`.
fn missing_voters(votor: &Votor, mut peers: Vec<ValidatorId>, vote: Vote) -> Vec<ValidatorId> {
    let alike = match vote {
        Vote::NotarFallback(block) => vec![Vote::Notar(block), vote],
        Vote::Skip(slot) | Vote::SkipFallback(slot) => vec![Vote::Skip(slot), Vote::SkipFallback(slot)],
        Vote::Notar(_) | Vote::Final(_) => vec![vote],
    };
    let voters: Vec<_> = alike.iter().map(|vote| votor.voters(vote)).collect();
    peers.retain(|&peer| !voters.iter().any(|voters| voters.contains(peer)));
    peers
}

/// Our synced votes in `slots`, the earliest first.
pub(super) fn own_votes(cx: &Context, votor: &Votor, slots: Range<Slot>) -> Vec<SignedVote> {
    slots.flat_map(|slot| votor.votes_of(cx.me, slot)).take(VOTES_RESENT).collect()
}

pub(super) fn answer(cx: &mut Context, Outlook { votor, .. }: Outlook, peer: ValidatorId, ask: &Ask) {
    let finalized = votor.finalized().slot;
    let slots = ask.from.max(finalized + 1)..ask.from.saturating_add(ASK_SLOTS);
    let lacking = slots.clone().flat_map(|slot| votor.certificates(slot));
    let mut certificates: Vec<_> = lacking.filter(|held| !ask.held.contains(&held.claim)).cloned().collect();
    if finalized > ask.finalized {
        certificates.extend(votor.finality().iter().flat_map(|finality| finality.certificates()).cloned());
    }
    // So that the asker learns how much more it lacks.
    let highest = votor.highest_certified();
    if highest >= slots.end.saturating_add(ASK_SLOTS) && highest > finalized {
        certificates.extend(votor.certificates(highest).next().cloned());
    }
    // A skip certificate does not end the need for a slot's votes: a later slot of its window may be waiting for a
    // notar-fallback certificate in it (Definition 16).
    let open = slots.clone().find(|&slot| !ask.held.contains(&Claim::Skip(slot)));
    let open_from = open.map_or(slots.end, |slot| Window::of(slot).first().max(slots.start));
    let mut messages = Message::votes(&own_votes(cx, votor, open_from..slots.end));
    messages.extend(certificates.into_iter().map(|certificate| Message::Certificate(Box::new(certificate))));
    cx.effects.send_all(Recipients::One(peer), messages);
}
