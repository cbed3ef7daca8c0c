//! Takes clients' transfers to whoever will be building when they arrive, and again when they go missing.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::{Batch, MAX_VALIDITY_BLOCKS, Transfer, TransferId, ValidatorId, Window};
use tidewater_ledger::{Forwarded, Rejection};

use crate::message::TRANSFERS_PER_MESSAGE;
use crate::parts::outbox::Review;
use crate::{Admission, Command, Counter, Job, Message, Note, Recipients, Validator};

/// A leader to forward to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Route {
    window: Window,
    leader: ValidatorId,
}

impl Validator {
    pub(crate) fn on_submit(&mut self, ticket: u64, batch: &Batch) {
        let verdicts = batch.iter().map(|(id, transfer)| self.admit(id, transfer)).collect();
        self.effects.push(Command::Admitted { ticket, verdicts });
    }

    fn admit(&mut self, id: &TransferId, transfer: &Transfer) -> Admission {
        let (payment, height) = (&transfer.payment, self.ledger.tip().height);
        let funds = || self.ledger.check_funds(payment, self.outbox.promised_by(&payment.sender));
        let equal_share = || (self.block_limit() / self.committee().size()).max(TRANSFERS_PER_MESSAGE);
        if !self.serving {
            Admission::CatchingUp
        } else if payment.amount == 0 {
            Admission::ZeroAmount
        } else if payment.expires <= height || self.ledger.is_spent(id, payment.expires) {
            Admission::Settled { height }
        } else if payment.expires > height + MAX_VALIDITY_BLOCKS {
            Admission::TooEarly
        } else if self.is_pending(id) {
            Admission::Pending
        } else if let Err(rejection) = funds() {
            match rejection {
                Rejection::BelowLeastBalance => Admission::BelowLeastBalance,
                _ => Admission::InsufficientFunds,
            }
        } else if !self.outbox.has_room(self.now, &payment.sender, equal_share()) {
            Admission::Busy { retry_after: self.timing.slot }
        } else {
            self.outbox.insert(*id, *transfer, height);
            self.courier.push_new(*id);
            Admission::Pending
        }
    }

    pub(crate) fn one_way(&self, peer: ValidatorId) -> Duration {
        if peer == self.me { Duration::ZERO } else { self.presence.one_way(peer) }
    }

    fn route(&self, window: Window) -> Route {
        Route { window, leader: self.chain.leader(window.first()) }
    }

    /// Where a transfer sent now should go. Around a change of leader, when it may or may not be in time for the old
    /// one, it goes to both: missing a window's end would cost it a round trip.
    fn routes(&self) -> (Route, Option<Route>) {
        let window = self.votor.ready_window();
        let (current, next) = (self.route(window), self.route(self.next_live_window(window)));
        if self.is_given_up(window) {
            return (next, None);
        }
        let ends_from = |slot| Some(self.closed_at(slot)? + self.timing.slot * (window.last() - slot) as u32);
        let Some(ends_at) = window.slots().rev().find_map(ends_from) else { return (current, None) };
        let (arrival, doubt) = (self.now + self.one_way(current.leader), self.timing.tick * 2);
        if arrival + doubt < ends_at {
            (current, None)
        } else {
            (next, Some(current).filter(|_| arrival < ends_at + doubt && current.leader != next.leader))
        }
    }

    pub(crate) fn flush_outbox(&mut self) {
        if self.courier.deadline().is_none_or(|due| self.now < due) {
            return;
        }
        let (route, also) = self.routes();
        self.courier.aim(route.leader, self.outbox.usual_per_block(), self.throttle.limit());
        let transfers = self.outbox.dispatch(self.now, route.window, &self.courier.take(self.now));
        if let Some(also) = also {
            // The copy for the old leader is worth one try, so its answer is not waited for.
            self.forward(also.leader, &transfers, false);
        }
        self.forward(route.leader, &transfers, true);
    }

    fn forward(&mut self, leader: ValidatorId, transfers: &[(TransferId, Transfer)], tracked: bool) {
        if leader == self.me {
            // What finds no room is missed at the end of our window, and goes to the next leader.
            let ours = |&(id, transfer): &_| Forwarded { forwarder: leader, id, transfer };
            let room = if self.intake.has_room(leader) { transfers.len() } else { 0 };
            return self.enqueue(transfers[..room].iter().map(ours).collect());
        }
        let expected_at = self.now + self.one_way(leader) * 2;
        let message = |bundle: &[(TransferId, Transfer)]| {
            let (ids, transfers) = bundle.iter().copied().unzip();
            let number = if tracked { self.courier.track(leader, ids, expected_at) } else { 0 };
            Message::Forward { number, transfers }
        };
        let messages = transfers.chunks(TRANSFERS_PER_MESSAGE).map(message).collect();
        self.effects.send_all(Recipients::One(leader), messages);
    }

    pub(crate) fn on_taken(&mut self, from: ValidatorId, number: u32, congested: bool) {
        if self.courier.on_taken(self.now, from, number, congested) && congested {
            self.outbox.on_congestion(self.now + self.timing.slot * 4);
        }
    }

    /// Measures the way to the coming leaders, and sends again what was lost or left out.
    pub(crate) fn chase_transfers(&mut self) {
        let window = self.votor.ready_window();
        let next = self.next_live_window(window);
        for leader in [window, next].map(|window| self.route(window).leader) {
            if leader != self.me && self.presence.start_ping(self.now, leader) {
                self.effects.send(leader, Message::Ping(self.now.as_micros() as u64));
            }
        }
        let near = [window, next, self.next_live_window(next)];
        self.intake.expect(near.into_iter().find(|&window| self.route(window).leader == self.me));

        let (route, _) = self.routes();
        self.courier.aim(route.leader, self.outbox.usual_per_block(), self.throttle.limit());
        let mut lost = self.courier.take_lost(self.now);
        lost.retain(|id| !self.outbox.is_seen(id));
        self.effects.count(Counter::ForwardsLost, lost.len());
        self.courier.push_old(self.outbox.recall(lost));
        self.review_outbox();
    }

    /// Goes through the next part of the outbox. A transfer is missing if it was sent for a window other than the one
    /// that we now send for, and is not expected in any of its blocks.
    pub(crate) fn review_outbox(&mut self) {
        let target = self.routes().0.window;
        let (tip, current) = (self.ledger.tip().slot, self.votor.ready_window());
        let (mut standing, mut over) = (BTreeMap::new(), BTreeMap::new());
        let may_stand = |slot| *standing.entry(slot).or_insert_with(|| slot > tip && !self.is_doubtful(slot));
        let is_over = |window: Window| {
            window < current
                || self.is_given_up(window)
                || self.blocks.in_slot(window.last()).next().is_some()
        };
        // What an earlier leader still has is left with it to the end, for the oldest are just what it is including.
        let missed = |window: Window, sent_at| match window.cmp(&target) {
            Ordering::Less => *over.entry(window).or_insert_with(|| is_over(window)),
            Ordering::Equal => false,
            Ordering::Greater => self.now >= sent_at + self.timing.patience,
        };
        let missing = self.outbox.missing(may_stand, missed);
        self.effects.count(Counter::Reforwarded, missing.len());
        self.courier.push_old(self.outbox.recall(missing));
        let Review { expired, dropped } = self.outbox.review(&self.ledger);
        if !expired.is_empty() {
            self.effects.note(Note::Expired(expired));
        }
        if !dropped.is_empty() {
            self.effects.note(Note::Dropped(dropped));
        }
    }

    pub(crate) fn on_forward(&mut self, from: ValidatorId, number: u32, transfers: Vec<Transfer>) {
        if self.intake.take(self.now, from, transfers) {
            let congested = self.intake.is_congested(from, self.block_limit());
            self.effects.send(from, Message::Taken { number, congested });
        }
    }

    pub(crate) fn check_forwarded(&mut self) {
        while let Some(transfers) = self.intake.poll_job(self.now) {
            self.effects.run(Job::Forwarded(transfers));
        }
    }

    pub(crate) fn on_forwarded_checked(&mut self, genuine: Vec<Forwarded>, forgers: Vec<ValidatorId>) {
        self.intake.on_job_done();
        forgers.into_iter().for_each(|forger| self.blame(forger));
        self.enqueue(genuine);
    }

    fn enqueue(&mut self, transfers: Vec<Forwarded>) {
        let sample: Vec<_> = transfers.iter().map(|it| it.id).filter(|id| id.0[0] < 4).collect();
        if !sample.is_empty() {
            self.effects.note(Note::Queued(sample));
        }
        transfers.into_iter().for_each(|forwarded| self.intake.push(forwarded));
        if self.intake.is_congested(self.me, self.block_limit()) {
            self.outbox.on_congestion(self.now + self.timing.slot * 4);
        }
        self.leadership.wake();
    }
}
