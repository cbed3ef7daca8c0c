//! Which transfer a merchant sends again next, and how fast.
//!
//! What a failed or lagging validator owed goes first, as fast as blocks can carry it. The shipped clients send that at once.
//! Other retries are held in proportion to the load, or a backlog of a million would be sent in full at every "busy".

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;

use tidewater_chain::TransferId;
use tidewater_scenario::clock::{Micros, SECOND};

/// Those other retries may come this much faster than the load at its peak.
const RETRY_FACTOR: f64 = 2.0;
/// How much unused allowance for retries may pile up.
const RETRY_BURST_S: f64 = 1.5;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// Its stream has failed, its validator has fallen behind, or no stream was open.
    Stranded,
    Refused,
    Unanswered,
}

pub(super) struct Retries {
    /// For each reason, oldest first.
    queues: [BinaryHeap<Reverse<(u32, TransferId)>>; 3],
    /// These take turns. No validator holds a refused transfer, and only a liar may hold an unanswered one.
    turns: [Reason; 2],
    per_s: f64,
    stranded_per_s: f64,
    allowance: f64,
    allowed_us: Micros,
}

impl Retries {
    /// For a merchant with these shares of the load at its peak, and of what full blocks carry.
    pub(super) fn new(peak_per_s: f64, capacity_per_s: f64) -> Self {
        Self {
            queues: Default::default(),
            turns: [Reason::Refused, Reason::Unanswered],
            per_s: (RETRY_FACTOR * peak_per_s).min(capacity_per_s),
            stranded_per_s: capacity_per_s,
            allowance: 0.0,
            allowed_us: 0,
        }
    }

    pub(super) fn push(&mut self, number: u32, id: TransferId, reason: Reason) {
        self.queues[reason as usize].push(Reverse((number, id)));
    }

    pub(super) fn allow_until(&mut self, now_us: Micros) {
        let elapsed_s =
            now_us.saturating_sub(mem::replace(&mut self.allowed_us, now_us)) as f64 / SECOND as f64;
        self.allowance = (self.allowance + elapsed_s * self.per_s).min((self.per_s * RETRY_BURST_S).max(1.0));
    }

    /// The next, if the allowance lasts. It may have been answered meanwhile, so it costs nothing yet.
    pub(super) fn pop(&mut self) -> Option<(TransferId, Reason)> {
        if self.allowance < 1.0 {
            return None;
        }
        [Reason::Stranded, self.turns[0], self.turns[1]].into_iter().find_map(|reason| {
            let Reverse((_, id)) = self.queues[reason as usize].pop()?;
            Some((id, reason))
        })
    }

    /// One has been sent again for this reason.
    pub(super) fn charge(&mut self, reason: Reason) {
        self.allowance -= if reason == Reason::Stranded { self.per_s / self.stranded_per_s } else { 1.0 };
        if reason == self.turns[0] {
            self.turns.reverse();
        }
    }
}
