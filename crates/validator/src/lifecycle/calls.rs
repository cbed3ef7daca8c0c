//! Whom to send a hello next, so that a large committee is asked a few at a time.

use std::time::Duration;

use tidewater_chain::ValidatorId;

use crate::Time;
use crate::policy::peers::PROBES_PER_TICK;

#[derive(Debug)]
pub(crate) struct Calls {
    me: ValidatorId,
    asked_at: Vec<Option<Time>>,
    /// Each goes round from its own place, so that those who start together do not all ask the same peer at once.
    last_asked: ValidatorId,
}

impl Calls {
    pub(crate) fn new(me: ValidatorId, size: usize) -> Self {
        Self { me, asked_at: vec![None; size], last_asked: me }
    }

    /// The next few peers that are `wanted`, and have not been asked within the `interval`.
    pub(crate) fn next(
        &mut self,
        now: Time,
        interval: Duration,
        wanted: impl Fn(ValidatorId) -> bool,
    ) -> Vec<ValidatorId> {
        let (first, size) = (self.last_asked + 1, self.asked_at.len() as ValidatorId);
        let is_due = |&id: &ValidatorId| {
            id != self.me
                && self.asked_at[usize::from(id)].is_none_or(|at| now >= at + interval)
                && wanted(id)
        };
        let called = Vec::from_iter((first..size).chain(0..first).filter(is_due).take(PROBES_PER_TICK));
        for &id in &called {
            self.on_asked(now, id);
            self.last_asked = id;
        }
        called
    }

    pub(super) fn on_asked(&mut self, now: Time, peer: ValidatorId) {
        self.asked_at[usize::from(peer)] = Some(now);
    }
}
