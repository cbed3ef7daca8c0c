//! Which transfer a merchant sends again next, and how fast.
//!
//! What a failed or lagging validator owed goes first, as fast as blocks can carry it. The shipped clients send that at once.
//! Other retries are held in proportion to the load, or a backlog of a million would be sent in full at every "busy".

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;

use crate::Scenario;
use crate::clock::{Micros, SECOND};

/// Those other retries may come this much faster than the load at its peak.
const RETRY_FACTOR: f64 = 2.0;
/// How much unused allowance for retries may pile up.
const RETRY_BURST_S: f64 = 1.5;

/// Why a transfer is to be sent again.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// Its stream has failed, its validator has fallen behind, or no stream was open.
    Stranded,
    /// A validator has turned it away.
    Refused,
    /// Its answer is overdue.
    Unanswered,
}

/// The transfers that wait to be sent again, each known by a `T`.
pub struct Retries<T> {
    /// For each reason, oldest first.
    queues: [BinaryHeap<Reverse<(u32, T)>>; 3],
    /// These take turns. No validator holds a refused transfer, and only a liar may hold an unanswered one.
    turns: [Reason; 2],
    per_s: f64,
    stranded_per_s: f64,
    allowance: f64,
    allowed_us: Micros,
}

impl<T: Ord> Retries<T> {
    /// For a merchant with this `share` of the load.
    pub fn new(scenario: &Scenario, share: f64) -> Self {
        let peak_per_s = share * scenario.peak_rate();
        let capacity_per_s =
            share * f64::from(scenario.block_transfers) / (f64::from(scenario.slot_ms) / 1e3);
        Self {
            queues: Default::default(),
            turns: [Reason::Refused, Reason::Unanswered],
            per_s: (RETRY_FACTOR * peak_per_s).min(capacity_per_s),
            stranded_per_s: capacity_per_s,
            allowance: 0.0,
            allowed_us: 0,
        }
    }

    /// Queues the merchant's transfer of this `number`.
    pub fn push(&mut self, number: u32, id: T, reason: Reason) {
        self.queues[reason as usize].push(Reverse((number, id)));
    }

    /// Adds to the allowance for the time since the last call.
    pub fn allow_until(&mut self, now_us: Micros) {
        let elapsed_s =
            now_us.saturating_sub(mem::replace(&mut self.allowed_us, now_us)) as f64 / SECOND as f64;
        self.allowance = (self.allowance + elapsed_s * self.per_s).min((self.per_s * RETRY_BURST_S).max(1.0));
    }

    /// The next, if the allowance lasts. It may have been answered meanwhile, so it costs nothing yet.
    pub fn pop(&mut self) -> Option<(T, Reason)> {
        if self.allowance < 1.0 {
            return None;
        }
        [Reason::Stranded, self.turns[0], self.turns[1]].into_iter().find_map(|reason| {
            let Reverse((_, id)) = self.queues[reason as usize].pop()?;
            Some((id, reason))
        })
    }

    /// One has been sent again for this reason.
    pub fn charge(&mut self, reason: Reason) {
        self.allowance -= if reason == Reason::Stranded { self.per_s / self.stranded_per_s } else { 1.0 };
        if reason == self.turns[0] {
            self.turns.reverse();
        }
    }
}
