//! After a pause or a cut, asks peers whether another copy of our key has voted meanwhile. Nothing is signed until 60% has answered.
//!
//! A copy votes only from a fence, nine windows after it took our links, or from a boundary that is a window away. So it takes
//! such a gap in what we have seen.

use tidewater_chain::{SLOTS_PER_WINDOW, Slot, ValidatorId, quorum};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use crate::context::Context;
use crate::poll::Poll;
use crate::{Hello, LoggedVotes, Welcome};

/// We have cast no vote this far beyond our highest certificate.
const GAP_SLOTS: u64 = (SKIP_AHEAD_WINDOWS + 3) * SLOTS_PER_WINDOW;

#[derive(Debug)]
struct Question {
    /// Any vote of our key in this slot or a later one is a copy's.
    from: Slot,
    poll: Poll,
}

#[derive(Debug)]
pub(super) struct Lapse {
    nonce: u128,
    /// The highest certified slot at the last tick, or the last gap.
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
        if let Some(question) = self.question.as_mut().filter(|_| self.nonce == welcome.nonce) {
            *question.poll.answer_mut(from) = Some(());
        }
    }

    /// Looks for a gap. To be called whenever `votor` has come further, with the slot from which only this run of the key may
    /// have voted.
    pub(super) fn look(&mut self, cx: &Context, votor: &Votor, ours_from: Option<Slot>) {
        let Some((before, first)) = self.seen.zip(ours_from) else { return self.question = None };
        let (certified, start) = (votor.highest_certified(), votor.first_slot());
        let gap = if before + 1 < start { SLOTS_PER_WINDOW } else { GAP_SLOTS };
        let open = self.question.as_ref().map(|it| it.from);
        // The committee that was asked may have ended, and then answers no more.
        if cx.chain.timeline().distance(before, certified) >= gap || open.is_some_and(|from| from < start) {
            let from = open.unwrap_or(before + GAP_SLOTS).max(first).max(start);
            let mut poll = Poll::new(cx, votor.committee());
            *poll.answer_mut(cx.me) = Some(());
            (self.nonce, self.seen) = (self.nonce.wrapping_add(1), Some(certified));
            self.question = Some(Question { from, poll });
        }
    }

    /// To be called on every tick.
    pub(super) fn tick(&mut self, cx: &mut Context, votor: &Votor, ours_from: Option<Slot>) {
        self.look(cx, votor, ours_from);
        self.seen = ours_from.map(|_| votor.highest_certified());
        let committee = votor.committee();
        self.question
            .take_if(|it| committee.reaches(it.poll.stake(committee, |_| true), quorum::CERTIFICATE));
        if let Some(Question { from, poll }) = &mut self.question {
            let hello = Hello { log: Some(LoggedVotes::new(*from, &[])), ..Hello::for_barrier(self.nonce) };
            poll.ask(cx, committee, &hello);
        }
    }
}
