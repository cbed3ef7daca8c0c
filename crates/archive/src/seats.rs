//! Clients' questions: those that wait, those in hand, and those that have been put aside unfinished.
//!
//! They are taken up in the order in which they come. Only the API knows who asks, so that is where clients take turns.

use std::collections::VecDeque;
use std::iter::repeat_n;

use tidewater_chain::Height;
use tidewater_rotor::Time;

use crate::context::{Context, Terms};
use crate::in_use::InUse;
use crate::library::Library;
use crate::policy::{
    MAX_QUESTIONS, PATIENCE, QUESTION_PATIENCE, QUESTIONS_PER_TURN, QUESTIONS_WAITING, RESPITE,
};
use crate::question::Inquiry;
use crate::{Answer, Output, Question};

/// The most that unfinished questions hold together. Each counts for so much at least that they are no more than the seats
/// can put aside in a [`RESPITE`], and for no more than all, so that the longest too can end.
const UNFINISHED_BYTES: usize = 64 << 20;
const LEAST_UNFINISHED_BYTES: usize = 1 << 20;

/// All who ask the same share one, or the work of one would be put aside over that of another.
struct Seat {
    /// Each after when it is given up.
    tickets: VecDeque<(Time, u64)>,
    question: Question,
    inquiry: Inquiry,
    /// When it last came nearer to its answer.
    moved_at: Time,
}

pub(crate) struct Seats {
    /// Each after when it came.
    waiting: VecDeque<(Time, u64, Question)>,
    taken: Vec<Seat>,
    unfinished: InUse<Question, Inquiry>,
}

impl Seats {
    pub(crate) fn new() -> Self {
        Self { waiting: VecDeque::new(), taken: Vec::new(), unfinished: InUse::new() }
    }

    /// Says whether it may wait.
    pub(crate) fn ask(&mut self, now: Time, ticket: u64, mut question: Question) -> bool {
        // It must be known again when it is asked again, though more blocks have been dropped meanwhile.
        if let Question::Transfer { expires, before, .. } = &mut question {
            *before = expires.saturating_add(1).min(*before);
        }
        let has_room = self.waiting.len() < QUESTIONS_WAITING;
        self.waiting.extend(has_room.then_some((now, ticket, question)));
        has_room
    }

    /// Begins each question afresh, for what has been searched so far may have been forged.
    pub(crate) fn forget_work(&mut self, terms: &Terms, first: Height) {
        self.unfinished = InUse::new();
        self.taken.iter_mut().for_each(|seat| seat.inquiry = Inquiry::new(terms, first, seat.question));
    }

    /// Whether a question waits though a seat is free.
    pub(crate) fn is_due(&self) -> bool {
        !self.waiting.is_empty() && self.free() > 0
    }

    fn free(&self) -> usize {
        MAX_QUESTIONS - self.taken.iter().map(|seat| seat.tickets.len()).sum::<usize>()
    }

    pub(crate) fn turn(&mut self, cx: &mut Context, library: &mut Library) {
        self.take_up(cx);
        for mut seat in std::mem::take(&mut self.taken) {
            let before = seat.inquiry.stage();
            let answer = seat.inquiry.pursue(cx, library);
            if seat.inquiry.stage() != before || seat.inquiry.is_fed(cx.terms, library) {
                seat.moved_at = cx.now;
            }
            let is_answered = answer.is_some();
            let count = seat.tickets.partition_point(|it| is_answered || cx.now >= it.0);
            // Peers are to blame only if it has been stuck for the last half of its time.
            let is_stuck = cx.now >= seat.moved_at + PATIENCE / 2;
            let answer = answer.unwrap_or(if is_stuck { Answer::Unavailable } else { Answer::Busy });
            let answers = seat.tickets.drain(..count).zip(repeat_n(answer, count));
            cx.out.extend(answers.map(|((_, ticket), answer)| Output::Answer(ticket, answer)));
            if !seat.tickets.is_empty() {
                self.taken.push(seat);
            } else if !is_answered {
                self.unfinished.insert(cx.now, seat.question, seat.inquiry);
            }
        }
        self.unfinished.sweep(cx.now, RESPITE);
        self.unfinished
            .trim(UNFINISHED_BYTES, |it| it.bytes().clamp(LEAST_UNFINISHED_BYTES, UNFINISHED_BYTES));
    }

    fn take_up(&mut self, cx: &mut Context) {
        let count = QUESTIONS_PER_TURN.min(self.free()).min(self.waiting.len());
        for (_, ticket, question) in self.waiting.drain(..count) {
            let ticket = (cx.now + PATIENCE, ticket);
            if let Some(seat) = self.taken.iter_mut().find(|seat| seat.question == question) {
                seat.tickets.push_back(ticket);
                continue;
            }
            let begun = self.unfinished.remove(question);
            let inquiry = begun.unwrap_or_else(|| Inquiry::new(cx.terms, cx.disk.first(), question));
            self.taken.push(Seat { tickets: [ticket].into(), question, inquiry, moved_at: cx.now });
        }
        let stale = self.waiting.partition_point(|it| cx.now >= it.0 + QUESTION_PATIENCE);
        cx.out.extend(self.waiting.drain(..stale).map(|(_, ticket, _)| Output::Answer(ticket, Answer::Busy)));
    }
}
