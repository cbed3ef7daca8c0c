//! Sends routine votes to a few collectors, who send the certificates to those near them. The white paper sends every
//! vote to all, which among 1,200 validators is 6,000 datagrams a second each way.
//!
//! A slot's collectors are the leaders of its window and the next few dozen. So they are drawn by stake, and whoever is
//! about to lead has been hearing from everyone. Finality does not rest on them: a vote that has not done its work in time
//! goes to all after all, and once a slot is past its deadline every vote does.

use std::sync::Arc;

use tidewater_chain::{Claim, Committee, SignedVote, Slot, ValidatorId, ValidatorSet, Vote, Window, quorum};

use super::outlook::Outlook;
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::consensus::{
    BUNDLE_COLLECTORS, BUNDLE_STAGGER_SLOTS, BUNDLED_SLOTS, CERTIFICATE_COPIES, FINAL_COLLECTORS_ONE_IN,
    SEAL_COPIES, SURE_COPIES,
};
use crate::{Message, Recipients, Time};

/// What is collected. A region that has no collector gets the sum by a detour, so what only large regions wait for needs fewer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Round {
    /// Words, pre-votes, and notar and skip votes. They make the certificates that the smallest regions wait for, and they tell
    /// the coming leaders who is here.
    First,
    /// Final votes. They come before a one-round certificate only in the large regions, or while a fifth is away.
    Second,
}

impl Round {
    pub(super) fn of(vote: Vote) -> Self {
        if matches!(vote, Vote::Final(_)) { Self::Second } else { Self::First }
    }

    /// How many of the coming leaders collect it.
    fn seats(self, cx: &Context) -> u64 {
        let all = u64::from(cx.tuning.vote_collectors);
        match self {
            Self::First => all,
            Self::Second => all.div_ceil(FINAL_COLLECTORS_ONE_IN),
        }
    }
}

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
        let is_routine = |signed: &SignedVote| is_routine(cx, it, signed.vote);
        if votes.is_empty() || !it.relies_on_collectors(cx) || !votes.iter().all(is_routine) {
            return false;
        }
        for votes in votes.chunk_by(|a, b| Window::of(a.vote.slot()) == Window::of(b.vote.slot())) {
            // However few collect, the next leader is to see for itself which block it must build on.
            let slot = votes[votes.len() - 1].vote.slot();
            let is_second = votes.iter().all(|it| Round::of(it.vote) == Round::Second);
            let round = if is_second { Round::Second } else { Round::First };
            let to = ValidatorSet::from_iter(seats(cx, slot, round).chain([cx.chain.leader(slot + 1)]));
            cx.effects.send_all(Recipients::Many(in_order(cx, peers, &to)), Message::votes(votes));
        }
        self.entrusted.extend(votes.iter().map(|&signed| (cx.now, signed)));
        true
    }

    /// Returns the votes that must now go to all. Those that only a one-round certificate lacks go to more collectors instead.
    pub(super) fn take_overdue(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        outlook: Outlook,
    ) -> Vec<SignedVote> {
        self.entrusted.retain(|(_, signed)| !has_done_its_work(outlook, signed.vote));
        let is_due = self.entrusted.iter().any(|&(at, signed)| is_overdue(cx, outlook, at, signed.vote));
        let leaving = self.entrusted.extract_if(.., |&mut (at, signed)| {
            is_due && (can_wait(cx, outlook, signed.vote) || is_overdue(cx, outlook, at, signed.vote))
        });
        let votes = Vec::from_iter(leaving.map(|(_, signed)| signed));
        match votes.first().filter(|_| votes.iter().all(|it| can_wait(cx, outlook, it.vote))) {
            Some(first) => {
                let to = cx.coming_leaders(first.vote.slot(), BUNDLE_COLLECTORS).collect();
                cx.effects.send_all(Recipients::Many(in_order(cx, peers, &to)), Message::votes(&votes));
                Vec::new()
            }
            None => votes,
        }
    }
}

/// Whether only its certificate is of use to the others. A vote to skip the window in play tells them that they may have
/// to fall back, and one to skip our own that they need not wait for us.
fn is_routine(cx: &Context, outlook: Outlook, vote: Vote) -> bool {
    match vote {
        Vote::Notar(_) | Vote::Final(_) => true,
        Vote::Skip(slot) => Window::of(slot) > outlook.votor.ready_window() && cx.chain.leader(slot) != cx.me,
        Vote::NotarFallback(_) | Vote::SkipFallback(_) => false,
    }
}

fn seats(cx: &Context, slot: Slot, round: Round) -> impl Iterator<Item = ValidatorId> {
    cx.coming_leaders(slot, round.seats(cx))
}

/// Those who collect the first round of `slot`, without us. They include those of the second.
pub(crate) fn of(cx: &Context, peers: &Peers, slot: Slot) -> Arc<[ValidatorId]> {
    in_order(cx, peers, &seats(cx, slot, Round::First).collect())
}

/// One that trails is left out. Its seat stays empty, as a dead one's does, for not all know of it.
fn in_order(cx: &Context, peers: &Peers, seated: &ValidatorSet) -> Arc<[ValidatorId]> {
    let collects = |&peer: &ValidatorId| seated.contains(peer) && !peers.presence().trails(cx.now, peer);
    peers.all().iter().copied().filter(collects).collect()
}

/// To whom our word goes. A collector's also brings the seal to some near it, for the leader takes 30 ms to send it to 1,200.
pub(crate) fn hearers(cx: &Context, committee: &Committee, peers: &Peers, slot: Slot) -> Arc<[ValidatorId]> {
    let collectors = of(cx, peers, slot);
    if !cx.has_long_fan_outs(committee) || !include_us(cx, slot, Round::First) {
        return collectors;
    }
    let count = peers.all().len() * SEAL_COPIES / Round::First.seats(cx) as usize;
    let near = peers.nearest_first().iter().filter(|peer| !collectors.contains(peer));
    collectors.iter().chain(near.take(count)).copied().collect()
}

/// Everyone else, those first who will pass on the seal of `slot`, and then the nearest quorum.
pub(crate) fn before_all(cx: &Context, committee: &Committee, peers: &Peers, slot: Slot) -> Recipients {
    let seated: ValidatorSet = seats(cx, slot, Round::First).filter(|_| cx.has_rounds(committee)).collect();
    let mut all = peers.quorum_first().to_vec();
    all.sort_by_key(|&peer| !seated.contains(peer));
    Recipients::Many(all.into())
}

pub(crate) fn include_us(cx: &Context, slot: Slot, round: Round) -> bool {
    seats(cx, slot, round).any(|collector| collector == cx.me)
}

/// To whom we send a certificate or a sum of words, if we collect that `round` of `slot`. The near ones are measured by stake, for
/// liars may be most of the heads. A small region may have no collector of its own, so each far one has a few as well.
pub(crate) fn audience(
    cx: &Context,
    committee: &Committee,
    peers: &Peers,
    slot: Slot,
    round: Round,
) -> Option<Vec<ValidatorId>> {
    (cx.has_collectors(committee) && include_us(cx, slot, round)).then(|| {
        let mut left = committee.total() * CERTIFICATE_COPIES / round.seats(cx);
        let fits = |&peer: &ValidatorId| {
            let has_room = left > 0;
            left = left.saturating_sub(committee.stake(peer));
            has_room
        };
        let near = peers.nearest_first().iter().copied().take_while(fits).count();
        let (near, far) = peers.nearest_first().split_at(near);
        let seats = Vec::from_iter(seats(cx, slot, round));
        let is_ours = |&&peer: &&ValidatorId| {
            (0..SURE_COPIES).any(|copy| seats[(usize::from(peer) + copy) % seats.len()] == cx.me)
        };
        near.iter().chain(far.iter().filter(is_ours)).copied().collect()
    })
}

/// Whether a vote that went to the collectors `at` that time must now go to all.
fn is_overdue(cx: &Context, outlook: Outlook, at: Time, vote: Vote) -> bool {
    let slot = vote.slot();
    if can_wait(cx, outlook, vote) {
        let slots = BUNDLED_SLOTS + u64::from(cx.me) % BUNDLE_STAGGER_SLOTS;
        outlook.votor.highest_certified() >= slot + slots || cx.now >= at + cx.timing.slot * slots as u32
    } else {
        cx.now >= at + cx.timing.overdue + cx.queue
            || !outlook.relies_on_collectors(cx)
            || is_contested(outlook, slot)
    }
}

/// Whether only a one-round certificate could still use `vote`. Two rounds are often a sign of full queues, which a vote
/// from all to all in each slot would keep full.
fn can_wait(cx: &Context, Outlook { votor, .. }: Outlook, vote: Vote) -> bool {
    cx.has_long_fan_outs(votor.committee())
        && matches!(vote, Vote::Notar(block) if !votor.wants(&Claim::Notar(block)) || block.slot <= votor.finalized().slot)
}

/// Whether `slot` is likely to need the fallback votes: more than liars could make up have voted to skip it, in play.
fn is_contested(Outlook { votor, .. }: Outlook, slot: Slot) -> bool {
    Window::of(slot) <= votor.ready_window()
        && !votor.is_certified(slot)
        && votor.committee().reaches(votor.skip_stake(slot), quorum::SOME_HONEST)
}

/// A final slot is not enough for a notar vote, or collectors could keep back a one-round certificate.
fn has_done_its_work(outlook: Outlook, vote: Vote) -> bool {
    match vote {
        Vote::Notar(block) => outlook.votor.one_round_certificate(block.slot).is_some(),
        Vote::Skip(slot) => outlook.votor.is_certified(slot),
        _ => vote.slot() <= outlook.votor.finalized().slot,
    }
}
