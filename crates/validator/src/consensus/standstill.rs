//! While nothing becomes final, offers all that we hold since the last final block (white paper 3.3).
//!
//! [Asking](super::recovery) is quicker, but needs us to know what we lack. This needs nobody to know anything. Whoever
//! takes a certificate wants its block and that block's ancestors, and [timeouts grow](super::stretch) meanwhile.
//!
//! The paper sends everything to all. Here that is left to the votes in play, which each must have from us. The rest goes
//! to one peer at a time, a page at a time, so it costs the same however large the committee or long the standstill. A
//! peer to whom a certificate is news passes it on.

use rand::Rng;
use tidewater_chain::{Claim, SignedVote, Slot, ValidatorId, Vote, Window};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::outlook::Outlook;
use super::recovery::{answer, own_votes};
use crate::context::Context;
use crate::message::VOTES_PER_MESSAGE;
use crate::policy::consensus::ASK_SLOTS;
use crate::rota::Rota;
use crate::{Ask, Counter, Message, Time};

#[derive(Debug, Default)]
pub(super) struct Standstill {
    pages_offered: usize,
    offered_at: Time,
    resent_at: Time,
    rota: Rota,
    /// Until when our votes go round, and the last slot in play that we had voted in during the stall.
    round_ends: Time,
    doubted: Slot,
    /// Our notar votes that we have sent again in the stall.
    repeated: Vec<SignedVote>,
}

impl Standstill {
    /// Sends the next peer in turn our certificates and votes in a page of slots, as if it had asked and held none.
    pub(super) fn offer_page(&mut self, cx: &mut Context, outlook: Outlook) {
        let Outlook { votor, progress } = outlook;
        if progress.since_final(cx.now) < cx.timing.standstill
            || cx.now < self.offered_at + cx.spaced(cx.timing.retry)
        {
            return;
        }
        self.offered_at = cx.now;
        self.pages_offered += 1;
        let peer = ((usize::from(cx.me) + self.pages_offered) % votor.committee().size()) as ValidatorId;
        let first = votor.finalized().slot + 1;
        let pages = votor.highest_certified().saturating_sub(first) / ASK_SLOTS + 1;
        let from = first + cx.rng.random_range(0..pages) * ASK_SLOTS;
        if peer != cx.me {
            answer(cx, outlook, peer, &Ask { finalized: 0, from, held: Vec::new() });
        }
    }

    /// Our votes in play, if the chain has waited so long for one slot that they are due to be sent again.
    pub(super) fn votes_due(&mut self, cx: &mut Context, outlook: Outlook) -> Option<Vec<SignedVote>> {
        // As often as we would otherwise say that we are ready, so it costs no more datagrams.
        let due = self.resent_at + cx.spaced(cx.timing.patience);
        if outlook.progress.waited(cx.now) < cx.timing.standstill || cx.now < due {
            return None;
        }
        self.resent_at = cx.now;
        cx.effects.count(Counter::Standstills, 1);
        let votes = votes_in_play(cx, outlook);
        let is_new = |it: &&SignedVote| matches!(it.vote, Vote::Notar(_)) && !self.repeated.contains(it);
        self.repeated.extend(Vec::from_iter(votes.iter().filter(is_new).copied()));
        Some(votes)
    }

    /// The notar votes to send once more, now that their slots are certified. The first 60% to get through end a stall, and
    /// with it the repeats, but a one-round certificate needs 80%.
    pub(super) fn votes_for_one_round(&mut self, Outlook { votor, progress }: Outlook) -> Vec<SignedVote> {
        let is_wanted =
            |it: &SignedVote| matches!(it.vote, Vote::Notar(block) if votor.wants(&Claim::FastFinal(block)));
        self.repeated.extract_if(.., |it| it.vote.slot() < progress.awaited()).filter(is_wanted).collect()
    }

    /// In a large committee, sends our votes in play to the next few peers in turn. To be called on every tick.
    ///
    /// All at once would be more datagrams than the full load, and a machine that drops them would never end the stall. The
    /// round goes on after the stall's end while the next slot may need votes that were lost too, but no longer, for it is
    /// in the way of the next block.
    pub(super) fn go_round(&mut self, cx: &mut Context, outlook: Outlook) {
        let Outlook { votor, progress } = outlook;
        if progress.waited(cx.now) >= cx.timing.standstill {
            self.round_ends = cx.now + cx.timing.vote_round;
            let voted = votor.ready_window().slots().rfind(|&slot| votor.first_vote(slot).is_some());
            self.doubted = voted.unwrap_or(0);
        } else if progress.awaited() > self.doubted || cx.now >= self.round_ends {
            return;
        }
        // Votes to skip ahead get no datagram of their own: only their certificates are of use, and collectors make those.
        let mut votes = votes_in_play(cx, outlook);
        let last = votor.ready_window().last().max(progress.awaited());
        votes.truncate(votes.partition_point(|signed| signed.vote.slot() <= last).max(VOTES_PER_MESSAGE));
        let messages = if votes.is_empty() { vec![Message::Ready] } else { Message::votes(&votes) };
        self.rota.send(cx, votor.committee(), cx.spaced(cx.timing.vote_round), messages);
    }
}

fn votes_in_play(cx: &Context, Outlook { votor, progress }: Outlook) -> Vec<SignedVote> {
    let first = Window::of(progress.awaited()).first().max(votor.finalized().slot + 1);
    own_votes(cx, votor, first..votor.ready_window().plus(SKIP_AHEAD_WINDOWS).last() + 1)
}
