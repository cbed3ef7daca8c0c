//! Which validators have forgotten their votes in the one way that counts as Byzantine (`docs/promises.md`): an old disk
//! that was trusted, when no peer that answered held any of its lost votes.

use std::collections::BTreeSet;

use tidewater_chain::{Recovered, Slot, Stake, ValidatorId, Vote};
use tidewater_validator::{Message, Status, Time, Validator, Welcome};

use super::{Verdict, require};
use crate::sim::disk::Mishap;
use crate::sim::plan::Plan;

/// How far behind its window a validator keeps the votes of slots that are not final.
const VOTES_KEPT_SLOTS: Slot = 64;

/// One validator since its last start.
#[derive(Default)]
struct Life {
    /// The votes of forgetful validators that have reached it.
    heard: BTreeSet<(ValidatorId, Vote)>,
    /// Its votes that its log should have, and lacks.
    lost: Vec<Vote>,
    /// Whether its log lacks a window that it had begun to lead.
    lost_window: bool,
    nonce: Option<u128>,
    /// The answers of peers that held one of those.
    telling: Vec<(ValidatorId, Welcome)>,
    told_by: Option<ValidatorId>,
}

pub(super) struct Memory<'a> {
    plan: &'a Plan,
    lives: Vec<Life>,
    /// The last window that each has begun to lead, in any of its lives.
    led: Vec<Slot>,
    had_old_disk: BTreeSet<ValidatorId>,
    excused: BTreeSet<ValidatorId>,
}

impl<'a> Memory<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let (had_old_disk, excused) = Default::default();
        Self {
            plan,
            lives: plan.stakes.iter().map(|_| Life::default()).collect(),
            led: vec![0; plan.stakes.len()],
            had_old_disk,
            excused,
        }
    }

    pub(super) fn is_excused(&self, id: ValidatorId) -> bool {
        self.excused.contains(&id)
    }

    /// The stake that counts as Byzantine.
    pub(super) fn suspect_stake(&self) -> Stake {
        self.plan.stake_of(self.plan.byzantine.iter().chain(&self.excused))
    }

    pub(super) fn on_start(
        &mut self,
        id: ValidatorId,
        mishap: Option<Mishap>,
        tip: Slot,
        log: &Recovered,
        cast: impl Iterator<Item = Vote>,
    ) {
        self.had_old_disk.extend((mishap == Some(Mishap::Old)).then_some(id));
        let vouched_for =
            |vote: &Vote| vote.slot() > tip && log.fence.is_some_and(|fence| vote.slot() >= fence);
        let lost =
            cast.filter(vouched_for).filter(|&vote| log.votes.iter().all(|logged| logged.vote != vote));
        let lost_window = self.led[usize::from(id)] > log.led;
        self.lives[usize::from(id)] = Life { lost: lost.collect(), lost_window, ..Life::default() };
    }

    pub(super) fn on_leading(&mut self, id: ValidatorId, slot: Slot) {
        self.led[usize::from(id)] = self.led[usize::from(id)].max(slot);
    }

    pub(super) fn has_had_old_disk(&self, id: ValidatorId) -> bool {
        self.had_old_disk.contains(&id)
    }

    pub(super) fn on_send(&mut self, sender: &Validator, to: &[ValidatorId], message: &Message) {
        let id = sender.id();
        match (message, to) {
            (Message::Hello(hello), _) => self.lives[usize::from(id)].nonce = Some(hello.nonce),
            (Message::Welcome(welcome), &[asker]) => {
                let Status { finalized_slot, window, .. } = sender.status(Time::ZERO);
                let kept_from = window.first().saturating_sub(VOTES_KEPT_SLOTS).max(finalized_slot + 1);
                let holds = |vote: &Vote| {
                    vote.slot() >= kept_from && self.lives[usize::from(id)].heard.contains(&(asker, *vote))
                };
                if self.lives[usize::from(asker)].lost.iter().any(holds) {
                    self.lives[usize::from(asker)].telling.push((id, (**welcome).clone()));
                }
            }
            _ => {}
        }
    }

    pub(super) fn on_delivery(&mut self, to: ValidatorId, from: ValidatorId, message: &Message) {
        let life = &mut self.lives[usize::from(to)];
        match message {
            Message::Votes(votes) if self.plan.forgetful.contains(&from) => {
                life.heard.extend(votes.iter().map(|signed| (from, signed.vote)));
            }
            Message::Welcome(welcome)
                if life.nonce == Some(welcome.nonce)
                    && life.telling.contains(&(from, (**welcome).clone())) =>
            {
                life.told_by = Some(from);
            }
            _ => {}
        }
    }

    /// `id` begins to vote, either `from_log` or beyond a fence.
    pub(super) fn on_voting(&mut self, id: ValidatorId, from_log: bool) -> Verdict {
        let Life { told_by, lost, lost_window, .. } = &self.lives[usize::from(id)];
        require!(
            !from_log || told_by.is_none(),
            "old disk",
            "{id} trusts its log, though {told_by:?} held one of {lost:?}"
        );
        if from_log && self.has_had_old_disk(id) && (!lost.is_empty() || *lost_window) {
            self.excused.insert(id);
        }
        Ok(())
    }
}
