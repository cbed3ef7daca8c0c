//! Gets the peaks of history from the committee, for a validator that has not seen every header.
//!
//! It takes those that 20% of the stake gives alike, which includes an honest validator. After a turnover all the members may
//! have begun from one snapshot. So at a boundary it also takes them from as much of the ending committee as attests to a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::IteratorRandom;
use tidewater_chain::{Committee, Hash, Height, HistoryPeaks, Slot, ValidatorId, quorum};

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
    /// The committee before, if the query began at one of its blocks, and before it had retired.
    former: Option<Arc<Committee>>,
    /// The hash of each one's answer.
    answers: BTreeMap<ValidatorId, Hash>,
    next_ask: Time,
}

impl PeaksQuery {
    pub(super) fn new(cx: &Context, view: View) -> Self {
        let (tip, first_slot) = (view.ledger().tip(), view.votor().first_slot());
        // The boundary block may be above the tip, for one that a suffix block has made final waits for the next epoch's first.
        let is_at_boundary = tip.slot < first_slot && !cx.is_retired(tip.slot);
        Self {
            height: tip.height,
            first_slot,
            former: is_at_boundary.then(|| cx.chain.committee(tip.slot).clone()),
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
            let mut asked = unheard.draw(&mut cx.rng, ASKED_AT_ONCE);
            if let Some(former) = &self.former {
                let is_due = |it: &_| *it != cx.me && !self.answers.contains_key(it) && !asked.contains(it);
                asked.extend(former.ids().filter(is_due).choose_multiple(&mut cx.rng, ASKED_AT_ONCE));
            }
            let to = Recipients::Many(asked.into());
            cx.effects.send_all(to, vec![Message::Epoch(EpochMessage::WantPeaks(self.height))]);
        }
    }

    /// Says whether enough of the stake has now given these `peaks`.
    pub(super) fn on_answer(&mut self, view: View, from: ValidatorId, peaks: &HistoryPeaks) -> bool {
        let former = self.former.iter().map(|it| (&**it, quorum::CERTIFICATE));
        let mut quorums = former.chain([(&**view.committee(), quorum::SOME_HONEST)]);
        let has_a_say = quorums.clone().any(|it| it.0.contains(from));
        if self.is_stale(view) || peaks.blocks() != self.height || !has_a_say {
            return false;
        }
        let digest = Hash::of(&[&borsh::to_vec(peaks).expect("writing to memory cannot fail")]);
        self.answers.insert(from, digest);
        let alike = self.answers.iter().filter(|(_, it)| **it == digest);
        quorums.any(|(of, percent)| of.reaches(alike.clone().map(|(&id, _)| of.stake(id)).sum(), percent))
    }
}
