//! Asks peers whether a change of committee is pending, for a validator whose folder cannot show that none is.
//!
//! An honest peer that votes, and has come as far as we have, knows of any such change. One that is in the same doubt does not vote.

use tidewater_chain::{
    Committee, EpochNumber, Height, Record, SLOTS_PER_WINDOW, Slot, Stake, ValidatorId, epoch_of, quorum,
};

use crate::context::Context;
use crate::poll::Poll;
use crate::view::View;
use crate::{EpochMessage, Hello, Message, Time, Unanswered, Welcome};

/// Liars have less of the stake than this, in percent.
const LIARS: u64 = 20;

#[derive(Debug)]
pub(super) struct Inquiry {
    nonce: u128,
    /// The slot of the last final block at our start.
    since: Slot,
    /// That block's height, from the first tick on.
    height: Option<Height>,
    /// Those that vote and have come as far as we have, and whether each has then said that it knows of no change.
    poll: Poll<bool>,
    /// By enough of those, or by our operator. The others are still asked.
    pub(super) is_settled: bool,
    /// Only the peers' word is, for our operator's holds for one start.
    is_logged: bool,
}

impl Inquiry {
    pub(super) fn new(cx: &Context, committee: &Committee, nonce: u128) -> Self {
        let poll = Poll::new(cx, committee);
        Self { nonce, since: cx.tip_slot, height: None, poll, is_settled: false, is_logged: false }
    }

    pub(super) fn on_welcome(&mut self, from: ValidatorId, it: &Welcome) {
        if it.nonce == self.nonce && it.voting && it.finalized >= self.since.saturating_sub(SLOTS_PER_WINDOW)
        {
            self.poll.answer_mut(from).get_or_insert(false);
        }
    }

    pub(super) fn on_status(&mut self, from: ValidatorId, known: EpochNumber) {
        if let Some(agrees) = self.poll.answer_mut(from) {
            *agrees |= u64::from(known) == epoch_of(self.since);
        }
    }

    /// Whose word is lacking, once it should have come.
    pub(super) fn unanswered(&self, cx: &Context, committee: &Committee, now: Time) -> Option<Unanswered> {
        (!self.is_settled && now >= Time::ZERO + cx.timing.stall).then(|| Unanswered {
            validators: committee
                .ids()
                .filter(|&id| id != cx.me && self.poll.answer(id) != Some(&true))
                .collect(),
            answered_stake: self.agreeing_stake(committee) + committee.stake(cx.me),
            is_confirmed: false,
        })
    }

    fn agreeing_stake(&self, committee: &Committee) -> Stake {
        self.poll.stake(committee, |&agrees| agrees)
    }

    /// To be called on every tick. Says whether the doubt is over, for the change is known or the epoch has outlasted it.
    pub(super) fn advance(&mut self, cx: &mut Context, view: View) -> bool {
        let (height, committee) = (view.ledger().tip().height, view.committee());
        let doubted = *self.height.get_or_insert(height);
        if cx.chain.epoch_after(self.since).is_some()
            || height > cx.chain.rules(self.since).boundary_height_after(doubted)
        {
            return true;
        }
        let stake = self.agreeing_stake(committee);
        let is_agreed = committee.reaches(stake, LIARS)
            && committee.reaches(stake + committee.stake(cx.me), quorum::CERTIFICATE);
        if is_agreed && !std::mem::replace(&mut self.is_logged, true) {
            self.is_settled = true;
            cx.effects.write_durably(Record::ChangesKnown(doubted));
        }
        let (known, hash) = (cx.chain.latest_epoch().number, cx.chain.latest_epoch().hash);
        let is_wanted = |id, agrees: Option<&bool>| committee.contains(id) && agrees != Some(&true);
        for peer in self.poll.call(cx, cx.spaced(cx.timing.hello_interval), is_wanted) {
            // A peer that knows no more than we do answers only one that claims to be in a later epoch.
            cx.effects
                .send(peer, Message::Epoch(EpochMessage::Status { known, hash, active: EpochNumber::MAX }));
            if self.poll.answer(peer).is_none() {
                cx.effects.send(peer, Message::Hello(Box::new(Hello::for_barrier(self.nonce))));
            }
        }
        false
    }
}
