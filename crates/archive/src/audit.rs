//! Reading a whole share for those who are about to give up a copy on its word.
//!
//! A word in a roll call goes by a label and a file's size, and the cells may have rotted since they were last read. No reading is
//! remembered, for the next to ask may have the last copy. But all who ask meanwhile share one.

use std::collections::BTreeSet;

use tidewater_chain::{Committee, Turns, ValidatorId};
use tidewater_rotor::Time;

use crate::context::Context;
use crate::policy::{
    AUDIT_RATE, BUSY_TICK, READ_COST_BYTES, REQUEST_COST_BYTES, REQUESTS_WAITING, SERVE_RATE, time_for,
};
use crate::shelf::Shelf;
use crate::{Finding, Volume};

/// So answers leave no faster than those to calls.
const ANSWER_COST_BYTES: usize = REQUEST_COST_BYTES * (AUDIT_RATE / SERVE_RATE) as usize;

struct Reading {
    volume: Volume,
    /// Whose turn it takes.
    cause: ValidatorId,
    /// The next stripe.
    place: usize,
}

pub(crate) struct Auditor {
    turns: Turns<Volume>,
    unanswered: BTreeSet<(Volume, ValidatorId)>,
    reading: Option<Reading>,
    read_at: Time,
}

impl Auditor {
    pub(crate) fn new(roster: &Committee) -> Self {
        Self {
            turns: Turns::new(roster.stakes()),
            unanswered: BTreeSet::new(),
            reading: None,
            read_at: Time::ZERO,
        }
    }

    pub(crate) fn is_busy(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// The `asker` may be ourselves.
    pub(crate) fn ask(&mut self, asker: ValidatorId, volume: Volume) {
        if self.turns.waiting(asker) < REQUESTS_WAITING && self.unanswered.insert((volume, asker)) {
            self.turns.push(asker, volume);
        }
    }

    /// Reads what the rate allows, and gives whom to tell of which sound shares. It does not yield to live blocks, for
    /// disks fill while it waits.
    pub(crate) fn read(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
    ) -> Vec<(ValidatorId, Volume, Finding)> {
        let mut answers = Vec::new();
        self.read_at = self.read_at.max(cx.now.saturating_sub(BUSY_TICK));
        while self.read_at <= cx.now
            && let Some(Reading { volume, cause, place }) = self.reading.take().or_else(|| self.begin())
        {
            let bytes = if let Some(bytes) = shelf.reread(cx, volume, place) {
                self.reading = Some(Reading { volume, cause, place: place + 1 });
                bytes
            } else {
                let askers = Vec::from_iter(
                    self.unanswered.extract_if((volume, 0)..=(volume, ValidatorId::MAX), |_| true),
                );
                // Any flaw has just taken the share out of our word.
                let finding = shelf.finding(cx, volume);
                answers.extend(askers.iter().filter_map(|&(_, asker)| Some((asker, volume, finding?))));
                askers.len() * ANSWER_COST_BYTES
            };
            let cost = bytes.max(READ_COST_BYTES);
            self.turns.charge(cause, cost);
            self.read_at += time_for(cost, cx.terms.chain.scaled(AUDIT_RATE));
        }
        answers
    }

    fn begin(&mut self) -> Option<Reading> {
        self.turns.forgive();
        let mut turns = std::iter::from_fn(|| self.turns.pop(|_| true));
        let (cause, volume) = turns.find(|&(asker, volume)| self.unanswered.contains(&(volume, asker)))?;
        Some(Reading { volume, cause, place: 0 })
    }
}
