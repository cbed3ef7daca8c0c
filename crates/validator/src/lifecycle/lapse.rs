//! After a pause or a cut, asks peers whether another copy of our key has voted meanwhile.
//!
//! A copy votes only from a fence, nine windows after it took our links, or from a boundary that is a window away. So it takes
//! such a gap in what we have seen.

use std::collections::BTreeSet;

use tidewater_chain::{SLOTS_PER_WINDOW, Slot, ValidatorId, quorum};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use super::Calls;
use crate::context::Context;
use crate::{Hello, LoggedVotes, Message, Time, Welcome};

/// We have cast no vote this far beyond our highest certificate.
const GAP_SLOTS: u64 = (SKIP_AHEAD_WINDOWS + 3) * SLOTS_PER_WINDOW;

#[derive(Debug)]
struct Question {
    hello: Hello,
    calls: Calls,
    answered: BTreeSet<ValidatorId>,
    /// With over a fifth away, liars can vote and never answer.
    until: Time,
}

#[derive(Debug)]
pub(super) struct Lapse {
    nonce: u128,
    /// The highest certified slot at the last look.
    seen: Option<Slot>,
    question: Option<Question>,
}

impl Lapse {
    pub(super) fn new(nonce: u128) -> Self {
        Self { nonce, seen: None, question: None }
    }

    pub(super) fn is_asking(&self) -> bool {
        self.question.is_some()
    }

    pub(super) fn on_welcome(&mut self, from: ValidatorId, welcome: &Welcome) {
        if let Some(question) = self.question.as_mut().filter(|it| it.hello.nonce == welcome.nonce) {
            question.answered.insert(from);
        }
    }

    /// To be called on every tick, with the slot from which only this run of the key may have voted.
    pub(super) fn look(&mut self, cx: &mut Context, votor: &Votor, ours_from: Option<Slot>) {
        let (committee, certified) = (votor.committee(), votor.highest_certified());
        let before = std::mem::replace(&mut self.seen, ours_from.map(|_| certified));
        if let Some((before, first)) = before.zip(ours_from)
            && cx.chain.timeline().distance(before, certified)
                >= if before + 1 < votor.first_slot() { SLOTS_PER_WINDOW } else { GAP_SLOTS }
        {
            self.nonce = self.nonce.wrapping_add(1);
            let from = (before + GAP_SLOTS).max(first).max(votor.first_slot());
            self.question = Some(Question {
                hello: Hello { log: Some(LoggedVotes::new(from, &[])), ..Hello::for_barrier(self.nonce) },
                calls: Calls::new(cx.me, committee.size().max(usize::from(cx.me) + 1)),
                answered: BTreeSet::from([cx.me]),
                until: cx.now + cx.timing.stall,
            });
        }
        self.question.take_if(|it| {
            let stake = it.answered.iter().map(|&id| committee.stake(id)).sum();
            cx.now >= it.until || committee.reaches(stake, quorum::CERTIFICATE)
        });
        if let Some(Question { hello, calls, answered, .. }) = &mut self.question {
            let is_wanted = |id| committee.contains(id) && !answered.contains(&id);
            for peer in calls.next(cx.now, cx.spaced(cx.timing.hello_interval), is_wanted) {
                cx.effects.send(peer, Message::Hello(Box::new(hello.clone())));
            }
        }
    }
}
