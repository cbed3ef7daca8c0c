//! Clients that choose validators and retry by the rules of `run`'s. A transfer is signed once, and may go to several.

use std::collections::BTreeMap;

use tidewater_chain::{Height, ValidatorId};
use tidewater_scenario::retries::{Reason, Retries};
use tidewater_scenario::routes::{RETRY_AFTER_US, Route, Routes, patience_us};
use tidewater_scenario::seed;
use tidewater_validator::Admission;

use super::desk::{Order, Reply};
use super::diary::Diary;
use super::stage::Stage;
use super::{Nanos, US, clients};
use crate::agenda::Agenda;

/// What a stream to a validator shows.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    /// How often it has been killed.
    pub(super) life: usize,
    pub(super) height: Height,
}

/// An order, to whom it goes, and when it arrives.
pub(super) type Request = (ValidatorId, Nanos, Order);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asked(Route),
    Refused {
        avoid: Option<Route>,
    },
    Queued {
        avoid: Option<Route>,
        reason: Reason,
    },
    /// With a receipt after so long, unless it has expired.
    Answered(Option<Nanos>),
}

const STRANDED: State = State::Queued { avoid: None, reason: Reason::Stranded };

fn unanswered_by(route: Route) -> State {
    State::Queued { avoid: Some(route), reason: Reason::Unanswered }
}

struct Sent {
    state: State,
    expires: Height,
    attempts: u32,
    /// Where its first attempt went, if that has had no answer in time.
    raced: Option<Route>,
    /// When its state runs out. Alarms for other times are stale.
    alarm: Nanos,
    is_final: bool,
}

pub(super) struct Merchant<'a> {
    stage: &'a Stage,
    number: u16,
    routes: Routes,
    /// The streams that are open or opening, each with the life of its validator once that has spoken.
    streams: BTreeMap<Route, Option<usize>>,
    /// When each transfer is meant to be sent.
    schedule: Vec<Nanos>,
    sent: Vec<Sent>,
    /// All before this one have their answers.
    oldest_owed: usize,
    replies: Agenda<(Route, u32, Option<Admission>)>,
    alarms: Agenda<u32>,
    retries: Retries<u32>,
    /// How many final blocks it has looked through.
    height: usize,
    pub(super) requests: Vec<Request>,
    pub(super) busy: u64,
}

impl<'a> Merchant<'a> {
    pub(super) fn new(stage: &'a Stage, number: u16) -> Self {
        let (scenario, part) = (&stage.plan.scenario, &stage.plan.merchants[usize::from(number)]);
        let patience_us = patience_us(scenario.slot_ms);
        let (streams, schedule, sent, requests) = Default::default();
        Self {
            stage,
            number,
            routes: Routes::new(&part.validators, patience_us),
            streams,
            schedule,
            sent,
            oldest_owed: 0,
            replies: Agenda::new(),
            alarms: Agenda::new(),
            retries: Retries::new(scenario, part.share),
            height: 0,
            requests,
            busy: 0,
        }
    }

    pub(super) fn begin_load(&mut self, start: Nanos) {
        let plan = &self.stage.plan;
        let mut rng = seed::rng(plan.scenario.seed, "load", self.number.into());
        self.schedule =
            clients::schedule(plan, plan.merchants[usize::from(self.number)].share, start, &mut rng);
    }

    pub(super) fn is_owed_answers(&self) -> bool {
        self.oldest_owed < self.schedule.len()
    }

    pub(super) fn attempts(&self) -> u64 {
        self.sent.iter().map(|it| u64::from(it.attempts)).sum()
    }

    pub(super) fn expect(&mut self, from: ValidatorId, Reply { at, number, verdict, .. }: Reply) {
        let known = &self.stage.plan.merchants[usize::from(self.number)].validators;
        let route = known.iter().position(|&it| it == from).expect("it answers only those who asked");
        self.replies.add(at + self.wire(route), (route, number, verdict));
    }

    /// Plays a step in which validators have these `pulses`, and the dead have none.
    pub(super) fn run(&mut self, now: Nanos, end: Nanos, pulses: &[Option<Pulse>]) {
        self.watch_streams(now, pulses);
        for settled in &self.stage.finals.read()[self.height..] {
            let ours = &settled.scheduled[usize::from(self.number)];
            ours.iter().for_each(|&number| self.sent[number as usize].is_final = true);
            self.height += 1;
        }
        while let Some((at, (route, number, verdict))) = self.replies.pop_by(now) {
            self.on_reply(at, route, number, verdict);
        }
        let route = self.routes.best(now / US, None);
        while let Some(&at) = self.schedule.get(self.sent.len()).filter(|&&at| at < end) {
            let expires = self.height as Height + self.stage.plan.scenario.expiry_blocks;
            self.sent.push(Sent {
                state: STRANDED,
                expires,
                attempts: 0,
                raced: None,
                alarm: 0,
                is_final: false,
            });
            self.send_or_queue(self.sent.len() as u32 - 1, route, at);
        }
        while let Some((alarm, number)) = self.alarms.pop_by(now) {
            self.ring(number, alarm, now);
        }
        while let Some(behind) = self.routes.take_fallen_behind() {
            self.strand(&[unanswered_by(behind)]);
        }
        if route.is_some() {
            self.retry(now);
        }
        while self.sent.get(self.oldest_owed).is_some_and(|it| matches!(it.state, State::Answered(_))) {
            self.oldest_owed += 1;
        }
    }

    /// Writes its waits into the diary of its home.
    pub(super) fn close_books(self, diaries: &mut [Diary]) {
        let diary = &mut diaries[usize::from(self.routes.validator(0))];
        for (&at, sent) in self.schedule.iter().zip(&self.sent) {
            if let State::Answered(Some(wait)) = sent.state {
                diary.waits.push((at, wait));
            }
        }
        diary.offered.extend(self.schedule);
    }

    fn watch_streams(&mut self, now: Nanos, pulses: &[Option<Pulse>]) {
        self.streams.extend(self.routes.open_wanted(now / US).into_iter().map(|route| (route, None)));
        let mut lost = Vec::new();
        for (&route, life) in &mut self.streams {
            match pulses[usize::from(self.routes.validator(route))] {
                Some(pulse) if *life.get_or_insert(pulse.life) == pulse.life => {
                    self.routes.heard(route, now / US, pulse.height)
                }
                _ => lost.push(route),
            }
        }
        for route in lost {
            self.streams.remove(&route);
            if self.routes.close(route, now / US) {
                self.strand(&[State::Asked(route), unanswered_by(route)]);
            }
        }
    }

    fn on_reply(&mut self, at: Nanos, route: Route, number: u32, verdict: Option<Admission>) {
        let Sent { state, is_final, raced, .. } = self.sent[number as usize];
        let is_settled = verdict.is_none_or(|it| matches!(it, Admission::Settled { .. }));
        if is_settled && is_final {
            self.routes.gave_receipt(route, at / US);
        }
        if is_settled && !matches!(state, State::Answered(_)) {
            let wait = is_final.then(|| at - self.schedule[number as usize]);
            self.sent[number as usize].state = State::Answered(wait);
            wait.inspect(|wait| self.routes.note_wait(at / US, wait / US));
            let is_loyal = !self.stage.plan.is_honest(self.routes.validator(0));
            if let Some(outrun) = raced.filter(|&it| it != route && is_final && !is_loyal) {
                self.leave(outrun, at);
            }
        } else if let Some(Admission::Busy { retry_after }) = verdict {
            self.busy += 1;
            if state == State::Asked(route) {
                self.enter(number, State::Refused { avoid: None }, at + retry_after.as_nanos() as Nanos);
            }
        } else if state == State::Asked(route) {
            self.enter(number, State::Refused { avoid: Some(route) }, at + RETRY_AFTER_US * US);
            if verdict == Some(Admission::CatchingUp) && self.routes.has_good_besides(route, at / US) {
                self.enter(number, STRANDED, 0);
                self.leave(route, at);
            }
        }
    }

    fn leave(&mut self, route: Route, now: Nanos) {
        if self.routes.leave(route, now / US) {
            self.strand(&[State::Asked(route), unanswered_by(route)]);
        }
    }

    fn ring(&mut self, number: u32, alarm: Nanos, now: Nanos) {
        match Some(&self.sent[number as usize]).filter(|it| it.alarm == alarm).map(|it| it.state) {
            Some(State::Asked(route)) => {
                self.routes.timed_out(route, now / US);
                let sent = &mut self.sent[number as usize];
                sent.raced = (sent.attempts == 1).then_some(route);
                self.enter(
                    number,
                    if self.routes.keeps_up(route) { unanswered_by(route) } else { STRANDED },
                    0,
                );
            }
            Some(State::Refused { avoid }) => {
                self.enter(number, State::Queued { avoid, reason: Reason::Refused }, 0)
            }
            _ => {}
        }
    }

    fn retry(&mut self, now: Nanos) {
        self.retries.allow_until(now / US);
        while let Some((number, why)) = self.retries.pop() {
            if let State::Queued { avoid, reason } = self.sent[number as usize].state
                && reason == why
            {
                self.retries.charge(reason);
                self.send_or_queue(number, self.routes.best(now / US, avoid), now);
            }
        }
    }

    fn send_or_queue(&mut self, number: u32, route: Option<Route>, at: Nanos) {
        let Some(route) = route else { return self.enter(number, STRANDED, 0) };
        self.sent[number as usize].attempts += 1;
        let Sent { expires, attempts, .. } = self.sent[number as usize];
        let order = Order { merchant: self.number, number, expires };
        self.requests.push((self.routes.validator(route), at + self.wire(route), order));
        self.enter(number, State::Asked(route), at + self.routes.patience_after(attempts) * US);
    }

    fn enter(&mut self, number: u32, state: State, alarm: Nanos) {
        let sent = &mut self.sent[number as usize];
        (sent.state, sent.alarm) = (state, alarm);
        match state {
            State::Queued { reason, .. } => self.retries.push(number, number, reason),
            _ => self.alarms.add(alarm, number),
        }
    }

    fn strand(&mut self, states: &[State]) {
        for number in self.oldest_owed..self.sent.len() {
            if states.contains(&self.sent[number].state) {
                self.enter(number as u32, STRANDED, 0);
            }
        }
    }

    fn wire(&self, route: Route) -> Nanos {
        self.stage.wire(self.routes.validator(0), self.routes.validator(route))
    }
}
