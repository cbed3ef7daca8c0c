//! Sends routine votes to a few collectors, who send the certificates to all. The white paper sends every vote to all,
//! which among 1,200 validators is 6,000 datagrams a second each way.
//!
//! A slot's collectors are the leaders of its window and the next few dozen. So they are drawn by stake, and whoever is
//! about to lead has been hearing from everyone. Nothing rests on them: a vote that has not done its work in time goes
//! to all after all, and while the chain is late every vote does.

use std::sync::Arc;

use tidewater_chain::{Claim, SignedVote, Signers, Slot, ValidatorId, Vote, Window, quorum};

use super::outlook::Outlook;
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::consensus::{ALARMED_ONE_IN, BUNDLE_STAGGER_SLOTS, BUNDLED_SLOTS};
use crate::{Message, Recipients, Time};

#[derive(Debug, Default)]
pub(super) struct Collectors {
    /// Our votes that only collectors have been sent, and when.
    entrusted: Vec<(Time, SignedVote)>,
}

impl Collectors {
    /// Sends `votes` to their collectors, and says so, unless they must go to all.
    pub(super) fn take(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        it: Outlook,
        votes: &[SignedVote],
    ) -> bool {
        let is_routine = |signed: &SignedVote| matches!(signed.vote, Vote::Notar(_) | Vote::Final(_));
        if votes.is_empty() || !it.relies_on_collectors(cx) || !votes.iter().all(is_routine) {
            return false;
        }
        for votes in votes.chunk_by(|a, b| Window::of(a.vote.slot()) == Window::of(b.vote.slot())) {
            cx.effects.send_all(Recipients::Many(of(cx, peers, votes[0].vote.slot())), Message::votes(votes));
        }
        self.entrusted.extend(votes.iter().map(|&signed| (cx.now, signed)));
        true
    }

    /// The votes that must now go to all.
    pub(super) fn take_overdue(&mut self, cx: &Context, outlook: Outlook) -> Vec<SignedVote> {
        self.entrusted.retain(|(_, signed)| !has_done_its_work(outlook, signed.vote));
        let is_due =
            self.entrusted.iter().any(|&(at, signed)| is_overdue(cx, outlook, at, signed.vote.slot()));
        let leaving = self.entrusted.extract_if(.., |&mut (at, signed)| {
            let slot = signed.vote.slot();
            is_due && (can_wait(cx, outlook, slot) || is_overdue(cx, outlook, at, slot))
        });
        leaving.map(|(_, signed)| signed).collect()
    }
}

fn seats(cx: &Context, slot: Slot) -> impl Iterator<Item = ValidatorId> {
    cx.coming_leaders(slot, cx.tuning.vote_collectors.into())
}

/// Those who collect the votes of `slot`, without us.
pub(super) fn of(cx: &Context, peers: &Peers, slot: Slot) -> Arc<[ValidatorId]> {
    let seated: Signers = seats(cx, slot).collect();
    peers.all().iter().copied().filter(|&peer| seated.contains(peer)).collect()
}

pub(super) fn include_us(cx: &Context, slot: Slot) -> bool {
    seats(cx, slot).any(|collector| collector == cx.me)
}

/// Whether we send a certificate for `claim` to all: if we collect for its slot, and our machine is not leading.
pub(super) fn publishes(cx: &Context, peers: &Peers, outlook: Outlook, claim: Claim) -> bool {
    matches!(claim, Claim::FastFinal(_) | Claim::Notar(_) | Claim::Final(_))
        && cx.has_collectors()
        && !peers.is_in_household(cx.leader(outlook.votor.ready_window()))
        && include_us(cx, claim.slot())
}

/// Whether a vote in `slot` that went to the collectors `at` that time must now go to all.
fn is_overdue(cx: &Context, outlook: Outlook, at: Time, slot: Slot) -> bool {
    if can_wait(cx, outlook, slot) {
        let slots = BUNDLED_SLOTS + u64::from(cx.me) % BUNDLE_STAGGER_SLOTS;
        outlook.votor.highest_certified() >= slot + slots || cx.now >= at + cx.timing.slot * slots as u32
    } else {
        cx.now >= at + cx.timing.overdue
            || !outlook.relies_on_collectors(cx)
            || is_contested(cx, outlook, slot)
    }
}

/// Two rounds are often a sign of full queues, which a vote from all to all in each slot would keep full.
fn can_wait(cx: &Context, outlook: Outlook, slot: Slot) -> bool {
    slot <= outlook.votor.finalized().slot && cx.has_long_fan_outs()
}

/// Whether `slot` is likely to need the fallback votes. A collector sees the first round split, by more than liars
/// could make up. The others notice when enough collectors have therefore sent their own votes to all.
fn is_contested(cx: &Context, Outlook { votor, .. }: Outlook, slot: Slot) -> bool {
    if votor.is_certified(slot) {
        return false;
    }
    if include_us(cx, slot) {
        let dissent = votor.first_round(slot).iter().skip(1).map(|&(_, stake)| stake).sum();
        return cx.committee().reaches(dissent, quorum::SOME_HONEST);
    }
    let alarmed = seats(cx, slot).filter(|&collector| !votor.votes_of(collector, slot).is_empty());
    alarmed.count() * ALARMED_ONE_IN > cx.tuning.vote_collectors.into()
}

/// A final slot is not enough for a notar vote, or collectors could keep back a one-round certificate.
fn has_done_its_work(outlook: Outlook, vote: Vote) -> bool {
    match vote {
        Vote::Notar(block) => outlook.votor.one_round_certificate(block.slot).is_some(),
        _ => vote.slot() <= outlook.votor.finalized().slot,
    }
}
