//! After a pause or a cut, asks peers whether another copy of our key has voted meanwhile.
//!
//! A copy votes only from a fence, nine windows after it took our links, or from a boundary that is a window away. So it takes
//! such a gap in what we have seen.

use tidewater_chain::{SLOTS_PER_WINDOW, Slot, ValidatorId, quorum};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use crate::context::Context;
use crate::poll::Poll;
use crate::{Hello, LoggedVotes, Time, Welcome};

/// We have cast no vote this far beyond our highest certificate.
const GAP_SLOTS: u64 = (SKIP_AHEAD_WINDOWS + 3) * SLOTS_PER_WINDOW;

#[derive(Debug)]
struct Question {
    hello: Hello,
    poll: Poll,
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
            *question.poll.answer_mut(from) = Some(());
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
            let mut poll = Poll::new(cx, committee);
            *poll.answer_mut(cx.me) = Some(());
            self.question = Some(Question {
                hello: Hello { log: Some(LoggedVotes::new(from, &[])), ..Hello::for_barrier(self.nonce) },
                poll,
                until: cx.now + cx.timing.stall,
            });
        }
        self.question.take_if(|it| {
            let stake = it.poll.stake(committee, |_| true);
            cx.now >= it.until || committee.reaches(stake, quorum::CERTIFICATE)
        });
        if let Some(Question { hello, poll, .. }) = &mut self.question {
            poll.ask(cx, committee, hello);
        }
    }
}
