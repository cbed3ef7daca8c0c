//! Lets the others know that we are here, so that our window is not skipped and we are seated as a relay.
//!
//! Votes say so by themselves. A word that we are ready fills the gaps between them, and reaches those whom they do not.

use std::time::Duration;

use tidewater_chain::{Certificate, Slot, ValidatorId, Window};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::{Message, Phase, Recipients, Time, Validator};

/// Others look [`SKIP_AHEAD_WINDOWS`] ahead for absent leaders, and each skipped run of windows brings that much more
/// into view at once. A leader makes itself heard by all from this many windows before its own.
const ANNOUNCED_WINDOWS: u64 = 3 * (SKIP_AHEAD_WINDOWS + 1);

/// Where votes go to collectors, each peer still gets a word from us once in so many ticks, for its operator to see.
const ROLL_CALL_TICKS: u32 = 256;

/// A coming leader whose word is overdue is pinged once in so many ticks.
const HAIL_TICKS: usize = 3;

/// When to say that we are ready, if no vote has said it by then.
#[derive(Debug)]
pub(crate) struct Heartbeat {
    /// A little more than the time between votes, and then often enough for one word to be lost.
    after_vote: Duration,
    after_word: Duration,
    to_all_at: Time,
    to_collectors_at: Time,
}

impl Heartbeat {
    pub(crate) fn new(silence: Duration) -> Self {
        let (after_vote, after_word) = (silence * 9 / 16, silence / 3);
        Self { after_vote, after_word, to_all_at: Time::ZERO, to_collectors_at: Time::ZERO }
    }

    /// One who `is_watched` is hailed by all if its next word is at all late.
    pub(crate) fn on_sent_to_all(&mut self, now: Time, is_watched: bool) {
        self.to_all_at = now + if is_watched { self.after_word } else { self.after_vote };
        self.on_sent_to_collectors(now);
    }

    pub(crate) fn on_sent_to_collectors(&mut self, now: Time) {
        self.to_collectors_at = now + self.after_vote;
    }
}

impl Validator {
    /// To be called on every tick.
    pub(crate) fn announce(&mut self) {
        match self.phase {
            Phase::CatchingUp => {}
            Phase::Observing => self.announce_return(),
            Phase::Voting => {
                self.presence.hear(self.now, self.me);
                self.announce_ready();
                self.call_roll();
            }
        }
    }

    fn announce_ready(&mut self) {
        let (slot, next) = (self.votor.ready_window().first(), self.now + self.heartbeat.after_word);
        let to = if self.now >= self.heartbeat.to_all_at
            && (!self.relies_on_collectors() || self.leads_soon(slot))
        {
            self.heartbeat.to_all_at = next;
            self.peers.clone()
        } else if self.now >= self.heartbeat.to_collectors_at && self.relies_on_collectors() {
            self.collectors(slot)
        } else {
            return;
        };
        self.heartbeat.to_collectors_at = next;
        self.effects.send_all(Recipients::Many(to), vec![Message::Ready]);
    }

    /// We are silent until our fence, so the windows just after it would be skipped before we had voted again.
    fn announce_return(&mut self) {
        let Some(fence) = self.rejoin.as_ref().and_then(|rejoin| rejoin.fence()).map(|it| it.slot) else {
            return;
        };
        let is_near = Window::of(fence) <= self.votor.ready_window().plus(ANNOUNCED_WINDOWS);
        if is_near && self.now >= self.heartbeat.to_all_at && self.leads_soon(fence) {
            self.heartbeat.to_all_at = self.now + self.heartbeat.after_word;
            self.effects.send_all(Recipients::Many(self.peers.clone()), vec![Message::Returning(fence)]);
        }
    }

    /// Pings the coming leaders whose last word is overdue. To be called on every tick.
    ///
    /// A busy machine can lose three words running to a good part of the stake, and a vote to skip cannot be taken back.
    pub(crate) fn hail_leaders(&mut self) {
        if !self.relies_on_collectors() || !self.presence.turn().is_multiple_of(HAIL_TICKS) {
            return;
        }
        let is_overdue = |&leader: &ValidatorId| {
            let heard_within = |time| self.presence.is_heard_within(self.now, leader, time);
            heard_within(self.timing.silence)
                && !heard_within(self.heartbeat.after_word + self.timing.tick * 2)
        };
        let coming = self.coming_leaders(self.votor.ready_window().first(), SKIP_AHEAD_WINDOWS + 1);
        for leader in coming.filter(is_overdue).collect::<Vec<_>>() {
            self.effects.send(leader, Message::Ping(self.now.as_micros() as u64));
        }
    }

    /// A pong does not say that we are voting, so a coming leader adds the word that does.
    pub(crate) fn answer_ping(&mut self, peer: ValidatorId, sent_us: u64) {
        self.reply_briefly(peer, Message::Pong(sent_us));
        if self.phase == Phase::Voting && self.is_watched() {
            self.reply_briefly(peer, Message::Ready);
        }
    }

    /// Whether all are listening for our words, where most validators are heard only by collectors.
    pub(crate) fn is_watched(&self) -> bool {
        self.has_collectors() && self.leads_soon(self.votor.ready_window().first())
    }

    fn leads_soon(&self, from: Slot) -> bool {
        self.coming_leaders(from, ANNOUNCED_WINDOWS).any(|leader| leader == self.me)
    }

    fn call_roll(&mut self) {
        if !self.relies_on_collectors() {
            return;
        }
        let first = (self.presence.turn() + usize::from(self.me)) % ROLL_CALL_TICKS as usize;
        let called = self.committee().ids().skip(first).step_by(ROLL_CALL_TICKS as usize);
        let called: Vec<_> = called.filter(|&peer| peer != self.me).collect();
        if !called.is_empty() {
            self.effects.send_all(Recipients::Many(called.into()), vec![Message::Ready]);
        }
    }

    /// Takes a certificate's word for those whose votes went to collectors.
    pub(crate) fn hear_signers(&mut self, certificate: &Certificate) {
        // To one who has just started, the certificates of a chain that stopped long ago look new.
        let is_news = self.rejoin.as_ref().is_none_or(|rejoin| rejoin.is_news(certificate.claim.slot()));
        if self.has_collectors() && is_news {
            for signer in certificate.votes.iter().flat_map(|votes| votes.signers.iter()) {
                self.presence.hear(self.now, signer);
            }
        }
    }

    /// The validators to report as silent. It takes two missed roll calls, unless all should be speaking to all.
    pub(crate) fn silent(&self, now: Time, stalled: bool) -> Vec<ValidatorId> {
        let mut within = self.timing.silence;
        if self.has_collectors() && !stalled {
            within += self.timing.tick * ROLL_CALL_TICKS * 2;
        }
        self.committee().ids().filter(|&id| !self.presence.is_heard_within(now, id, within)).collect()
    }
}
