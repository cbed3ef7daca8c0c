//! Where peers' requests wait for something that they must share.
//!
//! Were a request either served or refused as it came, whoever asks most often would take each token as it fell due. So
//! requests wait a little, and are served in [turn](Turns), by stake.

use std::time::Duration;

use tidewater_chain::{Committee, Turns, ValidatorId};

use crate::budget::Bucket;
use crate::{Budget, Time};

/// While requests wait, they are looked at no more often than this for their own sake.
const GRAIN: Duration = Duration::from_millis(1);

/// What a [`Desk`] gives out, and how it lets requests wait.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// What one peer may have in a second.
    pub to_one: u64,
    /// What all may have together.
    pub to_all: u64,
    /// How many requests of one peer's may wait.
    pub line: usize,
    /// For how long. It is less than the asker waits for an answer.
    pub patience: Duration,
}

/// Serves requests within a rate. Its owner [charges](Self::charge) each with what it has really cost.
#[derive(Debug, Clone)]
pub struct Desk<T> {
    limits: Limits,
    each: Budget,
    all: Bucket,
    /// Each request, after when it came.
    turns: Turns<(Time, T)>,
}

impl<T> Desk<T> {
    /// A desk that weighs peers by their stake in `committee`. Any other counts for the least.
    pub fn new(committee: &Committee, limits: Limits) -> Self {
        let each = Budget::new(limits.to_one);
        Self { limits, each, all: Bucket::default(), turns: Turns::new(committee.stakes()) }
    }

    /// Lets `request` wait for its turn, or hands it back if too many of that peer's do.
    pub fn ask(&mut self, now: Time, peer: ValidatorId, request: T) -> Option<T> {
        if self.turns.waiting(peer) >= self.limits.line {
            return Some(request);
        }
        if self.all.full_at <= now {
            self.turns.forgive();
        }
        self.turns.push(peer, (now, request));
        None
    }

    /// The request whose turn it is, if there is room to serve it.
    pub fn call(&mut self, now: Time) -> Option<(ValidatorId, T)> {
        if self.turns.is_empty() || now < self.all.room_at() {
            return None;
        }
        self.turns.pop(|peer| self.each.allows(now, peer)).map(|(peer, (_, request))| (peer, request))
    }

    /// Charges `peer` with `cost`.
    pub fn charge(&mut self, now: Time, peer: ValidatorId, cost: usize) {
        self.each.charge(now, peer, cost);
        self.all.draw(now, cost, self.limits.to_all);
        self.turns.charge(peer, cost);
    }

    /// Hands back the requests that have waited too long.
    pub fn turn_away(&mut self, now: Time) -> Vec<(ValidatorId, T)> {
        let stale = self.turns.pop_stale(|&(since, _)| now >= since + self.limits.patience);
        stale.into_iter().map(|(peer, (_, request))| (peer, request)).collect()
    }

    /// When to [`Self::call`] again, if any request waits.
    pub fn deadline(&self, now: Time) -> Option<Time> {
        (!self.turns.is_empty()).then(|| self.all.room_at().max(now + GRAIN))
    }
}
