//! A merchant's bookkeeping: what to send now and where, what is still owed, and the record of it all.

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshSerialize;
use foldhash::HashMap;
use tidewater_api::{Code, Inclusion};
use tidewater_chain::{FinalityProof, Transfer, TransferId};
use tidewater_report::record::Entry;
use tidewater_scenario::clock::{MS, Micros, SECOND};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::retries::{Reason, Retries};
use tidewater_scenario::routes::{RETRY_AFTER_US, Route, Routes, patience_us};

use super::schedule::Scheduled;

/// How long a transfer that was sent more than once is remembered, so that late answers are recorded too.
const REMEMBER_US: Micros = 20 * SECOND;

pub(super) struct Merchant {
    pub(super) routes: Routes,
    /// Signed, and not yet due.
    pub(super) upcoming: VecDeque<Scheduled>,
    /// For each route, the transfers to write to its stream.
    pub(super) outboxes: Vec<Vec<Transfer>>,
    /// Encoded entries that have yet to go to the record.
    pub(super) journal: Vec<u8>,
    region: u8,
    /// See [`tidewater_scenario::Scenario::leave_liars`].
    leaves_home: bool,
    /// Its home lies, and is not left for being outrun.
    is_loyal: bool,
    offered: u32,
    proofs: u32,
    /// How many transfers have no definitive answer.
    owed: usize,
    sent: HashMap<TransferId, Sent>,
    /// All that a tick sends have one time.
    alarms: BTreeMap<Micros, Vec<TransferId>>,
    retries: Retries<TransferId>,
}

struct Sent {
    number: u32,
    transfer: Transfer,
    offered_us: Micros,
    attempts: u32,
    /// Where its first attempt went, if that has had no answer in time.
    raced: Option<Route>,
    stage: Stage,
    /// When its stage runs out. Alarms for other times are stale.
    alarm_us: Micros,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked(Route),
    Refused { avoid: Option<Route> },
    Queued { avoid: Option<Route>, reason: Reason },
    Answered,
}

impl Stage {
    const STRANDED: Self = Self::Queued { avoid: None, reason: Reason::Stranded };

    fn unanswered_by(route: Route) -> Self {
        Self::Queued { avoid: Some(route), reason: Reason::Unanswered }
    }
}

impl Merchant {
    pub(super) fn new(plan: &Plan, number: usize) -> Self {
        let (part, patience_us) = (&plan.merchants[number], patience_us(plan.scenario.slot_ms));
        Self {
            routes: Routes::new(&part.validators, patience_us),
            upcoming: VecDeque::new(),
            outboxes: vec![Vec::new(); part.validators.len()],
            journal: Vec::new(),
            region: part.region as u8,
            leaves_home: plan.scenario.leave_liars && !plan.is_honest(part.validators[0]),
            is_loyal: !plan.is_honest(part.validators[0]),
            offered: 0,
            proofs: 0,
            owed: 0,
            sent: HashMap::default(),
            alarms: BTreeMap::new(),
            retries: Retries::new(&plan.scenario, part.share),
        }
    }

    /// Whether every transfer signed so far has been sent, and has its answer.
    pub(super) fn is_drained(&self) -> bool {
        self.owed == 0 && self.upcoming.is_empty()
    }

    /// Puts what is due into the outboxes.
    pub(super) fn tick(&mut self, now_us: Micros) {
        let route = self.routes.best(now_us, None);
        while let Some(&Scheduled { at_us, id, transfer }) = self.upcoming.front()
            && at_us <= now_us
        {
            self.upcoming.pop_front();
            self.record(&Entry::Offered {
                scheduled_us: at_us,
                at_us: now_us,
                region: self.region,
                transfer,
            });
            let sent = Sent {
                number: self.offered,
                transfer,
                offered_us: now_us,
                attempts: 0,
                raced: None,
                stage: Stage::Answered,
                alarm_us: 0,
            };
            self.sent.insert(id, sent);
            (self.offered, self.owed) = (self.offered + 1, self.owed + 1);
            self.send_or_queue(id, route, now_us);
        }
        while let Some(due) = self.alarms.first_entry().filter(|it| *it.key() <= now_us) {
            let (alarm_us, ids) = due.remove_entry();
            ids.into_iter().for_each(|id| self.ring(id, alarm_us, now_us));
        }
        while let Some(behind) = self.routes.take_fallen_behind() {
            self.strand(&[Stage::unanswered_by(behind)]);
        }
        if route.is_some() {
            self.retry(now_us);
        }
    }

    fn ring(&mut self, id: TransferId, alarm_us: Micros, now_us: Micros) {
        match self.sent.get(&id).filter(|sent| sent.alarm_us == alarm_us).map(|sent| sent.stage) {
            Some(Stage::Asked(route)) => {
                self.routes.timed_out(route, now_us);
                self.sent.entry(id).and_modify(|sent| sent.raced = (sent.attempts == 1).then_some(route));
                let is_held = self.routes.keeps_up(route);
                self.enter(id, if is_held { Stage::unanswered_by(route) } else { Stage::STRANDED }, 0);
            }
            Some(Stage::Refused { avoid }) => {
                self.enter(id, Stage::Queued { avoid, reason: Reason::Refused }, 0)
            }
            Some(Stage::Answered) => drop(self.sent.remove(&id)),
            Some(Stage::Queued { .. }) | None => {}
        }
    }

    fn retry(&mut self, now_us: Micros) {
        self.retries.allow_until(now_us);
        while let Some((id, why)) = self.retries.pop() {
            if let Some(Stage::Queued { avoid, reason }) = self.sent.get(&id).map(|sent| sent.stage)
                && reason == why
            {
                self.retries.charge(reason);
                self.send_or_queue(id, self.routes.best(now_us, avoid), now_us);
            }
        }
    }

    fn send_or_queue(&mut self, id: TransferId, route: Option<Route>, now_us: Micros) {
        let (Some(route), Some(sent)) = (route, self.sent.get_mut(&id)) else {
            return self.enter(id, Stage::STRANDED, 0);
        };
        sent.attempts += 1;
        self.outboxes[route].push(sent.transfer);
        let alarm_us = now_us + self.routes.patience_after(sent.attempts);
        let entry =
            Entry::Sent { number: sent.number, at_us: now_us, validator: self.routes.validator(route) };
        self.record(&entry);
        self.enter(id, Stage::Asked(route), alarm_us);
    }

    fn enter(&mut self, id: TransferId, stage: Stage, alarm_us: Micros) {
        let Some(sent) = self.sent.get_mut(&id) else { return };
        (sent.stage, sent.alarm_us) = (stage, alarm_us);
        match stage {
            Stage::Queued { reason, .. } => self.retries.push(sent.number, id, reason),
            _ => self.alarms.entry(alarm_us).or_default().push(id),
        }
    }

    /// A stream has failed. All that it owed goes elsewhere.
    pub(super) fn lost(&mut self, route: Route, reason: String, now_us: Micros) {
        if !self.routes.close(route, now_us) {
            return;
        }
        self.outboxes[route].clear();
        self.record(&Entry::Lost { at_us: now_us, validator: self.routes.validator(route), reason });
        self.strand(&[Stage::Asked(route), Stage::unanswered_by(route)]);
    }

    /// See [`Routes::leave`].
    fn leave(&mut self, route: Route, now_us: Micros) {
        if self.routes.leave(route, now_us) {
            self.strand(&[Stage::Asked(route), Stage::unanswered_by(route)]);
        }
    }

    fn strand(&mut self, stages: &[Stage]) {
        let owed = self.sent.iter().filter(|(_, sent)| stages.contains(&sent.stage));
        for id in owed.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.enter(id, Stage::STRANDED, 0);
        }
    }

    /// The transfer with this id and its number, unless it was never sent or is long since answered.
    pub(super) fn find(&self, id: &TransferId) -> Option<(u32, Transfer)> {
        self.sent.get(id).map(|sent| (sent.number, sent.transfer))
    }

    /// Records a block's proof, and returns its number.
    pub(super) fn proof(&mut self, route: Route, proof: &FinalityProof, now_us: Micros) -> u32 {
        let proof = serde_json::to_string(proof).expect("a proof is JSON");
        self.record(&Entry::Proof { at_us: now_us, validator: self.routes.validator(route), proof });
        self.proofs += 1;
        self.proofs - 1
    }

    /// A receipt has been checked.
    pub(super) fn receipt(
        &mut self,
        route: Route,
        receipt: Inclusion,
        proof_number: u32,
        verified: bool,
        at_us: Micros,
    ) {
        let (Inclusion { id, index, path, signature, .. }, validator) =
            (receipt, self.routes.validator(route));
        let Some(&Sent { number, stage, attempts, offered_us, raced, .. }) = self.sent.get(&id) else {
            return;
        };
        self.record(&Entry::Final {
            number,
            at_us,
            validator,
            proof_number,
            index,
            path,
            verified,
            signature,
        });
        if verified {
            self.routes.gave_receipt(route, at_us);
            self.settle(id, at_us);
            if stage == Stage::Answered {
                return;
            }
            self.routes.note_wait(at_us, at_us.saturating_sub(offered_us));
            if self.leaves_home && attempts > 1 {
                self.routes.follow(route, stage != Stage::Asked(route));
            } else if let Some(outrun) = raced.filter(|&it| it != route && !self.is_loyal) {
                self.leave(outrun, at_us);
            }
        }
    }

    pub(super) fn expired(&mut self, route: Route, id: TransferId, at_us: Micros) {
        let Some((number, _)) = self.find(&id) else { return };
        self.record(&Entry::Expired { number, at_us, validator: self.routes.validator(route) });
        self.settle(id, at_us);
    }

    pub(super) fn rejected(
        &mut self,
        route: Route,
        id: TransferId,
        code: Code,
        after_ms: Option<u64>,
        at_us: Micros,
    ) {
        let Some(&Sent { number, stage, .. }) = self.sent.get(&id) else { return };
        let (validator, retry_after_ms) = (self.routes.validator(route), after_ms.unwrap_or(0) as u32);
        self.record(&Entry::Rejected { number, at_us, validator, code: code.to_string(), retry_after_ms });
        if code == Code::Expired {
            self.settle(id, at_us);
        } else if stage == Stage::Asked(route) {
            let wait_us = after_ms.map_or(RETRY_AFTER_US, |_| u64::from(retry_after_ms) * MS);
            self.enter(id, Stage::Refused { avoid: (code != Code::Busy).then_some(route) }, at_us + wait_us);
            if code == Code::CatchingUp && self.routes.has_good_besides(route, at_us) {
                self.enter(id, Stage::STRANDED, 0);
                self.leave(route, at_us);
            }
        }
    }

    fn settle(&mut self, id: TransferId, now_us: Micros) {
        let Some(sent) = self.sent.get(&id).filter(|sent| sent.stage != Stage::Answered) else { return };
        self.owed -= 1;
        match sent.attempts {
            1 => drop(self.sent.remove(&id)),
            _ => self.enter(id, Stage::Answered, now_us + REMEMBER_US),
        }
    }

    fn record(&mut self, entry: &Entry) {
        entry.serialize(&mut self.journal).expect("writing to memory cannot fail");
    }
}

#[cfg(test)]
mod tests;
