//! Lets the others know that we are here, so that our window is not skipped and we are seated as a relay.
//!
//! Votes say so by themselves. A word that we are ready fills the gaps between them, and reaches those whom they do not.

use std::time::Duration;

use tidewater_chain::{Slot, ValidatorId, ValidatorSet, Window};

use super::collectors::{self, Round};
use super::outlook::Outlook;
use crate::context::{Context, Lateness};
use crate::paced::Paced;
use crate::peers::Peers;
use crate::policy::consensus::{ANNOUNCED_WINDOWS, HAIL_TICKS};
use crate::{Message, Recipients, Time};

/// When to say that we are ready, if no vote has said it by then.
#[derive(Debug, Default)]
pub(super) struct Heartbeat {
    to_all_at: Time,
    to_collectors_at: Time,
    /// When to say again that we are late.
    trailing_at: Time,
}

impl Heartbeat {
    pub(super) fn on_sent_to_all(&mut self, cx: &Context, outlook: Outlook) {
        // One who is watched is hailed by all if its next word is at all late.
        let wait =
            if is_watched(cx, outlook) { cx.timing.word_after_word } else { cx.timing.word_after_vote };
        self.to_all_at = cx.now + wait;
        self.on_sent_to_collectors(cx);
    }

    pub(super) fn on_sent_to_collectors(&mut self, cx: &Context) {
        self.to_collectors_at = cx.now + cx.timing.word_after_vote;
    }

    pub(super) fn announce_ready(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        outlook: Outlook,
        to_all: &mut Paced,
    ) {
        let (slot, next) = (outlook.votor.ready_window().first(), cx.now + cx.timing.word_after_word);
        // From then on the votes that go to all speak for us, or those that go round.
        let is_collected =
            cx.has_rounds(outlook.votor.committee()) || outlook.has_waited_under(cx, cx.timing.standstill);
        // One who is about to lead is not put off, or those who are less crowded would skip its window.
        let delay = cx.spaced(cx.timing.word_after_word) - cx.timing.word_after_word;
        let is_due_to_all = |delay| cx.now >= self.to_all_at + delay;
        if (is_due_to_all(delay) && !is_collected) || (is_due_to_all(Duration::ZERO) && leads_soon(cx, slot))
        {
            (self.to_all_at, self.to_collectors_at) = (next, next);
            to_all.send(cx, peers, vec![Message::Ready]);
        } else if cx.now >= self.to_collectors_at + delay && is_collected {
            self.to_collectors_at = next;
            cx.effects.send_all(Recipients::Many(collectors::of(cx, peers, slot)), vec![Message::Ready]);
        }
    }

    /// Tells those who would give us work: the coming leaders, and all voters if we are a collector.
    pub(super) fn announce_trailing(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        outlook: Outlook,
        to_all: &mut Paced,
    ) {
        if cx.lateness == Lateness::OnTime || cx.now < self.trailing_at {
            return;
        }
        self.trailing_at = cx.now + cx.timing.word_after_word;
        let slot = outlook.votor.ready_window().first();
        if !cx.has_long_fan_outs(outlook.votor.committee()) || collectors::include_us(cx, slot, Round::First)
        {
            return to_all.send(cx, peers, vec![Message::Trailing]);
        }
        let leaders: ValidatorSet = cx.coming_leaders(slot, ANNOUNCED_WINDOWS).collect();
        let to = Recipients::Many(leaders.iter().filter(|&leader| leader != cx.me).collect());
        cx.effects.send_all(to, vec![Message::Trailing]);
    }

    /// We are silent until our fence, so the windows just after it would be skipped before we had voted again. The leaders
    /// on the way there are told in any case, for they hurry if nothing becomes final without us.
    pub(super) fn announce_return(&mut self, cx: &mut Context, peers: &Peers, outlook: Outlook, fence: Slot) {
        if cx.now < self.to_all_at {
            return;
        }
        self.to_all_at = cx.now + cx.timing.word_after_word;
        let ready = outlook.votor.ready_window();
        let to = if Window::of(fence) <= ready.plus(ANNOUNCED_WINDOWS) && leads_soon(cx, fence) {
            peers.everyone()
        } else {
            let leaders: ValidatorSet = cx.coming_leaders(ready.first(), ANNOUNCED_WINDOWS).collect();
            Recipients::Many(leaders.iter().filter(|&leader| leader != cx.me).collect())
        };
        cx.effects.send_all(to, vec![Message::Returning(fence)]);
    }
}

/// Pings the coming leaders whose last word is overdue, up to so many windows `ahead`.
///
/// A busy machine can lose three words running to a good part of the stake, and a pre-vote is never withdrawn.
pub(super) fn hail_leaders(cx: &mut Context, peers: &Peers, outlook: Outlook, ahead: u64) {
    if !outlook.relies_on_collectors(cx) || !peers.presence().turn().is_multiple_of(HAIL_TICKS) {
        return;
    }
    let is_overdue = |&leader: &ValidatorId| {
        let heard_within = |time| peers.presence().is_heard_within(cx.now, leader, time);
        heard_within(cx.timing.silence)
            && !heard_within(cx.spaced(cx.timing.word_after_word + cx.timing.jitter))
    };
    let coming = cx.coming_leaders(outlook.votor.ready_window().first(), ahead + 1);
    for leader in coming.filter(is_overdue).collect::<Vec<_>>() {
        cx.effects.send(leader, peers.ping(cx.now));
    }
}

/// Whether all are listening for our words, where most validators are heard only by collectors.
fn is_watched(cx: &Context, outlook: Outlook) -> bool {
    cx.has_collectors(outlook.votor.committee()) && leads_soon(cx, outlook.votor.ready_window().first())
}

/// The first windows of an announced epoch count too, for they come into view all at once when it begins.
fn leads_soon(cx: &Context, from: Slot) -> bool {
    let leads_after = |slot| cx.coming_leaders(slot, ANNOUNCED_WINDOWS).any(|leader| leader == cx.me);
    leads_after(from) || cx.chain.epoch_after(from).is_some_and(|next| leads_after(next.first_slot()))
}
