//! Gets the peaks of history from the committee, for a validator that has not seen every header.
//!
//! It takes those that 20% of the stake gives alike, which includes an honest validator.

use std::collections::BTreeMap;

use tidewater_chain::{Hash, Height, HistoryPeaks, Slot, ValidatorId, quorum};

use super::EpochMessage;
use crate::blocks::HISTORY_REACH;
use crate::context::Context;
use crate::view::View;
use crate::{Message, Recipients, Time};

/// How many members are drawn each time.
const ASKED_AT_ONCE: usize = 16;

pub(super) struct PeaksQuery {
    height: Height,
    /// That of the epoch whose members are asked.
    first_slot: Slot,
    /// The hash of each one's answer.
    answers: BTreeMap<ValidatorId, Hash>,
    next_ask: Time,
}

impl PeaksQuery {
    pub(super) fn new(view: View) -> Self {
        Self {
            height: view.ledger().tip().height,
            first_slot: view.votor().first_slot(),
            answers: BTreeMap::new(),
            next_ask: Time::ZERO,
        }
    }

    /// Whether its height is about to leave the peers' reach, or the committee has changed.
    pub(super) fn is_stale(&self, view: View) -> bool {
        view.ledger().tip().height > self.height + HISTORY_REACH / 2
            || view.votor().first_slot() != self.first_slot
    }

    pub(super) fn tick(&mut self, cx: &mut Context, view: View) {
        if cx.now >= self.next_ask {
            self.next_ask = cx.now + cx.timing.retry;
            let unheard = view.peers.trusted().only(|it| !self.answers.contains_key(&it));
            let to = Recipients::Many(unheard.draw(&mut cx.rng, ASKED_AT_ONCE).into());
            cx.effects.send_all(to, vec![Message::Epoch(EpochMessage::WantPeaks(self.height))]);
        }
    }

    /// Says whether enough of the stake has now given these `peaks`.
    pub(super) fn on_answer(&mut self, view: View, from: ValidatorId, peaks: &HistoryPeaks) -> bool {
        let committee = view.committee();
        if self.is_stale(view) || peaks.blocks() != self.height || !committee.contains(from) {
            return false;
        }
        let digest = Hash::of(&[&borsh::to_vec(peaks).expect("writing to memory cannot fail")]);
        self.answers.insert(from, digest);
        let alike = self.answers.iter().filter(|(_, it)| **it == digest);
        committee.reaches(alike.map(|(&id, _)| committee.stake(id)).sum(), quorum::SOME_HONEST)
    }
}
