//! Asks the validators a few at a time, keeps their answers, and counts the stake behind them.

use std::time::Duration;

use tidewater_chain::{Committee, Stake, ValidatorId};

use crate::context::Context;
use crate::policy::peers::PROBES_PER_TICK;
use crate::{Hello, Message, Time};

#[derive(Debug)]
pub(crate) struct Poll<Answer = ()> {
    asked_at: Vec<Option<Time>>,
    /// Each goes round from its own place, so that those who start together do not all ask the same peer at once.
    last_asked: ValidatorId,
    answers: Vec<Option<Answer>>,
}

impl<Answer> Poll<Answer> {
    pub(crate) fn new(cx: &Context, committee: &Committee) -> Self {
        let size = committee.size().max(usize::from(cx.me) + 1);
        Self { asked_at: vec![None; size], last_asked: cx.me, answers: Vec::new() }
    }

    /// The next few peers that are `wanted`, and have not been asked within the `interval`.
    pub(crate) fn call(
        &mut self,
        cx: &Context,
        interval: Duration,
        wanted: impl Fn(ValidatorId, Option<&Answer>) -> bool,
    ) -> Vec<ValidatorId> {
        let (first, size) = (self.last_asked + 1, self.asked_at.len() as ValidatorId);
        let is_due = |&id: &ValidatorId| {
            id != cx.me
                && self.asked_at[usize::from(id)].is_none_or(|at| cx.now >= at + interval)
                && wanted(id, self.answer(id))
        };
        let called = Vec::from_iter((first..size).chain(0..first).filter(is_due).take(PROBES_PER_TICK));
        for &id in &called {
            self.on_asked(cx.now, id);
            self.last_asked = id;
        }
        called
    }

    /// Sends `hello` to the next few members that have not answered.
    pub(crate) fn ask(&mut self, cx: &mut Context, committee: &Committee, hello: &Hello) {
        let interval = cx.spaced(cx.timing.hello_interval);
        for peer in self.call(cx, interval, |id, answer| committee.contains(id) && answer.is_none()) {
            cx.effects.send(peer, Message::Hello(Box::new(hello.clone())));
        }
    }

    pub(crate) fn on_asked(&mut self, now: Time, peer: ValidatorId) {
        self.asked_at[usize::from(peer)] = Some(now);
    }

    pub(crate) fn answer(&self, peer: ValidatorId) -> Option<&Answer> {
        self.answers.get(usize::from(peer))?.as_ref()
    }

    pub(crate) fn answer_mut(&mut self, peer: ValidatorId) -> &mut Option<Answer> {
        self.answers.resize_with(self.answers.len().max(usize::from(peer) + 1), || None);
        &mut self.answers[usize::from(peer)]
    }

    pub(crate) fn answers(&self) -> impl Iterator<Item = (ValidatorId, &Answer)> {
        (0..).zip(&self.answers).filter_map(|(id, answer)| Some((id, answer.as_ref()?)))
    }

    /// What those whose answer `counts` have in `committee`.
    pub(crate) fn stake(&self, committee: &Committee, counts: impl Fn(&Answer) -> bool) -> Stake {
        self.answers().filter(|(_, answer)| counts(answer)).map(|(id, _)| committee.stake(id)).sum()
    }
}
